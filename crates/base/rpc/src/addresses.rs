//! Connects to whichever of a name's addresses accepts first, as in Happy Eyeballs (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// How long an address may be silent before the next one is tried as well.
const ATTEMPT_DELAY: Duration = Duration::from_millis(200);

/// Connects to `host:port`. The caller must apply a timeout.
pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    match address.parse::<SocketAddr>() {
        Ok(address) => TcpStream::connect(address).await,
        Err(_) => Box::pin(connect_by_name(address)).await,
    }
}

async fn connect_by_name(address: &str) -> io::Result<TcpStream> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "invalid socket address"))?;
    let mut untried = tidewater_sys::dns::resolve(host).await?.into_iter();
    let mut attempts = JoinSet::new();
    loop {
        if let Some(next) = untried.next() {
            attempts.spawn(TcpStream::connect((next, port)));
        }
        let has_more = untried.len() > 0;
        tokio::select! {
            Some(outcome) = attempts.join_next() => match outcome? {
                Err(_) if has_more || !attempts.is_empty() => {}
                outcome => return outcome,
            },
            () = sleep(ATTEMPT_DELAY), if has_more => {}
        }
    }
}
