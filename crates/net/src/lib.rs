//! Framed connections between workers, and from clients to workers.
//!
//! A worker listens on one port. Each connection starts with a fixed-size hello that names the
//! protocol's version, the cluster, the worker that was meant and a [`Service`]. It then carries
//! frames: a length, and that many bytes.
//!
//! - Every wait has a deadline, and a wait on a worker that is declared dead ends at once.
//! - A frame's length is checked before anything is allocated for it.
//! - Data goes between the caller's buffer and the kernel with no copy in between, so a connection
//!   costs a few hundred bytes.
//!
//! Everything above the `socket` module sees only an asynchronous byte stream. Encryption belongs there.

mod connection;
mod dialer;
mod directory;
mod error;
mod hello;
mod listener;
mod pace;
mod socket;

pub use connection::{Connection, PATIENCE};
pub use dialer::Dialer;
pub use error::{NetError, Trouble};
pub use hello::{ClusterId, Identity, NOBODY, Service};
pub use listener::{Arrival, Listener};
