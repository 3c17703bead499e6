//! More callers than a listener has room for.

use std::time::Duration;

use tidewater_rpc::{ConnectionLimiter, Dialer, NetError, NetErrorKind, PeerIdentity, RpcListener, Service};
use tidewater_types::{ClusterId, WorkerId};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const SERVER: WorkerId = WorkerId(1);
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts a listener that answers each request after as many milliseconds as it says, and returns its address.
fn serve_slowly(max_connections: usize) -> String {
    let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address().unwrap().to_string();
    let limiter = &*Box::leak(Box::new(ConnectionLimiter::new(max_connections)));
    let dialer = Dialer::new(PeerIdentity { cluster: ClusterId(1), worker: SERVER }, None);
    tokio::spawn(listener.serve_within_limits(
        dialer,
        move |_, _| Some(limiter),
        |incoming| {
            tokio::spawn(async {
                let mut connection = incoming.open().unwrap();
                while let Ok(Some(millis)) = connection.next_request(16, &Semaphore::new(16)).await {
                    sleep(Duration::from_millis(millis)).await;
                    connection.send_message(&millis).await.unwrap();
                }
            });
        },
    ));
    address
}

fn client_of(address: &str) -> Dialer {
    let client = Dialer::new(PeerIdentity::UNKNOWN, None);
    client.set_address(SERVER, address);
    client
}

async fn ask(client: Dialer, millis: u64) -> Result<(), NetError> {
    let mut connection = client.call(SERVER, Service::Store, &millis).await?;
    assert_eq!(connection.receive_message::<u64>(16).await?, millis);
    client.release(connection);
    Ok(())
}

#[tokio::test]
async fn callers_wait_for_requests_in_progress_and_evict_idle_connections() {
    let address = serve_slowly(4);
    let clients = Vec::from_iter((0..10).map(|_| client_of(&address)));
    let calls = JoinSet::from_iter(clients.iter().map(|client| ask(client.clone(), 1200)));
    timeout(HANG_TIMEOUT, calls.join_all()).await.unwrap().into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn the_idlest_connection_is_evicted() {
    let caller = client_of(&serve_slowly(2));
    let mut busy = caller.connect(SERVER, Service::Client).await.unwrap();
    let mut quiet = caller.connect(SERVER, Service::Client).await.unwrap();
    for _ in 0..3 {
        sleep(Duration::from_millis(1100)).await;
        busy.send_message(&0u64).await.unwrap();
        busy.receive(16).await.unwrap();
        let newcomer = caller.connect(SERVER, Service::Client).await.unwrap();
        assert!(matches!(quiet.receive(0).await.unwrap_err().kind, NetErrorKind::Closed));
        quiet = newcomer;
    }
}

#[tokio::test]
async fn a_caller_that_never_pauses_keeps_nobody_out() {
    let address = serve_slowly(1);
    let eager = client_of(&address);
    ask(eager.clone(), 0).await.unwrap();
    let repeat = async { while ask(eager.clone(), 300).await.is_ok() {} };
    tokio::select! {
        () = repeat => panic!("a call failed"),
        late = timeout(HANG_TIMEOUT, ask(client_of(&address), 0)) => late.unwrap().unwrap(),
    }
}

#[tokio::test]
async fn a_busy_listener_answers_a_ping() {
    let client = client_of(&serve_slowly(0));
    timeout(HANG_TIMEOUT, client.ping(SERVER)).await.unwrap();
}
