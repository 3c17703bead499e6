//! Mutual authentication with a shared key, for connections that never leave the machine.
//!
//! Only root can read or change traffic on loopback, so it needs no encryption. TLS would cost a small worker a third of
//! its tasks' memory: see `journal/local-keys.md`.
//!
//! Each end sends a random nonce, and then a *proof*: a MAC (keyed BLAKE3) of its side, both nonces and both socket
//! addresses. The side prevents reflection, and the nonces prevent replay. The addresses prevent a relay by a user who
//! listens on the port of a stopped worker.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use blake3::{Hash, Hasher, KEY_LEN, OUT_LEN};
use tidewater_types::Failure;
use tokio::net::TcpStream;

use super::{LOCAL_KEY_FILE, read_secret, unusable};
use crate::NetErrorKind;
use crate::socket::Side;

pub(crate) type Nonce = [u8; 16];
pub(crate) type Proof = [u8; OUT_LEN];

/// The secret of a cluster on one machine. Its holder may act as a worker or as a client.
#[derive(Clone)]
pub struct LocalKey([u8; KEY_LEN]);

/// The proofs of one connection, as one of its ends sees them.
pub(crate) struct Proofs {
    pub ours: Proof,
    theirs: Hash,
}

impl LocalKey {
    pub fn read(folder: &Path) -> Result<Self, Failure> {
        let path = folder.join(LOCAL_KEY_FILE);
        let key = Hash::from_hex(read_secret(&path)?.trim_ascii());
        key.map(|key| Self(key.into())).map_err(|_| unusable(&path, "it must hold 64 hexadecimal digits"))
    }

    /// Writes a new key in an existing folder, in place of any other. It is not fsynced, because nothing that is stored
    /// depends on it.
    pub fn generate(folder: &Path) -> Result<(), Failure> {
        let path = folder.join(LOCAL_KEY_FILE);
        let _ = fs::remove_file(&path);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| writeln!(file, "{}", Hash::from_bytes(random()?)))
            .map_err(|error| unusable(&path, error))
    }

    /// `side` is this end's, and `nonces` are the dialer's and then the listener's.
    pub(crate) fn proofs(&self, tcp: &TcpStream, side: Side, nonces: [Nonce; 2]) -> io::Result<Proofs> {
        let canonical = |address: SocketAddr| SocketAddr::new(address.ip().to_canonical(), address.port());
        let here = canonical(tcp.local_addr()?);
        let there = canonical(tcp.peer_addr()?);
        let (dialer, listener, other_side) = match side {
            Side::Dialer => (here, there, Side::Listener),
            Side::Listener => (there, here, Side::Dialer),
        };
        let addresses = format!("{dialer} {listener}");
        let proof = |prover: Side| {
            let mut mac = Hasher::new_keyed(&self.0);
            mac.update(&[prover as u8]).update(nonces.as_flattened()).update(addresses.as_bytes()).finalize()
        };
        Ok(Proofs { ours: proof(side).into(), theirs: proof(other_side) })
    }
}

impl Proofs {
    /// A [`struct@Hash`] is compared in constant time.
    pub fn verify(&self, offered: Proof) -> Result<(), NetErrorKind> {
        if self.theirs == offered { Ok(()) } else { Err(NetErrorKind::WrongLocalKey) }
    }
}

/// Asks the kernel directly, because aws-lc takes about 30 ms to seed its generator in each process.
pub(crate) fn random<const BYTES: usize>() -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}
