//! Loads a folder of credentials.
//!
//! | File          | Contents                                       | Allows its holder to                |
//! |---------------|------------------------------------------------|-------------------------------------|
//! | `ca.pem`      | the trusted authorities, and no secret         | verify the other end                |
//! | `node.pem`    | a key, and a certificate for [`WORKER_NAME`]   | act as a worker or as a client      |
//! | `client.pem`  | a key, and a certificate for any other name    | run jobs, and read and write tables |
//! | `gateway.pem` | a key, and a certificate for some hosts        | serve Flight SQL and the web page   |
//! | `token`       | a random secret                                | use the gateway                     |
//!
//! A cluster on one machine may have a [`LocalKey`] instead, in the file `local.key`.

mod certificates;
mod generate;
pub(crate) mod local_key;

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tidewater_types::Failure;
use tokio::sync::Semaphore;

pub use certificates::{Certificates, gateway_config};
pub(crate) use certificates::{is_worker, worker_name};
pub use generate::generate;
pub use local_key::LocalKey;

/// The name in a worker's certificate. The top-level domain `.invalid` is reserved, so no real host has this name.
pub const WORKER_NAME: &str = "worker.tidewater.invalid";

pub const AUTHORITY_FILE: &str = "ca.pem";
pub const NODE_FILE: &str = "node.pem";
pub const CLIENT_FILE: &str = "client.pem";
pub const GATEWAY_FILE: &str = "gateway.pem";
pub const TOKEN_FILE: &str = "token";
pub const LOCAL_KEY_FILE: &str = "local.key";

/// The record size on connections that carry no bulk data. A record is buffered until it is complete, and a leader may
/// have an incomplete one from every worker.
pub(crate) const SMALL_RECORD_BYTES: usize = 2 << 10;
const MAX_FILE_BYTES: u64 = 1 << 20;

/// What a process proves itself with, and checks the other end against.
#[derive(Clone)]
pub enum Credentials {
    Tls(Certificates),
    Local(LocalKey),
}

impl Credentials {
    pub fn for_worker(folder: &Path) -> Result<Self, Failure> {
        Self::load(folder, Certificates::for_worker)
    }

    pub fn for_client(folder: &Path) -> Result<Self, Failure> {
        Self::load(folder, Certificates::for_client)
    }

    fn load(
        folder: &Path,
        certificates: fn(&Path) -> Result<Certificates, Failure>,
    ) -> Result<Self, Failure> {
        match folder.join(LOCAL_KEY_FILE).try_exists().map_err(|error| unusable(folder, error))? {
            true => LocalKey::read(folder).map(Self::Local),
            false => certificates(folder).map(Self::Tls),
        }
    }

    /// Limits the connections that tokio-rustls carries at once. Further ones use a record layer that needs less memory.
    pub fn with_max_standard_sessions(mut self, sessions: usize) -> Self {
        if let Self::Tls(certificates) = &mut self {
            certificates.standard_sessions = Semaphore::new(sessions).into();
        }
        self
    }

    pub fn encrypts(&self) -> bool {
        matches!(self, Self::Tls(_))
    }
}

/// The output contains no key.
impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if self.encrypts() { "certificates" } else { "a local key" })
    }
}

/// Reads a file that holds a secret. It fails if all users of the machine can read or write the file.
pub fn read_secret(path: &Path) -> Result<Vec<u8>, Failure> {
    let (bytes, mode) = read(path)?;
    if mode & 0o006 != 0 {
        return Err(unusable(path, "it holds a secret, and is open to every user: run `chmod 600` on it"));
    }
    Ok(bytes)
}

/// Returns a file's contents and its mode.
fn read(path: &Path) -> Result<(Vec<u8>, u32), Failure> {
    let reading = File::open(path).and_then(|file| {
        let mut bytes = Vec::new();
        let mode = file.metadata()?.mode();
        file.take(MAX_FILE_BYTES).read_to_end(&mut bytes).map(|_| (bytes, mode))
    });
    reading.map_err(|error| unusable(path, error))
}

fn unusable(path: &Path, why: impl std::fmt::Display) -> Failure {
    Failure::invalid(format!("cannot use {}: {why}", path.display()))
}
