//! Everything that one worker decides.
#![allow(dead_code)]

mod channel;
mod event;
mod message;
pub mod protocol;

use std::time::Duration;

pub use event::{Action, Event, Ticket, Vitals};
pub use message::Message;

/// How often [`Event::Tick`] is due.
pub const TICK: Duration = Duration::from_millis(100);
