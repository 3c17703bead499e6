//! Asking the leader about elastic peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tidewater_rpc::{NetErrorKind, Service};
use tidewater_types::WorkerId;

use crate::{LIMIT, SERVER, dialer, error_kind, start, stay_silent};

#[tokio::test]
async fn a_call_looks_up_an_elastic_peer_and_ends_when_the_leader_says_that_it_is_dead() {
    let peer = WorkerId::elastic("somewhere");
    let (caller, address) = start(dialer(7, peer.0, None), stay_silent);
    let (answered, questions) = (caller.clone(), AtomicUsize::new(0));
    caller.enable_lookups(Box::new(move |peers, _| {
        let address = (questions.fetch_add(1, Ordering::Relaxed) < 2).then(|| address.to_string());
        let answered = answered.clone();
        tokio::spawn(async move { answered.record_lookup(peers[0], address.as_deref()) });
    }));
    let mut connection = caller.connect(peer, Service::Shuffle).await.unwrap();
    assert!(matches!(error_kind(connection.receive(LIMIT).await), NetErrorKind::PeerDead));
    assert!(matches!(error_kind(caller.connect(peer, Service::Shuffle).await), NetErrorKind::PeerDead));
}

#[tokio::test]
async fn an_idle_connection_asks_nothing() {
    let (server, questions) = (dialer(7, SERVER.0, None), Arc::new(AtomicUsize::new(0)));
    let counted = questions.clone();
    server.enable_lookups(Box::new(move |_, _| _ = counted.fetch_add(1, Ordering::Relaxed)));
    let (_, address) = start(server, async |mut connection| _ = connection.next_length(LIMIT).await);
    let caller = dialer(7, WorkerId::elastic("somewhere").0, None);
    let _connection = caller.connect_to(&address.to_string(), Service::Shuffle).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(questions.load(Ordering::Relaxed), 0);
}
