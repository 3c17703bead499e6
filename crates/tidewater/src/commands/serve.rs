//! `tidewater serve`: the gateway, in front of a running cluster.

use tidewater_gateway::{Gateway, Listener, Token};
use tokio::signal::unix::{SignalKind, signal};

use super::Place;
use crate::args::Serve;
use crate::error::Result;
use crate::terminal::print;

pub async fn serve(args: Serve) -> Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false).init();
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
    Ok(())
}
