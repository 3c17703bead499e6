//! Keeping a worker's measured speeds up to date, for the planner.
//!
//! A probe runs only while the worker is idle: soon after it starts, and again after it has run tasks. A worker
//! that is never used therefore probes once.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_executor::Executors;
use tidewater_machine::{measure_disk, measure_disk_speed};
use tidewater_model::{ByteCount, Speeds};
use tidewater_net::Dialer;
use tokio::time::sleep;

/// How long a worker must have been idle. By then the last job's runs have usually been removed.
const IDLE_TIME: Duration = Duration::from_secs(2);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(60);
const LINK_PROBE_TIME: Duration = Duration::from_millis(200);
/// The probe must not be what fills a disk.
const MIN_FREE_DISK: ByteCount = ByteCount::mib(1024);

pub(crate) struct SpeedMonitor {
    /// What `--network-rate` says. The link is then not probed.
    network_rate: Option<ByteCount>,
    speeds: Mutex<Speeds>,
    activity: Mutex<Activity>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Activity {
    tasks_started: u64,
    tasks_ended: u64,
}

impl SpeedMonitor {
    pub fn new(network_rate: Option<ByteCount>) -> Arc<Self> {
        let speeds = Speeds { link_bytes_per_s: network_rate.map(|rate| rate.0), ..Speeds::default() };
        Arc::new(Self { network_rate, speeds: Mutex::new(speeds), activity: Mutex::default() })
    }

    pub fn speeds(&self) -> Speeds {
        *self.speeds.lock()
    }

    pub fn task_started(&self) {
        self.activity.lock().tasks_started += 1;
    }

    pub fn task_ended(&self) {
        self.activity.lock().tasks_ended += 1;
    }

    /// Never ends. `folder` is where runs are written.
    pub async fn run(self: Arc<Self>, folder: PathBuf, dialer: Dialer, executors: Arc<Executors>) {
        let mut probed_after = None;
        loop {
            let activity = *self.activity.lock();
            let is_still_idle =
                || activity.tasks_started == activity.tasks_ended && *self.activity.lock() == activity;
            sleep(IDLE_TIME).await;
            // A worker that has not joined yet has no peers, and may be busy catching up.
            if probed_after == Some(activity) || !is_still_idle() || dialer.address(dialer.me()).is_none() {
                continue;
            }
            let speeds = self.probe(folder.clone(), &dialer, executors.clone()).await;
            if is_still_idle() {
                tracing::debug!(?speeds, "measured this worker's speeds");
                *self.speeds.lock() = speeds;
                probed_after = Some(activity);
                sleep(MIN_PROBE_INTERVAL).await;
            }
        }
    }

    /// A speed that cannot be measured now keeps its last value.
    async fn probe(&self, folder: PathBuf, dialer: &Dialer, executors: Arc<Executors>) -> Speeds {
        let mut speeds = self.speeds();
        let probe_disk = move || {
            let has_room = measure_disk(&folder).is_ok_and(|disk| disk.free_bytes >= MIN_FREE_DISK.0);
            has_room.then(|| measure_disk_speed(&folder.join("probe")).ok()).flatten()
        };
        if let Ok(Some(disk)) = tokio::task::spawn_blocking(probe_disk).await {
            speeds.disk_bytes_per_s = Some(disk.written_bytes_per_s);
            speeds.disk_reads_per_s = Some(disk.reads_per_s);
        }
        if let Some(peer) = dialer.next_peer_on_another_host().filter(|_| self.network_rate.is_none()) {
            let probe_link = move || executors.shuffle().probe_link(peer, LINK_PROBE_TIME).ok();
            let measured = tokio::task::spawn_blocking(probe_link).await.ok().flatten();
            speeds.link_bytes_per_s = measured.or(speeds.link_bytes_per_s);
        }
        speeds
    }
}
