//! Tests of connections over loopback, with both correct and misbehaving peers.

mod limits;
mod local_key;
mod lookups;
mod secured;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tidewater_rpc::{
    Connection, Dialer, IO_TIMEOUT, NetError, NetErrorKind, PeerIdentity, RpcListener, Service,
};
use tidewater_types::{ByteCount, ClusterId, WorkerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const SERVER: WorkerId = WorkerId(1);
const LIMIT: usize = 8 << 20;

fn dialer(cluster: u64, worker: u64, rate: Option<ByteCount>) -> Dialer {
    Dialer::new(PeerIdentity { cluster: ClusterId(cluster), worker: WorkerId(worker) }, rate)
}

/// Starts a server, and gives a dialer that knows it.
fn start<F>(server: Dialer, serve: impl Fn(Connection) -> F + Send + Sync + 'static) -> (Dialer, SocketAddr)
where
    F: Future<Output = ()> + Send + 'static,
{
    let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address().unwrap();
    tokio::spawn(listener.serve(server, move |incoming| drop(tokio::spawn(serve(incoming.open().unwrap())))));
    let caller = dialer(7, 2, None);
    caller.set_address(SERVER, &address.to_string());
    (caller, address)
}

async fn echo(mut connection: Connection) {
    while let Ok(frame) = connection.receive(LIMIT).await {
        let (head, tail) = frame.split_at(frame.len() / 3);
        connection.send(&[head, &[], tail]).await.unwrap();
    }
}

async fn stay_silent(_connection: Connection) {
    std::future::pending().await
}

fn error_kind<T>(outcome: Result<T, NetError>) -> NetErrorKind {
    outcome.err().expect("a failure").kind
}

#[tokio::test]
async fn frames_of_any_size_arrive_whole() {
    let (caller, _) = start(dialer(7, 1, None), echo);
    check_frames(caller.connect(SERVER, Service::Shuffle).await.unwrap()).await;
}

/// Returns the address of a proxy for one connection, which flips a bit in the server's byte at this offset.
async fn corrupting_proxy(server: SocketAddr, offset: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(server).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
        let mut position = 0;
        while let Ok(byte) = from_server.read_u8().await {
            let _ = to_client.write_u8(byte ^ u8::from(position == offset)).await;
            position += 1;
        }
    });
    address
}

#[tokio::test]
async fn a_flipped_bit_in_a_frame_is_an_error() {
    const HELLO_BYTES: usize = 33;
    // This is the first byte after the length, and then ones further on. The longer frame is received into a mapping.
    for (size, offset) in [(20, 4), (20, 12), (40_000, 39_000)] {
        let (caller, server) = start(dialer(7, 1, None), echo);
        caller.set_address(SERVER, &corrupting_proxy(server, HELLO_BYTES + offset).await.to_string());
        let mut connection = caller.connect(SERVER, Service::Shuffle).await.unwrap();
        connection.send(&[&vec![1; size]]).await.unwrap();
        let error = error_kind(connection.receive(LIMIT).await);
        assert!(error.to_string().contains("corrupted"), "{error}");
    }
}

async fn check_frames(mut connection: Connection) {
    for size in [0, 1, 123, 124, 125, 2044, 2045, 4096, 16_380, 16_381, 300_000, 5_000_000] {
        let frame: Vec<u8> = (0..size).map(|n| (n % 251) as u8).collect();
        connection.send(&[&frame]).await.unwrap();
        assert_eq!(connection.receive(size + 10).await.unwrap(), frame);
    }
    for number in 0..100u32 {
        connection.send_message(&number).await.unwrap();
    }
    for number in 0..100u32 {
        assert_eq!(connection.receive_message::<u32>(5).await.unwrap(), number);
    }
}

#[tokio::test]
async fn an_oversize_frame_is_refused_by_its_length() {
    let (caller, _) = start(dialer(7, 1, None), echo);
    let mut connection = caller.call(SERVER, Service::Client, &vec![0u8; 1000]).await.unwrap();
    assert!(matches!(
        error_kind(connection.receive(999).await),
        NetErrorKind::FrameTooLarge { limit: 999, .. }
    ));
}

#[tokio::test]
async fn a_connection_to_the_wrong_worker_is_refused() {
    let (caller, address) = start(dialer(7, 1, None), echo);
    let address = address.to_string();
    caller.set_address(WorkerId(9), &address);
    assert!(matches!(
        error_kind(caller.connect(WorkerId(9), Service::Store).await),
        NetErrorKind::WrongWorker
    ));
    assert!(matches!(
        error_kind(caller.connect(WorkerId(3), Service::Store).await),
        NetErrorKind::UnknownPeer
    ));
    let other_cluster = dialer(8, 2, None);
    assert!(matches!(
        error_kind(other_cluster.connect_to(&address, Service::Store).await),
        NetErrorKind::WrongCluster
    ));
    let client = Dialer::new(PeerIdentity::UNKNOWN, None);
    assert_eq!(client.connect_to(&address, Service::Client).await.unwrap().peer(), SERVER);
}

#[tokio::test]
async fn garbage_and_idle_connections_do_not_block_others() {
    let (caller, address) = start(dialer(7, 1, None), echo);
    let mut silent = Vec::new();
    for _ in 0..100 {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    let mut http_client = TcpStream::connect(address).await.unwrap();
    http_client.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
    assert_eq!(http_client.read(&mut [0; 64]).await.unwrap_or(0), 0);
    let mut connection = caller.call(SERVER, Service::Client, "hello").await.unwrap();
    assert_eq!(connection.receive_message::<String>(100).await.unwrap(), "hello");
}

#[tokio::test]
async fn a_version_mismatch_is_reported_at_both_ends() {
    let (caller, address) = start(dialer(7, 1, None), echo);
    let mut newer = TcpStream::connect(address).await.unwrap();
    newer.write_all(b"TIDEWR\xff\x7f").await.unwrap();
    let mut answer = Vec::new();
    newer.read_to_end(&mut answer).await.unwrap();
    assert!(answer.starts_with(b"TIDEWR"));

    let newer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = newer.local_addr().unwrap().to_string();
    let (refusal, _stream) = tokio::join!(caller.connect_to(&address, Service::Client), async {
        let (mut stream, _) = newer.accept().await.unwrap();
        stream.write_all(b"TIDEWR\xff\x7f").await.unwrap();
        stream
    });
    assert!(
        matches!(error_kind(refusal), NetErrorKind::VersionMismatch { theirs, .. } if theirs.to_string() == "versions 127 to 255")
    );
}

#[tokio::test]
async fn a_byte_at_a_time_is_not_progress() {
    let (caller, _) = start(dialer(7, 1, None), async |mut connection: Connection| {
        let mut bytes = 1_000_000u32.to_le_bytes().to_vec();
        while connection.send_some(&bytes, Duration::from_secs(1)).await.is_ok() {
            bytes = vec![0];
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    let mut connection = caller.connect(SERVER, Service::Client).await.unwrap();
    connection.set_timeout(Duration::from_millis(200));
    assert!(matches!(error_kind(connection.receive(LIMIT).await), NetErrorKind::TimedOut(_)));
}

#[tokio::test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
async fn a_silent_peer_is_waited_for_only_while_it_answers_pings() {
    let answer_late = async |mut connection: Connection| {
        if connection.receive(LIMIT).await.is_ok() {
            tokio::time::sleep(IO_TIMEOUT + Duration::from_secs(2)).await;
            let _ = connection.send(&[]).await;
        }
    };
    let wait = async |answers_pings: bool| {
        let (caller, _) = start(dialer(7, 1, None), answer_late);
        let mut connection = caller.connect(SERVER, Service::Shuffle).await.unwrap();
        let unanswered = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if !answers_pings {
            caller.set_address(SERVER, &unanswered.local_addr().unwrap().to_string());
        }
        connection.send(&[]).await.unwrap();
        connection.receive(0).await
    };
    let (busy, unreachable) = tokio::join!(wait(true), wait(false));
    busy.unwrap();
    assert!(matches!(error_kind(unreachable), NetErrorKind::TimedOut(_)));
}

#[tokio::test]
async fn a_slow_sender_loses_its_memory_to_a_waiting_one() {
    static MEMORY: Semaphore = Semaphore::const_new(100_000);
    let (caller, _) = start(dialer(7, 1, None), async |mut connection: Connection| {
        connection.set_timeout(Duration::from_secs(3600));
        if let Ok(Some(_)) = connection.next_request::<Vec<u8>>(100_000, &MEMORY).await {
            connection.send(&[]).await.unwrap();
        }
    });
    let mut slow = caller.connect(SERVER, Service::Client).await.unwrap();
    slow.send_some(&90_000u32.to_le_bytes(), Duration::from_secs(10)).await.unwrap();
    while MEMORY.available_permits() > 10_000 {
        tokio::task::yield_now().await;
    }
    caller.call(SERVER, Service::Client, &vec![0u8; 50_000]).await.unwrap();
    assert!(matches!(error_kind(slow.receive(0).await), NetErrorKind::Closed));
}

#[tokio::test]
async fn a_death_ends_data_calls_and_leaves_control_alone() {
    let (caller, _) = start(dialer(7, 1, None), stay_silent);
    let mut connection = caller.connect(SERVER, Service::Shuffle).await.unwrap();
    let (outcome, ()) = tokio::join!(connection.receive(LIMIT), async { caller.set_dead(SERVER, true) });
    assert!(matches!(error_kind(outcome), NetErrorKind::PeerDead));
    assert!(matches!(error_kind(caller.connect(SERVER, Service::Store).await), NetErrorKind::PeerDead));
    caller.connect(SERVER, Service::Control).await.unwrap();
    caller.set_dead(SERVER, false);
    caller.connect(SERVER, Service::Store).await.unwrap();
}

#[tokio::test]
async fn a_pooled_connection_is_reused_and_a_stale_one_fails_no_call() {
    let accepted = Arc::new(AtomicUsize::new(0));
    let count = accepted.clone();
    let (caller, _) = start(dialer(7, 1, None), move |mut connection| {
        count.fetch_add(1, Ordering::Relaxed);
        async move {
            for _ in 0..3 {
                let number: u32 = connection.next_request(5, &Semaphore::new(5)).await.unwrap().unwrap();
                connection.send_message(&number).await.unwrap();
            }
        }
    });
    for number in 0..9u32 {
        let mut connection = caller.call(SERVER, Service::Store, &number).await.unwrap();
        assert_eq!(connection.receive_message::<u32>(5).await.unwrap(), number);
        caller.release(connection);
    }
    assert_eq!(accepted.load(Ordering::Relaxed), 3);
}

/// Four connections move 1 MiB in all, to or from a worker that is limited to 2 MiB a second.
async fn check_rate(server_sends: bool) {
    async fn half(mut connection: Connection, sends: bool) {
        if sends {
            connection.send(&[&[0; 256 << 10]]).await.unwrap();
            connection.receive(0).await.unwrap();
        } else {
            connection.receive(LIMIT).await.unwrap();
            connection.send(&[]).await.unwrap();
        }
    }
    let (caller, _) = start(dialer(7, 1, Some(ByteCount::mib(2))), move |served| half(served, server_sends));
    let started = Instant::now();
    let one = async || half(caller.connect(SERVER, Service::Shuffle).await.unwrap(), !server_sends).await;
    tokio::join!(one(), one(), one(), one());
    assert!(started.elapsed() > Duration::from_millis(470), "{:?}", started.elapsed());
}

#[tokio::test]
async fn the_rate_is_kept_each_way_over_all_connections() {
    tokio::join!(check_rate(true), check_rate(false));
}

#[tokio::test]
async fn a_call_uses_the_connection_that_was_made_ahead() {
    let (caller, _) = start(dialer(7, 1, None), echo);
    caller.connect_ahead(SERVER, Service::Shuffle).await;
    // Nothing listens there, so only the pooled connection can answer.
    caller.set_address(SERVER, "127.0.0.1:0");
    let mut connection = caller.call(SERVER, Service::Shuffle, &42u32).await.unwrap();
    assert_eq!(connection.receive_message::<u32>(LIMIT).await.unwrap(), 42);
}
