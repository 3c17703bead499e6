//! `tidewater serve`: the gateway, in front of a running cluster.

use std::io::Write;

use tidewater_gateway::{Gateway, Listener, Token};
use tidewater_node::QueuedStderr;
use tokio::signal::unix::{SignalKind, signal};

use super::Place;
use crate::args::Serve;
use crate::error::Result;
use crate::terminal::print;

pub async fn serve(args: Serve) -> Result<()> {
    args.logging.start();
    let token = Token::read(&args.token_file)?;
    let client = Place::of(&args.cluster)?.connect(args.patience)?;
    let (flight, http) = (Listener::bind(args.flight).await?, Listener::bind(args.http).await?);
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    print(format!("flight grpc://{}\nhttp http://{}", flight.address(), http.address()))?;
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
    };
    Gateway { client, token, tables: args.tables }.serve(flight, http, stop).await;
    Ok(QueuedStderr.flush()?)
}
