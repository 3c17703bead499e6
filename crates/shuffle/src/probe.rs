//! Measuring this worker's link with a transfer of zeros in each direction.

use std::time::{Duration, Instant};

use tidewater_model::WorkerId;
use tidewater_net::{Connection, NetError, Service};

use crate::Shuffle;
use crate::protocol::Request;

/// Each direction of one round moves this many frames of this size.
const FRAMES_IN_ROUND: usize = 64;
const FRAME_BYTES: usize = 32 << 10;
const MAX_ROUNDS: usize = 16;

impl Shuffle {
    /// The bytes a second between this worker and a peer, over about this much time. It blocks.
    pub fn probe_link(&self, peer: WorkerId, duration: Duration) -> Result<u64, NetError> {
        self.runtime.block_on(async {
            let began = Instant::now();
            let mut rounds = 0;
            while rounds < MAX_ROUNDS && began.elapsed() < duration {
                let mut connection = self.dialer.call(peer, Service::Shuffle, &Request::Probe).await?;
                receive_zeros(&mut connection).await?;
                send_zeros(&mut connection).await?;
                connection.receive_message::<bool>(1).await?;
                self.dialer.release(connection);
                rounds += 1;
            }
            Ok(((2 * rounds * FRAMES_IN_ROUND * FRAME_BYTES) as f64 / began.elapsed().as_secs_f64()) as u64)
        })
    }
}

pub(crate) async fn answer_probe(connection: &mut Connection) -> Result<(), NetError> {
    send_zeros(connection).await?;
    receive_zeros(connection).await?;
    connection.send_message(&true).await
}

async fn send_zeros(connection: &mut Connection) -> Result<(), NetError> {
    let zeros = vec![0; FRAME_BYTES];
    for _ in 0..FRAMES_IN_ROUND {
        connection.send(&[&zeros]).await?;
    }
    Ok(())
}

async fn receive_zeros(connection: &mut Connection) -> Result<(), NetError> {
    for _ in 0..FRAMES_IN_ROUND {
        connection.receive(FRAME_BYTES).await?;
    }
    Ok(())
}
