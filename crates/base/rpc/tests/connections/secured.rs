//! Connections with credentials.

use std::fs;
use std::path::Path;

use parking_lot::Mutex;
use tempfile::TempDir;
use tidewater_rpc::{Credentials, IO_TIMEOUT, credentials};

use super::*;

fn generate() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    credentials::generate(folder.path(), &["localhost".into()]).unwrap();
    folder
}

fn worker(keys: &Path, worker: u64) -> Dialer {
    let me = PeerIdentity { cluster: ClusterId(7), worker: WorkerId(worker) };
    Dialer::with_credentials(me, None, Some(Credentials::for_worker(keys).unwrap()))
}

/// A worker whose sessions all use the compact record layer.
fn compact_worker(keys: &Path, id: u64) -> Dialer {
    let standard = worker(keys, id);
    let credentials = standard.credentials().cloned().map(|it| it.with_max_standard_sessions(0));
    Dialer::with_credentials(standard.identity(), None, credentials)
}

type MakeWorker = fn(&Path, u64) -> Dialer;

/// Each end of a connection chooses its own record layer.
const RECORD_LAYERS: [(MakeWorker, MakeWorker); 4] =
    [(worker, worker), (worker, compact_worker), (compact_worker, worker), (compact_worker, compact_worker)];

fn client(keys: &Path, claim: PeerIdentity) -> Dialer {
    Dialer::with_credentials(claim, None, Some(Credentials::for_client(keys).unwrap()))
}

async fn refusal(caller: &Dialer, address: SocketAddr, service: Service) -> NetErrorKind {
    error_kind(caller.connect_to(&address.to_string(), service).await)
}

/// Proxies one connection. `tamper` can read and change each chunk that the connecting end sends, and is given its
/// offset.
async fn tap(to: SocketAddr, mut tamper: impl FnMut(usize, &mut [u8]) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let mut near = listener.accept().await?.0;
        let mut far = TcpStream::connect(to).await?;
        far.set_nodelay(true)?;
        let (mut from_caller, mut to_caller) = near.split();
        let (mut from_far, mut to_far) = far.split();
        let forward = async {
            // The buffer is so small that every TLS record arrives in pieces.
            let (mut bytes, mut offset) = ([0; 7], 0);
            while let count @ 1.. = from_caller.read(&mut bytes).await? {
                tamper(offset, &mut bytes[..count]);
                to_far.write_all(&bytes[..count]).await?;
                tokio::task::yield_now().await;
                offset += count;
            }
            Ok(0)
        };
        tokio::select! {
            ended = forward => ended,
            ended = tokio::io::copy(&mut from_far, &mut to_caller) => ended,
        }
    });
    address
}

#[tokio::test]
async fn frames_of_any_size_arrive_whole() {
    for (dialer, listener) in RECORD_LAYERS {
        check_frames_between(dialer, listener).await;
    }
}

async fn check_frames_between(dialer: MakeWorker, listener: MakeWorker) {
    let keys = generate();
    let (_, address) = start(listener(keys.path(), 1), echo);
    for service in [Service::Control, Service::Shuffle] {
        check_frames(dialer(keys.path(), 2).connect_to(&address.to_string(), service).await.unwrap()).await;
    }
}

#[tokio::test]
async fn the_wire_shows_nothing_and_a_changed_bit_ends_the_connection() {
    for (dialer, listener) in RECORD_LAYERS {
        check_wire(dialer, listener).await;
    }
}

async fn check_wire(dialer: MakeWorker, listener: MakeWorker) {
    let keys = generate();
    let (_, address) = start(listener(keys.path(), 1), echo);
    let caller = dialer(keys.path(), 2);
    let seen = Arc::new(Mutex::new(Vec::new()));
    let noted = seen.clone();
    let frame = b"Larkspur".repeat(1000);
    let watched = tap(address, move |_, bytes| noted.lock().extend_from_slice(bytes)).await;
    let mut connection = caller.connect_to(&watched, Service::Store).await.unwrap();
    connection.send(&[&frame]).await.unwrap();
    assert_eq!(connection.receive(LIMIT).await.unwrap(), frame);
    assert!(seen.lock().len() > frame.len() && !seen.lock().windows(8).any(|bytes| bytes == b"Larkspur"));

    let changed = tap(address, |offset, bytes| bytes[0] ^= u8::from((5000..5007).contains(&offset))).await;
    let mut connection = caller.connect_to(&changed, Service::Store).await.unwrap();
    connection.send(&[&frame]).await.unwrap();
    assert!(connection.receive(LIMIT).await.is_err());
}

#[tokio::test]
async fn missing_or_foreign_credentials_are_refused() {
    let keys = generate();
    let others = generate();
    let (open_caller, secured) = start(worker(keys.path(), 1), echo);
    let (_, open) = start(dialer(7, 1, None), echo);
    assert!(matches!(
        refusal(&open_caller, secured, Service::Client).await,
        NetErrorKind::CredentialsRequired
    ));
    assert!(matches!(
        refusal(&worker(keys.path(), 2), open, Service::Client).await,
        NetErrorKind::PeerHasNoCredentials
    ));
    assert!(matches!(
        refusal(&worker(others.path(), 2), secured, Service::Client).await,
        NetErrorKind::Untrusted(_)
    ));
    // This one trusts the listener, so it is the listener that refuses.
    fs::copy(keys.path().join("ca.pem"), others.path().join("ca.pem")).unwrap();
    assert!(matches!(
        refusal(&worker(others.path(), 2), secured, Service::Client).await,
        NetErrorKind::Untrusted(_)
    ));
}

#[tokio::test]
async fn two_sets_work_together_while_both_authorities_are_trusted() {
    let sets = [generate(), generate()];
    let both = sets.each_ref().map(|keys| fs::read(keys.path().join("ca.pem")).unwrap()).concat();
    sets.iter().for_each(|keys| fs::write(keys.path().join("ca.pem"), &both).unwrap());
    let (_, address) = start(worker(sets[0].path(), 1), echo);
    worker(sets[1].path(), 2).connect_to(&address.to_string(), Service::Control).await.unwrap();
}

#[tokio::test]
async fn a_client_cannot_impersonate_a_worker() {
    let keys = generate();
    let admitted = Arc::new(Mutex::new(Vec::new()));
    let noted = admitted.clone();
    let (_, address) = start(worker(keys.path(), 1), move |connection| {
        noted.lock().push(connection.service());
        echo(connection)
    });
    let honest = client(keys.path(), PeerIdentity::UNKNOWN);
    let liar = client(keys.path(), PeerIdentity { cluster: ClusterId(7), worker: WorkerId(2) });
    for (caller, service) in
        [(&honest, Service::Control), (&honest, Service::Shuffle), (&liar, Service::Store)]
    {
        assert!(matches!(refusal(caller, address, service).await, NetErrorKind::Forbidden));
    }
    honest.set_address(SERVER, &address.to_string());
    for service in [Service::Client, Service::Store] {
        honest.call(SERVER, service, "hello").await.unwrap();
    }
    assert_eq!(*admitted.lock(), [Service::Client, Service::Store]);

    // A client cannot act as a listener either, and the gateway's key is accepted at neither end.
    let (_, impostor) = start(honest, echo);
    assert!(matches!(
        refusal(&worker(keys.path(), 2), impostor, Service::Store).await,
        NetErrorKind::Untrusted(_)
    ));
    fs::copy(keys.path().join("gateway.pem"), keys.path().join("client.pem")).unwrap();
    let gateway = client(keys.path(), PeerIdentity::UNKNOWN);
    assert!(matches!(refusal(&gateway, address, Service::Client).await, NetErrorKind::Untrusted(_)));
    let (_, impostor) = start(gateway, echo);
    assert!(matches!(
        refusal(&worker(keys.path(), 2), impostor, Service::Store).await,
        NetErrorKind::Untrusted(_)
    ));
    for host in [credentials::WORKER_NAME, "*.tidewater.invalid"] {
        assert!(credentials::generate(&keys.path().join("more"), &[host.into()]).is_err());
    }
}

#[tokio::test]
async fn unframed_bytes_survive_stalls_at_both_ends() {
    for (dialer, listener) in RECORD_LAYERS {
        check_stalls(dialer, listener).await;
    }
}

async fn check_stalls(dialer: MakeWorker, listener: MakeWorker) {
    let keys = generate();
    let bytes: Arc<[u8]> = (0..20_000_000).map(|n| (n % 251) as u8).collect();
    let sent = bytes.clone();
    let (_, address) = start(listener(keys.path(), 1), move |mut connection| {
        let sent = sent.clone();
        async move {
            let mut rest = &sent[..];
            while !rest.is_empty() {
                connection.writable().await.unwrap();
                rest = &rest[connection.send_some(rest, Duration::from_millis(1)).await.unwrap()..];
            }
            connection.send_message("end").await.unwrap();
        }
    });
    let mut connection =
        dialer(keys.path(), 2).connect_to(&address.to_string(), Service::Store).await.unwrap();
    let mut received = vec![0; bytes.len()];
    for piece in received.chunks_mut(999_983) {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let first = connection.receive_some(piece, Duration::ZERO).await.unwrap();
        assert_eq!(
            first + connection.receive_some(&mut piece[first..], IO_TIMEOUT).await.unwrap(),
            piece.len()
        );
    }
    assert!(received == *bytes);
    assert_eq!(connection.receive_message::<String>(10).await.unwrap(), "end");
}

#[tokio::test]
async fn stalled_handshakes_do_not_block_others() {
    let keys = generate();
    let (_, address) = start(worker(keys.path(), 1), echo);
    let mut preface = Vec::new();
    let mut probe = TcpStream::connect(address).await.unwrap();
    probe.write_all(b"TIDEWR\xff\x7f").await.unwrap();
    probe.read_to_end(&mut preface).await.unwrap();
    let mut stalled = Vec::new();
    for _ in 0..300 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&[&preface[..], b"\x16\x03\x01\x01\x00"].concat()).await.unwrap();
        stalled.push(stream);
    }
    worker(keys.path(), 2).connect_to(&address.to_string(), Service::Control).await.unwrap();
}
