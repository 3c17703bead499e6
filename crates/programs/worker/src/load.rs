//! Measures this worker's load, and probes a resource when the leader asks for that.
//!
//! A resource's rate is the work that it did divided by the time for which it was busy, so workers with different
//! amounts of work can be compared. A probe only adds load. The usual measurements then show what the resource can
//! do.

use std::hint::black_box;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidewater_control::ControlEvent;
use tidewater_executor::{ExecutorPool, ResourceUsage};
use tidewater_rpc::Dialer;
use tidewater_sys::{CancellationToken, DirectFile, PageBuffer, process};
use tidewater_types::{LoadMetric, ResourceProbe, Utilization, WorkerLoad};

use crate::threads::{EventSender, send_event};

const WINDOW: Duration = Duration::from_millis(480);
/// This interval does not divide 100 ms, so the samples do not synchronize with the period of a cgroup's CPU quota.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(70);
/// A pause that starts during a sleep is partly hidden by it, so sampling is this frequent for a while after each
/// pause.
const FINE_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const FINE_SAMPLING_TIME: Duration = Duration::from_secs(1);
/// A wake-up that is later than this is a pause, and not the scheduler's usual delay.
const MIN_PAUSE: Duration = Duration::from_millis(25);
/// A resource that was busy for less than this has no rate.
const MIN_BUSY_TIME: Duration = Duration::from_millis(10);
/// About 15 µs of calculation.
const STEPS_IN_SAMPLE: u64 = 4096;

const PROBE_BLOCK_BYTES: usize = 256 << 10;
const PROBE_FILE_BLOCKS: u64 = 16;

/// Starts the thread that gives an [`ControlEvent::Load`] for every window, and an [`ControlEvent::ProbeEnded`] for every probe
/// that it is sent. `probe_file` is created for each probe of the disk, and removed again.
pub(crate) fn start_monitor(
    slots: u32,
    executors: Arc<ExecutorPool>,
    dialer: Dialer,
    probe_file: PathBuf,
    events: EventSender,
) -> io::Result<Sender<ResourceProbe>> {
    let (sender, probes) = mpsc::channel();
    let monitor = Monitor {
        slots,
        executors,
        dialer,
        probe_file,
        disk_probe: None,
        fine_until: Instant::now(),
        sent_bytes: 0,
        received_bytes: 0,
    };
    thread::Builder::new().name("load".into()).spawn(move || monitor.run(&probes, &events))?;
    Ok(sender)
}

struct Monitor {
    slots: u32,
    executors: Arc<ExecutorPool>,
    dialer: Dialer,
    probe_file: PathBuf,
    /// The thread of the latest probe of the disk.
    disk_probe: Option<JoinHandle<()>>,
    fine_until: Instant,
    /// The totals at the end of the last window.
    sent_bytes: u64,
    received_bytes: u64,
}

impl Monitor {
    fn run(mut self, probes: &Receiver<ResourceProbe>, events: &EventSender) {
        while !events.is_closed() {
            let mut probe = None;
            let load = self.measure_window(|| {
                probe = probes.try_recv().ok();
                probe.is_some()
            });
            match probe {
                Some(probe) => self.probe(&probe, events),
                None => send_event(events, ControlEvent::Load(load)),
            }
        }
    }

    /// The threads are not joined, since they may be waiting in a long queue, or for a disk that hangs. One that is left still
    /// loads its resource, so it stands in for a new one.
    fn probe(&mut self, probe: &ResourceProbe, events: &EventSender) {
        let is_over = CancellationToken::default();
        let slots =
            if matches!(probe.metric, LoadMetric::Pauses | LoadMetric::Processor) { self.slots } else { 1 };
        let (executors, file) = (self.executors.clone(), self.probe_file.clone());
        let (own_probe, ends) = (probe.clone(), is_over.clone());
        let add_load = move || match own_probe.metric {
            // A quota pauses only a process that keeps its cores busy.
            LoadMetric::Pauses | LoadMetric::Processor => load_processor(&ends),
            LoadMetric::Disk => {
                if let Err(error) = load_disk(&file, own_probe.max_rate, &ends) {
                    tracing::debug!(%error, "a probe of the disk failed");
                }
            }
            LoadMetric::Inbound | LoadMetric::Outbound => {
                executors.shuffle().saturate_link(&own_probe, WINDOW)
            }
        };
        let is_of_disk = probe.metric == LoadMetric::Disk;
        let spawn = |_| thread::Builder::new().name("probe".into()).spawn(add_load.clone()).ok();
        let left = self.disk_probe.take_if(|it| is_of_disk && !it.is_finished());
        let is_new = left.is_none();
        let mut threads = left.map_or_else(|| (0..slots).filter_map(spawn).collect(), |left| vec![left]);
        let load = self.measure_window(|| is_new && threads.iter().all(JoinHandle::is_finished));
        is_over.cancel();
        if is_of_disk {
            self.disk_probe = threads.pop();
        }
        send_event(events, ControlEvent::ProbeEnded { rate: probe.metric.usage_in(&load).throughput });
    }

    /// The window ends early if `is_cut_short` says so.
    fn measure_window(&mut self, is_cut_short: impl FnMut() -> bool) -> WorkerLoad {
        let (window, paused) = self.sample_window(is_cut_short);
        let sent_before = std::mem::replace(&mut self.sent_bytes, self.dialer.sent_bytes());
        let received_before = std::mem::replace(&mut self.received_bytes, self.dialer.received_bytes());
        let activity = self.executors.take_usage();
        let link = self.executors.shuffle().link_meter().take_window();
        let speed = processor_speed();
        let received = per_second(self.received_bytes - received_before, window);
        let congested_rate = (link.congested >= window / 2).then_some(received);
        let awake_rate = (speed * (1.0 - paused.div_duration_f64(window))) as u64;
        WorkerLoad {
            pauses: Utilization {
                busy_percent: percent(paused, window),
                rate: Some(awake_rate),
                throughput: awake_rate,
            },
            processor: self.processor_usage(&activity, speed, window),
            disk: usage(activity.disk.bytes, activity.disk.busy.min(window), window),
            inbound: Utilization {
                busy_percent: percent(link.congested, window),
                rate: link.rate.max(congested_rate),
                throughput: received,
            },
            sent_bytes_per_second: per_second(self.sent_bytes - sent_before, window),
            awaited_peer: link.longest_wait.filter(|&(_, wait)| wait >= window / 2).map(|(peer, _)| peer),
        }
    }

    /// Returns the length of the window, and how much of it this process was paused for.
    fn sample_window(&mut self, mut is_cut_short: impl FnMut() -> bool) -> (Duration, Duration) {
        let began = Instant::now();
        let mut sampled = began;
        let mut paused = Duration::ZERO;
        let queued_before = process::run_queue_time();
        while sampled < began + WINDOW {
            let interval = if sampled < self.fine_until { FINE_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL };
            thread::sleep(interval);
            let now = Instant::now();
            let lateness = (now - sampled).saturating_sub(interval);
            if lateness >= MIN_PAUSE {
                paused += lateness;
                self.fine_until = now + FINE_SAMPLING_TIME;
            }
            // A pause is the fault of neither the link nor a peer, so only the planned interval is attributed to
            // them.
            self.executors.shuffle().link_meter().sample(interval, now);
            sampled = now;
            if is_cut_short() {
                break;
            }
        }
        // Waiting for a core does not count as a pause, because on an overloaded machine it affects workers at
        // random.
        let queued = process::run_queue_time().saturating_sub(queued_before);
        (sampled - began, paused.saturating_sub(queued))
    }

    /// The worker's own threads count as work, so a task that they keep from a core is not slow.
    fn processor_usage(&self, activity: &ResourceUsage, speed: f64, window: Duration) -> Utilization {
        let capacity = window * self.slots;
        let busy = activity.runnable_time.max(activity.cpu_time).min(capacity);
        let steps = (activity.cpu_time.as_secs_f64() * speed) as u64;
        Utilization {
            busy_percent: percent(busy, capacity),
            rate: (busy >= window / 4).then(|| per_second(steps, busy)),
            throughput: per_second(steps, capacity),
        }
    }
}

fn usage(work: u64, busy: Duration, window: Duration) -> Utilization {
    Utilization {
        busy_percent: percent(busy, window),
        rate: (busy >= MIN_BUSY_TIME).then(|| per_second(work, busy)),
        throughput: per_second(work, window),
    }
}

fn percent(part: Duration, whole: Duration) -> u8 {
    (100.0 * part.div_duration_f64(whole)).min(100.0) as u8
}

fn per_second(work: u64, time: Duration) -> u64 {
    (work as f64 / time.as_secs_f64()) as u64
}

/// Returns the steps per second while the thread has a core. Taking the best of a few samples excludes
/// interruptions.
fn processor_speed() -> f64 {
    let time_sample = |_| {
        let began = Instant::now();
        calculate_sample();
        began.elapsed()
    };
    let best = (0..3).map(time_sample).min().unwrap_or_default();
    STEPS_IN_SAMPLE as f64 / best.max(Duration::from_micros(1)).as_secs_f64()
}

/// Each step depends on the previous one, so the time reflects the clock speed, and hardly the load on sibling
/// threads.
fn calculate_sample() {
    black_box(
        (0..STEPS_IN_SAMPLE)
            .fold(black_box(1), |state: u64, _| state.wrapping_mul(state | 3).rotate_left(23)),
    );
}

/// Keeps one core busy, at the same low priority as a task.
fn load_processor(is_over: &CancellationToken) {
    process::lower_thread_priority();
    while !is_over.is_cancelled() {
        calculate_sample();
    }
}

fn load_disk(path: &Path, max_rate: u64, is_over: &CancellationToken) -> io::Result<()> {
    let file = DirectFile::create(path)?;
    std::fs::remove_file(path)?;
    let mut buffer = PageBuffer::new(PROBE_BLOCK_BYTES);
    let block_bytes = PROBE_BLOCK_BYTES as u64;
    let blocks = (max_rate as f64 * WINDOW.as_secs_f64()) as u64 / (2 * block_bytes);
    for block in (0..=blocks).take_while(|_| !is_over.is_cancelled()) {
        let offset = block % PROBE_FILE_BLOCKS * block_bytes;
        file.write(offset, &buffer[..PROBE_BLOCK_BYTES])?;
        file.read(offset..offset + block_bytes, &mut buffer)?;
    }
    Ok(())
}
