//! A worker's one port.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tidewater_model::WorkerId;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::hello::Hello;
use crate::socket::{self, Detached, Stream};
use crate::{Connection, Dialer, NOBODY, PATIENCE, Service, Trouble};

/// Every worker of the largest cluster may call at once, after an election.
const BACKLOG: i32 = 4096;

/// Callers that have yet to say hello. One more turns the oldest away, so that silent callers
/// can neither fill memory nor keep others out.
const GREETINGS: usize = 1024;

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
        let admit = Arc::new(admit);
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
            let (dialer, admit) = (dialer.clone(), admit.clone());
            greetings.push_back(tokio::spawn(async move {
                match timeout(PATIENCE, greet(stream, dialer)).await.unwrap_or(Err(Trouble::Silent(PATIENCE)))
                {
                    Ok(arrival) => admit(arrival),
                    Err(trouble) => tracing::debug!(%caller, %trouble, "refused a caller"),
                }
            }));
        }
    }
}

async fn greet(mut stream: Stream, dialer: Dialer) -> Result<Arrival, Trouble> {
    let heard = Hello::read(&mut stream).await;
    let answer = Hello { service: Service::Client, from: dialer.identity(), to: NOBODY };
    // A caller of another version is answered too, so that it can say what is wrong.
    if matches!(heard, Ok(_) | Err(Trouble::Version { .. })) {
        answer.write(&mut stream).await?;
    }
    let hello = heard?;
    hello.check(answer.from)?;
    socket::tune(&stream, hello.service)?;
    Ok(Arrival { stream: stream.into_std()?, hello, dialer })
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
        Ok(self.dialer.wrap(Stream::from_std(self.stream)?, self.hello.service, self.hello.from.worker))
    }
}
