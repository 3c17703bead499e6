//! Moving ranges of runs between workers.
//!
//! Readers pull. A task first *surveys* its sources, which say what their runs cover and how large
//! each bucket is. If the coverage adds up, it asks for *transfers* of about a mebibyte, each gathered
//! from all the runs that one worker holds. A request is the reader's credit: nothing is sent that
//! there is no room for, so a slow reader costs its sources no memory.
//!
//! A task's own worker is a source like any other, without the socket.

mod holdings;
mod protocol;
mod push;
mod reader;
mod serve;

pub use holdings::{HeldRun, Holdings};
pub use push::{PUSHED, Pusher};
pub use reader::{Reader, Shuffle, Survey};
