//! What the workers have measured of their machines.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::{ByteCount, Member, Speeds};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hardware {
    /// Those of a typical worker.
    pub speeds: Speeds,
    /// Over the whole cluster, if it is known.
    pub free_disk: Option<ByteCount>,
}

impl Hardware {
    /// From each worker's speeds and free disk. Workers on one host are assumed to share a disk.
    pub fn of<'a>(workers: impl Iterator<Item = (&'a Member, Speeds, ByteCount)>) -> Self {
        let mut speeds = Vec::new();
        let mut free_by_host = BTreeMap::<_, ByteCount>::new();
        for (member, measured, free) in workers {
            speeds.push(measured);
            let of_host = free_by_host.entry(host(member)).or_default();
            *of_host = free.max(*of_host);
        }
        Self { speeds: Speeds::median(&speeds), free_disk: Some(free_by_host.into_values().sum()) }
    }
}

pub fn host(worker: &Member) -> Option<&str> {
    worker.address.rsplit_once(':').map(|(host, _)| host)
}
