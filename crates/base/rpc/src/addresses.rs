//! Connects to whichever of a name's addresses accepts first, as in Happy Eyeballs (RFC 8305).

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Service;
use crate::socket::configure_control;

/// How long an address may be silent before the next one is tried as well.
const ATTEMPT_DELAY: Duration = Duration::from_millis(200);
/// The kernel repeats a lost SYN only after a second, which is all the time that a worker has to report to a new leader. So
/// a control connection is tried again on another socket this often.
const CONTROL_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A busy link loses one now and then, and the end of a stage would wait for that. Its round trips are longer.
const DATA_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Connects to `host:port`, with a first receive window of `window` bytes if it is for data. The caller must apply a timeout.
pub(crate) async fn connect(address: &str, service: Service, window: u32) -> io::Result<TcpStream> {
    match address.parse::<SocketAddr>() {
        Ok(address) => connect_to(address, service, window).await,
        Err(_) => Box::pin(connect_by_name(address, service, window)).await,
    }
}

async fn connect_by_name(address: &str, service: Service, window: u32) -> io::Result<TcpStream> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "invalid socket address"))?;
    let mut untried = tidewater_sys::dns::resolve(host).await?.into_iter();
    let mut attempts = JoinSet::new();
    loop {
        if let Some(next) = untried.next() {
            attempts.spawn(connect_to((next, port).into(), service, window));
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

async fn connect_to(address: SocketAddr, service: Service, window: u32) -> io::Result<TcpStream> {
    // The options are set first, because they must also apply to the handshake and the hello exchange.
    let attempt = || async {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if service == Service::Control {
            configure_control(&socket)?;
        } else if service.is_data() {
            tidewater_sys::widen_first_window(socket.as_raw_fd(), window);
        }
        socket.connect(address).await
    };
    match service {
        Service::Client => attempt().await,
        Service::Control => Box::pin(hedge(attempt, CONTROL_RETRY_INTERVAL)).await,
        _ => Box::pin(hedge(attempt, DATA_RETRY_INTERVAL)).await,
    }
}

/// Returns the outcome of whichever attempt ends first. The first attempt is never given up, so a distant peer is reached
/// too. Each later one replaces the one before, so a dead peer costs two sockets.
async fn hedge<F: Future>(attempt: impl Fn() -> F, interval: Duration) -> F::Output {
    let retries = async {
        sleep(interval).await;
        loop {
            if let Ok(outcome) = timeout(interval, attempt()).await {
                return outcome;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = attempt() => outcome,
        outcome = retries => outcome,
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::watch;

    use super::*;

    /// Only the attempt `answered` gets an answer, and only once there have been `attempts`.
    async fn check(answered: u32, attempts: u32) {
        let started = watch::Sender::new(0);
        let attempt = || async {
            let number = *started.borrow();
            started.send_replace(number + 1);
            started.subscribe().wait_for(|&count| number == answered && count >= attempts).await.unwrap();
            number
        };
        assert_eq!(hedge(attempt, CONTROL_RETRY_INTERVAL).await, answered);
    }

    #[tokio::test]
    async fn a_lost_syn_is_repeated_and_a_distant_peer_is_still_reached() {
        check(3, 4).await;
        check(0, 4).await;
    }
}
