//! A fuzz target for a worker's port, through a real socket: the hello, the handshake, frames and the two data
//! services.
//!
//! An input's first byte selects how much of the protocol the caller follows, and the remaining bytes are sent
//! unchanged.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use tempfile::TempDir;
use tidewater_rpc::{
    Credentials, Dialer, IncomingConnection, PeerIdentity, RpcListener, Service, credentials,
};
use tidewater_shuffle::{RunStore, StoredRun};
use tidewater_storage::{DiskReserve, ReplicaStore, ReplicaStoreConfig};
use tidewater_types::format::FormatVersion;
use tidewater_types::{ByteCount, Coverage, FileId, RunTag, StageId};
use tokio::runtime::Runtime;

use crate::run::{ATTEMPT, BUCKETS, JOB};
use crate::{encode, run};

const SHUFFLE: u8 = Service::Shuffle as u8;
const STORE: u8 = Service::Store as u8;
const NO_HELLO: u8 = 4;
const HANDSHAKE: u8 = 5;
/// Stands for the checksum of a frame, after its length. A real one would stop nearly every mutation.
const CHECKSUM: &[u8] = b"CRC?";
const HELLO_BYTES: usize = 33;

struct Worker {
    runtime: Runtime,
    folder: TempDir,
    store: Arc<ReplicaStore>,
    open: SocketAddr,
    secured: SocketAddr,
}

static WORKER: LazyLock<Worker> = LazyLock::new(|| {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("threads");
    let folder = tempfile::tempdir().expect("a folder");
    let dialer = Dialer::new(PeerIdentity::UNKNOWN, None);
    let runs = RunStore::new(1 << 20);
    let run = run::write(Path::new(""), 1 << 20, 40);
    runs.insert(
        JOB,
        ATTEMPT,
        StoredRun {
            output: Box::default(),
            run,
            tag: RunTag::InputOf(StageId(1)),
            coverage: Coverage::one(0),
        },
    );
    let store = ReplicaStore::new(ReplicaStoreConfig {
        folder: folder.path().join("files"),
        memory: ByteCount::mib(1),
        disk_reserve: DiskReserve(ByteCount(0)),
        dialer: dialer.clone(),
        runtime: runtime.handle().clone(),
        on_change: Box::new(drop),
    })
    .expect("a store");
    credentials::generate(&folder.path().join("keys"), &[]).expect("credentials");
    let listen = |dialer| {
        let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).expect("a port");
        let address = listener.address().expect("a port");
        let runs = runs.clone();
        let store = store.clone();
        runtime.spawn(
            listener.serve(dialer, move |it| drop(tokio::spawn(serve(it, runs.clone(), store.clone())))),
        );
        address
    };
    let open = listen(dialer);
    let secured = listen(secured(&folder));
    Worker { runtime, folder, store, open, secured }
});

fn secured(folder: &TempDir) -> Dialer {
    let credentials = Credentials::for_worker(&folder.path().join("keys")).expect("credentials");
    Dialer::with_credentials(PeerIdentity::UNKNOWN, None, Some(credentials))
}

async fn serve(arrival: IncomingConnection, runs: Arc<RunStore>, store: Arc<ReplicaStore>) {
    let Ok(mut connection) = arrival.open() else { return };
    match connection.service() {
        Service::Shuffle => runs.serve(connection).await,
        Service::Store => store.serve(connection).await,
        Service::Control | Service::Client | Service::Export => {
            while connection.receive(1 << 20).await.is_ok() {}
        }
    }
}

/// Sends the bytes and returns the worker's whole reply. The worker must close the connection, and may do so at
/// any point.
fn exchange(address: SocketAddr, bytes: &[u8]) -> Vec<u8> {
    let mut stream = TcpStream::connect(address).expect("the port is open");
    let mut answer = Vec::new();
    let _ = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
    let _ = stream.read_to_end(&mut answer);
    answer
}

fn send_input(input: &[u8]) -> Vec<u8> {
    static HELLO: LazyLock<Vec<u8>> = LazyLock::new(|| exchange(WORKER.open, b"TIDEWR\xff\xff"));
    let answer = match input {
        [service @ ..=STORE, rest @ ..] => {
            let versions = [FormatVersion::OLDEST.0; 2];
            exchange(
                WORKER.open,
                &[&HELLO[..6], &versions, &[*service], &HELLO[9..], &with_checksums(rest)].concat(),
            )
        }
        [HANDSHAKE, rest @ ..] => exchange(WORKER.secured, rest),
        _ => exchange(WORKER.open, input.get(1..).unwrap_or_default()),
    };
    WORKER.store.inventory().iter().for_each(|held| WORKER.store.delete(held.meta.id).expect("a copy to go"));
    answer
}

fn with_checksums(input: &[u8]) -> Vec<u8> {
    let mut bytes = input.to_vec();
    for (at, header) in input.windows(8).enumerate().filter(|(_, header)| header.ends_with(CHECKSUM)) {
        let length =
            u32::from_le_bytes(*header.first_chunk().expect("a header starts with a length")) as usize;
        let body = input[at + 8..].get(..length).unwrap_or_default();
        bytes[at + 4..at + 8].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    }
    bytes
}

pub fn call(input: &[u8]) {
    send_input(input);
}

pub fn calls() -> Vec<Vec<u8>> {
    let frame = |message: Vec<u8>| [&(message.len() as u32).to_le_bytes(), CHECKSUM, &message[..]].concat();
    let selection = (JOB, RunTag::InputOf(StageId(1)), vec![(ATTEMPT, 1u32)], 0..BUCKETS);
    let describe = encode(&(0u8, &selection));
    let transfer = encode(&(1u8, &selection, 0u8, 10..900u64));
    // The digest is the CRC-32 of the body.
    let body = b"123456789".to_vec();
    let digest = encode(&0xcbf4_3926u32);
    let put = encode(&(1u8, FileId(1), JOB, 9u64));
    let read = encode(&(0u8, FileId(1), 2..7u64));
    let shuffle = [vec![SHUFFLE], frame(describe), frame(transfer)].concat();
    let store =
        [vec![STORE], frame(put), frame(encode(&(9u64, true))), body, frame(digest), frame(read)].concat();
    assert!(send_input(&shuffle).len() > 900, "this must follow the protocol");
    assert!(send_input(&store).windows(5).any(|bytes| bytes == b"34567"), "this must follow the protocol");
    let hello = [&[NO_HELLO], &send_input(&[0])[..HELLO_BYTES], &frame(vec![1; 300])].concat();
    vec![shuffle, store, hello, [vec![HANDSHAKE], client_hello()].concat()]
}

/// Returns the first bytes that a caller with credentials sends.
fn client_hello() -> Vec<u8> {
    let listener = TcpListener::bind("127.0.0.1:0").expect("a port");
    let address = listener.local_addr().expect("a port").to_string();
    let dialer = secured(&WORKER.folder);
    WORKER.runtime.spawn(async move { dialer.connect_to(&address, Service::Client).await });
    let mut bytes = vec![0; 4096];
    let count = listener.accept().and_then(|(mut stream, _)| stream.read(&mut bytes)).expect("a call");
    bytes.truncate(count);
    bytes
}
