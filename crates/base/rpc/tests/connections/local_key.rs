//! Connections that a local key authenticates.

use tempfile::TempDir;
use tidewater_rpc::credentials::LocalKey;
use tidewater_rpc::{Credentials, Dialer, NetErrorKind, PeerIdentity, RpcListener, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

fn dialer_with_new_key() -> Dialer {
    let folder = TempDir::new().unwrap();
    LocalKey::generate(folder.path()).unwrap();
    Dialer::with_credentials(
        PeerIdentity::UNKNOWN,
        None,
        Some(Credentials::for_worker(folder.path()).unwrap()),
    )
}

/// Starts a listener that sends a secret to each caller that it accepts, and returns its address.
fn serve_secret(dialer: &Dialer) -> String {
    let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.address().unwrap().to_string();
    tokio::spawn(listener.serve(dialer.clone(), |incoming| {
        tokio::spawn(async { incoming.open().unwrap().send(&[b"secret"]).await });
    }));
    address
}

#[tokio::test]
async fn both_ends_need_the_same_key() {
    let owner = dialer_with_new_key();
    let address = serve_secret(&owner);
    let mut connection = owner.connect_to(&address, Service::Client).await.unwrap();
    assert_eq!(connection.receive(10).await.unwrap(), "secret");

    let refusal =
        async |dialer: &Dialer, address| dialer.connect_to(address, Service::Client).await.unwrap_err().kind;
    let open = Dialer::new(PeerIdentity::UNKNOWN, None);
    let open_address = serve_secret(&open);
    assert!(matches!(refusal(&open, &address).await, NetErrorKind::LocalKeyRequired));
    assert!(matches!(refusal(&dialer_with_new_key(), &address).await, NetErrorKind::WrongLocalKey));
    assert!(matches!(refusal(&owner, &open_address).await, NetErrorKind::PeerHasNoCredentials));
}

#[tokio::test]
async fn the_listeners_own_proof_does_not_admit_a_caller() {
    let address = serve_secret(&dialer_with_new_key());
    let mut preface = Vec::new();
    let mut probe = TcpStream::connect(&address).await.unwrap();
    probe.write_all(b"TIDEWR\xff\xff").await.unwrap();
    probe.read_to_end(&mut preface).await.unwrap();

    let mut caller = TcpStream::connect(&address).await.unwrap();
    caller.write_all(&[&preface[..], &[0; 16]].concat()).await.unwrap();
    let mut answer = [0; 9 + 16 + 32];
    caller.read_exact(&mut answer).await.unwrap();
    caller
        .write_all(&[&answer[9 + 16..], &preface[..8], &[Service::Client as u8], &[0; 24]].concat())
        .await
        .unwrap();
    assert_eq!(caller.read(&mut answer).await.unwrap_or(0), 0);
}

#[tokio::test]
async fn proofs_do_not_hold_through_a_relay() {
    let owner = dialer_with_new_key();
    let address = serve_secret(&owner);
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay_address = relay.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        copy_bidirectional(&mut relay.accept().await?.0, &mut TcpStream::connect(address).await?).await
    });
    let error = owner.connect_to(&relay_address, Service::Client).await.unwrap_err();
    assert!(matches!(error.kind, NetErrorKind::WrongLocalKey));
}
