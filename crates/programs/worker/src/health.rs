//! HTTP health checks for a supervisor such as Kubernetes: `GET /healthz` and `GET /readyz`.
//!
//! Both checks pass through the driver's queue, so a response shows that the control thread is handling messages,
//! and not only that the process exists. A response is one fixed line that reveals no data, so no credentials are
//! needed. Only the first line of a request is parsed, because the code of a full HTTP server would take a
//! noticeable part of a small worker's memory.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::server::Inbound;

/// At this limit the oldest connection is closed, so idle connections cannot block a health check.
const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: u64 = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

type InboundSender = mpsc::Sender<Box<Inbound>>;

/// Starts answering health checks. Call it on the control thread.
pub(crate) fn serve(listener: std::net::TcpListener, inbound: InboundSender) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    tokio::spawn(async move {
        let mut probes = VecDeque::<JoinHandle<_>>::new();
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            probes.retain(|probe| !probe.is_finished());
            if probes.len() == MAX_CONNECTIONS {
                probes.pop_front().inspect(|oldest| oldest.abort());
            }
            probes.push_back(tokio::spawn(timeout(REQUEST_TIMEOUT, serve_one(stream, inbound.clone()))));
        }
    });
    Ok(())
}

async fn serve_one(mut stream: TcpStream, inbound: InboundSender) -> io::Result<()> {
    let (reader, mut writer) = stream.split();
    let mut reader = BufReader::with_capacity(512, reader.take(MAX_REQUEST_BYTES));
    let mut request = String::new();
    reader.read_line(&mut request).await?;
    let (status, text) = match request.split([' ', '?']).take(2).collect::<Vec<_>>()[..] {
        ["GET", path @ ("/healthz" | "/readyz")] => match unreadiness(&inbound).await? {
            Some(reason) if path == "/readyz" => ("503 Service Unavailable", reason),
            _ => ("200 OK", "ok"),
        },
        _ => ("404 Not Found", "there are only GET /healthz and GET /readyz"),
    };
    let length = text.len() + 1;
    let response =
        format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{text}\n");
    writer.write_all(response.as_bytes()).await?;
    writer.shutdown().await?;
    // Closing a socket with unread data resets the connection, which could discard the response.
    tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await.map(drop)
}

async fn unreadiness(inbound: &InboundSender) -> io::Result<Option<&'static str>> {
    let (reply_to, reply) = oneshot::channel();
    let _ = inbound.send(Box::new(Inbound::Probe(reply_to))).await;
    reply.await.map_err(io::Error::other)
}
