//! The first bytes in each direction.
//!
//! The caller says who it is and whom it wants. The listener always answers with who it is, and
//! hangs up if that is not who was wanted. Both ends apply the same check, so the caller can say
//! why it was refused. The magic and the version must stay where they are in every later version.

use std::fmt;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tidewater_model::WorkerId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Trouble;
use crate::socket::Stream;

const MAGIC: [u8; 6] = *b"TIDEWR";
/// Raise this with any change to any message between processes.
const VERSION: u16 = 1;
const PREFIX_BYTES: usize = 8;
const HELLO_BYTES: usize = PREFIX_BYTES + 25;

/// The id of a client, and of a worker that has yet to be given one.
pub const NOBODY: WorkerId = WorkerId(0);

/// What a connection is for. Control traffic never shares a connection with data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    Control,
    Client,
    Shuffle,
    Store,
}

impl Service {
    const ALL: [Self; 4] = [Self::Control, Self::Client, Self::Shuffle, Self::Store];

    /// Data is held to the worker's rate, and is not sent to the dead.
    pub(crate) fn is_data(self) -> bool {
        matches!(self, Self::Shuffle | Self::Store)
    }
}

/// Drawn at random when a cluster is founded. Zero stands for one that is not yet known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Who is at one end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub worker: WorkerId,
}

impl Identity {
    pub const UNKNOWN: Self = Self { cluster: ClusterId(0), worker: NOBODY };
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hello {
    pub service: Service,
    pub from: Identity,
    /// [`NOBODY`] if whoever listens at the address will do.
    pub to: WorkerId,
}

impl Hello {
    /// Whether this call may go ahead with the listener that it has reached.
    pub fn check(&self, listener: Identity) -> Result<(), Trouble> {
        if self.from.cluster != ClusterId(0) && self.from.cluster != listener.cluster {
            return Err(if listener == Identity::UNKNOWN {
                Trouble::OtherWorker
            } else {
                Trouble::OtherCluster
            });
        }
        if self.to != NOBODY && self.to != listener.worker {
            return Err(Trouble::OtherWorker);
        }
        Ok(())
    }

    pub async fn write(&self, stream: &mut Stream) -> Result<(), Trouble> {
        let mut bytes = [0; HELLO_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_slice(&MAGIC);
        rest.put_u16_le(VERSION);
        rest.put_u8(self.service as u8);
        rest.put_u64_le(self.from.cluster.0);
        rest.put_u64_le(self.from.worker.0);
        rest.put_u64_le(self.to.0);
        Ok(stream.write_all(&bytes).await?)
    }

    pub async fn read(stream: &mut Stream) -> Result<Self, Trouble> {
        let mut bytes = [0; HELLO_BYTES];
        let mut filled = 0;
        while filled < HELLO_BYTES {
            match stream.read(&mut bytes[filled..]).await? {
                0 => return Err(Trouble::Closed),
                count => filled += count,
            }
            // Another version's hello may be shorter than ours, so judge it before waiting for more.
            if filled >= PREFIX_BYTES {
                check_prefix(&bytes)?;
            }
        }
        let mut rest = &bytes[PREFIX_BYTES..];
        let service = *Service::ALL.get(usize::from(rest.get_u8())).ok_or(Trouble::Stranger)?;
        let from = Identity { cluster: ClusterId(rest.get_u64_le()), worker: WorkerId(rest.get_u64_le()) };
        Ok(Self { service, from, to: WorkerId(rest.get_u64_le()) })
    }
}

fn check_prefix(bytes: &[u8]) -> Result<(), Trouble> {
    match bytes.strip_prefix(&MAGIC).ok_or(Trouble::Stranger)?.get_u16_le() {
        VERSION => Ok(()),
        theirs => Err(Trouble::Version { theirs, ours: VERSION }),
    }
}
