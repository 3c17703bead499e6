//! Framed TCP connections between workers, and from clients to workers.
//!
//! A worker listens on one port. Each connection starts with a fixed-size hello that names the format versions,
//! the cluster, the intended worker and a [`Service`]. After that it carries frames, each of which is a length
//! followed by that many bytes.
//!
//! - Every wait has a timeout, and a wait for a worker that is declared dead fails immediately.
//! - A frame's length is checked before any memory is allocated for it.
//! - An unencrypted connection has no large buffers. Data moves directly between the caller's buffer and the
//!   kernel.
//! - With [`Credentials`], both ends authenticate. If those are certificates, all traffic is encrypted, and a client may
//!   use only [`Service::Client`], [`Service::Store`] and [`Service::Export`].
//!   The code above the hello sees the same byte stream either way.

mod addresses;
mod backoff;
mod connection;
mod contention;
pub mod credentials;
mod dialer;
mod directory;
mod error;
mod hello;
mod identity;
mod limiter;
mod link_queue;
mod listener;
mod lookup;
mod rate_limit;
mod socket;
mod tls;
mod watchdog;

pub use backoff::Backoff;
pub use connection::{Connection, SMALL_FRAME_BYTES};
pub use contention::LogThrottle;
pub use credentials::Credentials;
pub use dialer::Dialer;
pub use error::{NetError, NetErrorKind};
pub use identity::{NO_WORKER, PeerIdentity, Service};
pub use limiter::ConnectionLimiter;
pub use listener::{IncomingConnection, RpcListener};
pub use tls::MAX_STANDARD_SESSION_BYTES;
pub use watchdog::IO_TIMEOUT;
