//! `tidewater node`: one worker.

use tidewater_types::{Failure, FailureKind};
use tidewater_worker::{WorkerConfig, WorkerError};

use crate::args::NodeArgs;
use crate::error::{Result, invalid_path};
use crate::local;

/// Runs a worker. No thread may start before the worker has set up the allocator.
pub fn serve(node: NodeArgs) -> Result<()> {
    if node.elastic && node.peers.is_empty() {
        return Err(
            Failure::invalid("an elastic worker needs --peers, with the addresses of some members").into()
        );
    }
    if let Some(parent) = node.die_with {
        local::die_with(parent)?;
    }
    let _held =
        node.lock_file.map(|lock| local::lock_exclusive(&lock).map_err(invalid_path(&lock))).transpose()?;
    node.logging.start();
    let credentials = node.listener.worker_credentials(node.listen)?;
    let config = WorkerConfig {
        source_hash: u64::from_str_radix(env!("TIDEWATER_SOURCE_HASH"), 16)
            .expect("the build script wrote it"),
        allowed_paths: node.listener.worker_paths(node.listen, credentials.as_ref())?,
        credentials,
        data: node.data,
        runtime_dir: node.runtime_dir,
        listen: node.listen,
        health: node.health,
        advertise: node.advertise,
        is_elastic: node.elastic,
        peers: node.peers,
        cluster_id: node.cluster_id,
        memory: node.memory,
        cores: node.cores.unwrap_or(local::usable_cores() as u32),
        failure_domain: node.failure_domain,
        network_rate: node.network_rate,
        io_limits: node.limits.into(),
        trust_disk: node.trust_disk,
        replaces_lost_disk: node.replace_lost_disk,
        grace: node.grace,
        spill_store: node.spill_store,
        writes_through: node.write_through,
    };
    tidewater_worker::run(config).map_err(|error| match error {
        WorkerError::Invalid(failure) => failure.into(),
        fault => Failure::new(FailureKind::Faults, fault.to_string()).into(),
    })
}
