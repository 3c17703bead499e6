//! Framed connections between workers, and from clients to workers.
//!
//! A worker listens on one port. Each connection starts with a fixed-size hello that names the
//! protocol's version, the cluster, the worker that was meant and a [`Service`]. It then carries
//! frames: a length, and that many bytes.
//!
//! - Every wait has a deadline, and a wait on a worker that is declared dead ends at once.
//! - A frame's length is checked before anything is allocated for it.
//! - A connection keeps no buffers. Plain data goes between the caller's and the kernel with no copy.
//! - With [`Credentials`], both ends prove their role and all is encrypted. A client gets only
//!   [`Service::Client`] and [`Service::Store`]. Everything above the hello sees the same byte stream.

mod connection;
pub mod credentials;
mod limiter;
mod dialer;
mod directory;
mod error;
mod hello;
mod listener;
mod rate_limit;
mod socket;
mod tls;

pub use connection::{Connection, IO_TIMEOUT, SMALL_FRAME_BYTES};
pub use credentials::Credentials;
pub use limiter::{ConnectionLimiter, LogThrottle};
pub use dialer::Dialer;
pub use error::{NetError, NetErrorKind};
pub use hello::{ClusterId, PeerIdentity, NO_WORKER, Service};
pub use listener::{IncomingConnection, RpcListener};
