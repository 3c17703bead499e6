//! A worker's one port.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tidewater_types::WorkerId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::hello::Hello;
use crate::socket::{Detached, Stream};
use crate::{Connection, Dialer, PATIENCE, Seldom, Service, Trouble};

/// Every worker of the largest cluster may call at once, after an election.
const BACKLOG: i32 = 4096;

/// Callers that have yet to say hello. One more turns the oldest away, so that silent callers
/// can neither fill memory nor keep others out.
const GREETINGS: usize = 1024;

/// Of those, how many may be part way through a TLS handshake. The rest wait in their sockets.
const HANDSHAKES: usize = 128;

const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub struct Listener(std::net::TcpListener);

/// A caller that has been greeted. It belongs to no runtime until it is opened.
#[derive(Debug)]
pub struct Arrival {
    stream: Detached,
    hello: Hello,
    dialer: Dialer,
}

impl Listener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        // A restarted worker must get its port back while its old connections linger.
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(BACKLOG)?;
        Ok(Self(socket.into()))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Greets callers as the dialer's worker, and hands on those that came to the right place.
    /// It runs until it is dropped.
    pub async fn serve(
        self,
        dialer: Dialer,
        admit: impl Fn(Arrival) + Send + Sync + 'static,
    ) -> io::Result<()> {
        let listener = TcpListener::from_std(self.0)?;
        let (admit, turns) = (Arc::new(admit), Arc::new(Semaphore::new(HANDSHAKES)));
        let mut greetings = VecDeque::<JoinHandle<()>>::new();
        loop {
            let (stream, caller) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    sleep(PAUSE_AFTER_ERROR).await;
                    continue;
                }
            };
            greetings.retain(|greeting| !greeting.is_finished());
            if greetings.len() == GREETINGS {
                greetings.pop_front().inspect(|oldest| oldest.abort());
            }
            let (dialer, admit, turns) = (dialer.clone(), admit.clone(), turns.clone());
            greetings.push_back(tokio::spawn(async move {
                static WARNING: Seldom = Seldom::new();
                match greet(stream, dialer, &turns).await {
                    Ok(arrival) => admit(arrival),
                    Err(trouble) if trouble.is_mismatch() && WARNING.is_due() => {
                        tracing::warn!(%caller, %trouble, "refused a caller")
                    }
                    Err(trouble) => tracing::debug!(%caller, %trouble, "refused a caller"),
                }
            }));
        }
    }
}

async fn greet(tcp: TcpStream, dialer: Dialer, turns: &Semaphore) -> Result<Arrival, Trouble> {
    let mut stream = Stream::plain(tcp)?;
    let hearing = timeout(PATIENCE, Hello::hear(&mut stream, &dialer, turns));
    let hello = hearing.await.unwrap_or(Err(Trouble::Silent(PATIENCE)))?;
    Ok(Arrival { stream: stream.detach()?, hello, dialer })
}

impl Arrival {
    pub fn service(&self) -> Service {
        self.hello.service
    }

    pub fn peer(&self) -> WorkerId {
        self.hello.from.worker
    }

    /// Ties the connection to the runtime that this is called on.
    pub fn open(self) -> io::Result<Connection> {
        Ok(self.dialer.wrap(self.stream.attach()?, self.hello.service, self.hello.from.worker))
    }
}
