//! Saturating this worker's link in one direction, with transfers of zeros.

use std::time::Duration;

use futures::future::join_all;
use tidewater_rpc::{Connection, Dialer, NetError, Service};
use tidewater_types::{LoadMetric, ResourceProbe, WorkerId};

use crate::protocol::ShuffleRequest;

/// Each peer's share is sent in this many round trips, so that the kernel's socket buffers can absorb little
/// of it.
const ROUNDS: u32 = 16;
const FRAME_BYTES: usize = 32 << 10;
static ZEROS: [u8; FRAME_BYTES] = [0; FRAME_BYTES];

/// Runs for `duration`, or until it has moved as many bytes as the probe's rate allows in that time. A peer that
/// fails just adds no load.
pub(crate) async fn saturate_link(dialer: &Dialer, probe: &ResourceProbe, duration: Duration) {
    let rounds = f64::from(ROUNDS) * probe.peers.len() as f64;
    let bytes = (probe.max_rate as f64 * duration.as_secs_f64() / rounds).ceil() as u32;
    let (upload_bytes, download_bytes) =
        if probe.metric == LoadMetric::Outbound { (bytes, 1) } else { (0, bytes) };
    let flows = probe.peers.iter().map(|&peer| exchange_zeros(dialer, peer, upload_bytes, download_bytes));
    drop(tokio::time::timeout(duration, join_all(flows)).await);
}

async fn exchange_zeros(
    dialer: &Dialer,
    peer: WorkerId,
    upload_bytes: u32,
    download_bytes: u32,
) -> Result<(), NetError> {
    let mut connection = dialer.connect(peer, Service::Shuffle).await?;
    for _ in 0..ROUNDS {
        connection.send_message(&ShuffleRequest::Probe { upload_bytes, download_bytes }).await?;
        send_zeros(&mut connection, upload_bytes).await?;
        receive_zeros(&mut connection, download_bytes).await?;
    }
    Ok(())
}

pub(crate) async fn send_zeros(connection: &mut Connection, bytes: u32) -> Result<(), NetError> {
    for sent in (0..bytes as usize).step_by(FRAME_BYTES) {
        connection.send(&[&ZEROS[..FRAME_BYTES.min(bytes as usize - sent)]]).await?;
    }
    Ok(())
}

pub(crate) async fn receive_zeros(connection: &mut Connection, bytes: u32) -> Result<(), NetError> {
    for _ in (0..bytes).step_by(FRAME_BYTES) {
        connection.receive(FRAME_BYTES).await?;
    }
    Ok(())
}
