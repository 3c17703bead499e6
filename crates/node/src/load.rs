//! Measuring this worker's load, and probing a resource that the leader has found slow.
//!
//! A resource's rate is the work that it did divided by the time for which it was busy. Unlike a latency,
//! that does not depend on how much work was queued, so the rates of different workers can be compared.
//! A slow worker gets no tasks and so has no load. Probes then show when it has recovered.

use std::hint::black_box;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use tidewater_control::{Event, Probe};
use tidewater_executor::{Activity, Executors};
use tidewater_machine::{DirectFile, Pages, process};
use tidewater_model::{Load, Measure, Usage};
use tidewater_net::Dialer;

use crate::hands::{Events, tell};

const WINDOW: Duration = Duration::from_millis(480);
/// It does not divide 100 ms, so it does not stay in step with the period of a cgroup's quota.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(70);
/// Time asleep hides the start of a pause, so samples are this close for a while after each pause.
const FINE_SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const FINE_SAMPLING_TIME: Duration = Duration::from_secs(1);
/// A wake-up that is later than this is a pause, and not the scheduler's usual delay.
const MIN_PAUSE: Duration = Duration::from_millis(25);
/// A resource that was busy for less than this has no rate.
const MIN_BUSY_TIME: Duration = Duration::from_millis(10);
/// About 15 µs of calculation.
const STEPS_IN_SAMPLE: u64 = 4096;

const PROBE_TIME: Duration = Duration::from_millis(500);
const PROBE_BLOCK_BYTES: usize = 256 << 10;
const PROBE_FILE_BLOCKS: u64 = 16;
const MAX_PROBE_BLOCKS: u64 = 128;

/// Starts the thread that gives an [`Event::Load`] for every window.
pub(crate) fn start_monitor(
    slots: u32,
    executors: Arc<Executors>,
    dialer: Dialer,
    events: Events,
) -> io::Result<()> {
    let monitor = Monitor { slots, executors, dialer, fine_until: Instant::now() };
    thread::Builder::new().name("load".into()).spawn(move || monitor.run(&events)).map(drop)
}

struct Monitor {
    slots: u32,
    executors: Arc<Executors>,
    dialer: Dialer,
    fine_until: Instant,
}

impl Monitor {
    fn run(mut self, events: &Events) {
        while !events.is_closed() {
            tell(events, Event::Load(self.measure_window()));
        }
    }

    fn measure_window(&mut self) -> Load {
        let sent_before = self.dialer.sent_bytes();
        let received_before = self.dialer.received_bytes();
        let (window, paused) = self.sample_window();
        let activity = self.executors.take_activity();
        let link = self.executors.shuffle().link_meter().take_window();
        let speed = processor_speed();
        let received = per_second(self.dialer.received_bytes() - received_before, window);
        let congested_rate = (link.congested >= window / 2).then_some(received);
        Load {
            pauses: Usage {
                busy_percent: percent(paused, window),
                rate: Some(awake_rate(speed, paused, window)),
                throughput: 0,
            },
            processor: self.processor_usage(&activity, speed, window),
            disk: usage(activity.disk.bytes, activity.disk.busy.min(window), window),
            inbound: Usage {
                busy_percent: percent(link.congested, window),
                rate: link.rate.max(congested_rate),
                throughput: received,
            },
            sent_bytes_per_second: per_second(self.dialer.sent_bytes() - sent_before, window),
            awaited_peer: link.longest_wait.filter(|&(_, wait)| wait >= window / 2).map(|(peer, _)| peer),
        }
    }

    /// Returns the length of the window, and how much of it this process was paused for.
    fn sample_window(&mut self) -> (Duration, Duration) {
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
            // A pause is neither the link's fault nor a peer's, so only the interval is attributed.
            self.executors.shuffle().link_meter().sample(interval, now);
            sampled = now;
        }
        (sampled - began, less_queueing(paused, queued_before))
    }

    /// The worker's own threads count as work, so a task that they keep from a core is not slow.
    fn processor_usage(&self, activity: &Activity, speed: f64, window: Duration) -> Usage {
        let capacity = window * self.slots;
        let busy = activity.runnable_time.max(activity.cpu_time).min(capacity);
        let steps = (activity.cpu_time.as_secs_f64() * speed) as u64;
        Usage {
            busy_percent: percent(busy, capacity),
            rate: (busy >= window / 4).then(|| per_second(steps, busy)),
            throughput: per_second(steps, window),
        }
    }
}

fn usage(work: u64, busy: Duration, window: Duration) -> Usage {
    Usage {
        busy_percent: percent(busy, window),
        rate: (busy >= MIN_BUSY_TIME).then(|| per_second(work, busy)),
        throughput: per_second(work, window),
    }
}

/// Waiting for a core is not a pause. On an overloaded machine it strikes one worker or another at random.
fn less_queueing(paused: Duration, queued_before: Duration) -> Duration {
    paused.saturating_sub(process::run_queue_time().saturating_sub(queued_before))
}

fn awake_rate(speed: f64, paused: Duration, window: Duration) -> u64 {
    (speed * (1.0 - paused.div_duration_f64(window))) as u64
}

fn percent(part: Duration, whole: Duration) -> u8 {
    (100.0 * part.div_duration_f64(whole)).min(100.0) as u8
}

fn per_second(work: u64, time: Duration) -> u64 {
    (work as f64 / time.as_secs_f64()) as u64
}

/// Steps a second while the thread has a core. The best of a few tries leaves interruptions out.
fn processor_speed() -> f64 {
    let time_sample = |_| {
        let began = Instant::now();
        calculate_sample();
        began.elapsed()
    };
    let best = (0..3).map(time_sample).min().unwrap_or_default();
    STEPS_IN_SAMPLE as f64 / best.max(Duration::from_micros(1)).as_secs_f64()
}

/// Each step needs the one before, so the time depends on the clock and little on other hardware threads.
fn calculate_sample() {
    black_box(
        (0..STEPS_IN_SAMPLE)
            .fold(black_box(1), |state: u64, _| state.wrapping_mul(state | 3).rotate_left(23)),
    );
}

/// Runs one probe at a time, and gives an [`Event::Probed`] for each.
pub(crate) struct Prober(Sender<Probe>);

impl Prober {
    /// `file` is created for each probe of the disk, and removed again.
    pub fn start(file: PathBuf, executors: Arc<Executors>, events: Events) -> io::Result<Self> {
        let (probes, waiting) = mpsc::channel();
        thread::Builder::new().name("probe".into()).spawn(move || {
            for probe in waiting {
                let rate = run_probe(probe, &file, &executors);
                let rate = rate.inspect_err(|error| tracing::debug!(%error, "a probe failed")).unwrap_or(0);
                tell(&events, Event::Probed { rate });
            }
        })?;
        Ok(Self(probes))
    }

    pub fn probe(&self, probe: Probe) {
        self.0.send(probe).expect("the thread outlives its queue");
    }
}

fn run_probe(Probe { measure, peer }: Probe, file: &Path, executors: &Executors) -> io::Result<u64> {
    match measure {
        Measure::Pauses => Ok(probe_pauses()),
        // Tasks have a low priority, and a thread cannot raise its own again, so this takes a new thread.
        Measure::Processor => {
            let probing = thread::Builder::new().spawn(|| {
                process::yield_to_control();
                probe_processor()
            })?;
            Ok(probing.join().unwrap_or(0))
        }
        Measure::Disk => probe_disk(file),
        Measure::Link => executors.shuffle().probe_link(peer, PROBE_TIME).map_err(io::Error::other),
    }
}

/// It keeps a core busy, because a quota pauses only a machine or a process that does.
fn probe_pauses() -> u64 {
    let began = Instant::now();
    let mut sampled = began;
    let mut paused = Duration::ZERO;
    let queued_before = process::run_queue_time();
    while sampled < began + PROBE_TIME {
        calculate_sample();
        let gap = sampled.elapsed();
        if gap >= MIN_PAUSE {
            paused += gap;
        }
        sampled += gap;
    }
    awake_rate(processor_speed(), less_queueing(paused, queued_before), sampled - began)
}

fn probe_processor() -> u64 {
    let began = Instant::now();
    let mut steps = 0;
    while began.elapsed() < PROBE_TIME {
        calculate_sample();
        steps += STEPS_IN_SAMPLE;
    }
    per_second(steps, began.elapsed())
}

fn probe_disk(path: &Path) -> io::Result<u64> {
    let file = DirectFile::create(path)?;
    std::fs::remove_file(path)?;
    let mut buffer = Pages::new(PROBE_BLOCK_BYTES);
    let block_bytes = PROBE_BLOCK_BYTES as u64;
    let began = Instant::now();
    let mut blocks = 0;
    while blocks < MAX_PROBE_BLOCKS && began.elapsed() < PROBE_TIME {
        let offset = blocks % PROBE_FILE_BLOCKS * block_bytes;
        file.write(offset, &buffer[..PROBE_BLOCK_BYTES])?;
        file.read(offset..offset + block_bytes, &mut buffer)?;
        blocks += 1;
    }
    Ok(per_second(2 * blocks * block_bytes, began.elapsed()))
}
