//! The worker process, which connects the control plane to a clock, a network, a disk and threads.
//!
//! The control plane makes every decision. This crate carries the decisions out, on these threads:
//!
//! | Thread       | Work                                                      | May block on     |
//! |--------------|-----------------------------------------------------------|------------------|
//! | main         | the control plane, peers, clients and health checks       | nothing          |
//! | `log`        | writing the Raft log                                      | the disk         |
//! | `cleanup`    | deleting runs and replicas, measuring free disk space     | the disk         |
//! | `data`       | serving runs and replicas, with a pool for disk calls     | nothing          |
//! | `slot`       | supervising one executor, and answering its calls         | disk and network |
//! | `evict`      | writing runs to disk before their memory is needed        | the disk         |
//! | `load`       | measuring how busy and how fast each resource is          | nothing          |
//! | `probe`      | saturating a resource while the leader probes it          | disk and network |
//! | `crash-note` | recording the running tasks for the next process          | the disk         |
//! | `spill-store`| deleting objects, and checking a store that has failed    | the store        |
//! | `stderr`     | writing log lines                                         | their reader     |
//!
//! The main thread, also called the *control thread*, never blocks. So a worker that is busy, or whose disk is
//! slow, still sends its heartbeats on time.
//!
//! The design is crash-only (Candea and Fox, 2003). On SIGTERM the control plane hands over its work, but the
//! worker saves nothing, because all important state is durable before it is acknowledged. There is therefore one
//! way to start, whether or not the last process crashed.

mod coalescing;
mod config;
mod crash_note;
mod driver;
mod export;
mod health;
mod load;
mod outbox;
mod server;
mod spill_store;
mod stderr;
mod threads;

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use tidewater_control::{ControlEvent, ControlPlane};
use tidewater_data_folder::{DataFolder, DataFolderError, open_log, quarantine_log};
use tidewater_executor::{ExecutorPool, ExecutorPoolConfig};
use tidewater_memory::{ConnectionLimits, DiskReserve, WorkerBudget};
use tidewater_rpc::{Dialer, MAX_STANDARD_SESSION_BYTES, PeerIdentity, RpcListener};
use tidewater_storage::{ReplicaEvent, ReplicaStore, ReplicaStoreConfig};
use tidewater_sys::process;
use tidewater_types::{IoLimits, Member};
use tokio::runtime::{self, Handle, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{mpsc, oneshot};

pub use crate::config::{WorkerConfig, WorkerError};
use crate::crash_note::CrashNoteWriter;
pub use crate::crash_note::{CRASH_MESSAGE, was_killed_for_memory};
use crate::driver::{Driver, ExitReason};
use crate::server::Server;
use crate::spill_store::StoreAccess;
pub use crate::stderr::QueuedStderr;
use crate::threads::{EventSender, WorkerThreads, send_event};

/// A removed worker passes a member's address to its next process in this, because all of its `--peers` may have left.
const REJOIN_SEED_VARIABLE: &str = "TIDEWATER_REJOIN_SEED";
/// One data thread can transfer about as much as this many tasks write and read.
const SLOTS_PER_DATA_THREAD: u32 = 4;
/// The worker's own heap is small, since tasks have theirs in other processes.
const RETAINED_HEAP_BYTES: usize = 1 << 20;
const DISK_THREADS_PER_SLOT: usize = 8;
/// The control thread's pool only looks up host names.
const DNS_THREADS: usize = 4;
/// One step of the driver can take long, so the runtime polls every ready connection between two steps.
const EVENT_INTERVAL: u32 = 4096;
/// A worker that was just killed may hold its folder and its port for a moment, so a new one waits this long for
/// them.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time that the control plane's last messages get to be sent before the process exits.
const SHUTDOWN_FLUSH_DELAY: Duration = Duration::from_millis(20);
/// How long a worker waits at its exit to remove files that the next start would remove anyway.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(400);

/// Whether this process has been asked to stop, at any point of its life.
static WAS_SIGNALLED: AtomicBool = AtomicBool::new(false);

/// Runs a worker until a signal stops it or it is drained. Call it before any thread is started, and exit the
/// process when it returns.
///
/// If the cluster has removed this worker's id, the worker executes the program again, and joins under a new id.
pub fn run(config: WorkerConfig) -> Result<(), WorkerError> {
    WorkerBudget::check_cap(config.memory)?;
    // Once the file has been replaced, as before an upgrade, the kernel no longer gives its path.
    let program = std::env::current_exe()?;
    tidewater_sys::set_private_umask();
    process::limit_fault_around();
    let memory = WorkerBudget::new(config.memory, config.cores);
    process::configure_allocator(memory.slots.div_ceil(SLOTS_PER_DATA_THREAD), RETAINED_HEAP_BYTES);
    process::raise_open_file_limit();

    let folder = retry_while_in_use(|| Ok(DataFolder::lock(&config.data)?))?;
    if config.is_elastic {
        folder.claim_for_elastic_worker()?;
    }
    let bind_error = |source| WorkerError::Listen { address: config.listen, source };
    let listener = retry_while_in_use(|| RpcListener::bind(config.listen).map_err(bind_error))?;
    let me = config.member(listener.address()?)?;
    let tls = config.is_encrypted();
    tracing::info!(address = me.address, tls, failure_domain = me.failure_domain, memory = %me.memory, slots = memory.slots, "starting");
    tidewater_sys::check_io_uring();

    let memory = memory.reserve_for_tls(tls).reserve_for_relocations(process::relocated_bytes());
    let (spill_store, memory) = spill_store::connect(&config, memory)?;

    let data = data_runtime(memory.slots)?;
    let control = build_with_blocking_thread(
        runtime::Builder::new_current_thread()
            .event_interval(EVENT_INTERVAL)
            .on_thread_park(coalescing::delay_next_poll)
            .max_blocking_threads(DNS_THREADS),
    )?;
    process::raise_thread_priority();
    let exit_reason =
        control.block_on(serve(&config, me, memory, spill_store, &folder, listener, data.handle()));
    // The runtimes are not shut down, because a thread may be blocked on a hung disk or may still be using them.
    std::mem::forget((data, control));
    let outcome = exit_reason.and_then(|exit_reason| shut_down(exit_reason, &config, folder, &program));
    QueuedStderr.flush()?;
    outcome
}

fn retry_while_in_use<T>(take: impl Fn() -> Result<T, WorkerError>) -> Result<T, WorkerError> {
    let is_held = |error: &WorkerError| match error {
        WorkerError::Listen { source, .. } => source.kind() == io::ErrorKind::AddrInUse,
        other => matches!(other, WorkerError::Folder(DataFolderError::InUse(_))),
    };
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match take() {
            Err(error) if is_held(&error) && Instant::now() < deadline => {
                std::thread::sleep(RELEASE_TIMEOUT / 300)
            }
            outcome => return outcome,
        }
    }
}

fn data_runtime(slots: u32) -> io::Result<Runtime> {
    build_with_blocking_thread(
        runtime::Builder::new_multi_thread()
            .thread_name("data")
            .on_thread_start(crash_note::tag_data_thread)
            .worker_threads(slots.div_ceil(SLOTS_PER_DATA_THREAD) as usize)
            .max_blocking_threads(slots as usize * DISK_THREADS_PER_SLOT),
    )
}

/// Tokio panics if its blocking pool is empty and cannot start a thread, as at the limit on processes. If the pool has
/// a thread, the work waits for it. So one is started now, and idle ones never exit.
fn build_with_blocking_thread(builder: &mut runtime::Builder) -> io::Result<Runtime> {
    let runtime = builder.thread_keep_alive(Duration::MAX).enable_all().build()?;
    runtime.spawn_blocking(|| {});
    Ok(runtime)
}

async fn serve(
    config: &WorkerConfig,
    me: Member,
    memory: WorkerBudget,
    spill_store: Option<spill_store::Connected>,
    folder: &DataFolder,
    listener: RpcListener,
    data: &Handle,
) -> Result<ExitReason, WorkerError> {
    let (spill_store, late_refusal) = spill_store.map(|it| (it.store, it.late_refusal)).unzip();
    let max_sessions = memory.tls_buffers.as_usize() / MAX_STANDARD_SESSION_BYTES;
    let credentials = config.credentials.clone().map(|it| it.with_max_standard_sessions(max_sessions));
    let dialer = Dialer::with_credentials(PeerIdentity::UNKNOWN, config.network_rate, credentials);
    dialer.raise_pool_limit(ConnectionLimits::for_cap(me.memory).peer_data);
    let (events, received_events) = mpsc::unbounded_channel();
    let unusable = |source| folder.unusable(source);

    // The store and the executor pool start first. They delete what a crash left, and on a full disk the log needs
    // that space.
    let store = open_store(folder, memory, DiskReserve::for_cap(config.memory), &dialer, data, &events)
        .map_err(unusable)?;
    let runs = folder.runs();
    let runtime = data.clone();
    // Other workers may have their data folders on this machine too.
    let allowed = spill_store::deny(config, config.allowed_paths.clone())?;
    allowed.resolve_in_background();
    let executors = ExecutorPoolConfig {
        folder: runs,
        run_stamp: threads::run_stamp(config.source_hash),
        memory,
        store: store.clone(),
        spill_store: spill_store.clone(),
        allowed,
        dialer: dialer.clone(),
        runtime,
    };
    let executors = ExecutorPool::new(executors).map_err(unusable)?;
    let disk_size = tidewater_sys::disk_space(&folder.runs()).map_err(unusable)?.size_bytes;
    let disk_reserve =
        DiskReserve::for_cap(config.memory).left_by_queries(tidewater_types::ByteCount(disk_size));
    tidewater_sys::reserve_disk(disk_reserve.0);
    let mut kept_runs = executors.reopen_runs().map_err(unusable)?;
    // An elastic worker has no catalog to tell it whether their jobs are still open.
    if config.is_elastic
        || tidewater_sys::disk_space(&folder.runs()).map_err(unusable)?.free_bytes < disk_reserve.0
    {
        kept_runs.drain(..).for_each(|run| executors.drop_job(run.job));
    }
    let mut raft_config =
        tidewater_consensus::ConsensusConfig::new(me.clone(), config.peers.clone(), rand::random());
    raft_config.peers.extend(std::env::var(REJOIN_SEED_VARIABLE));
    raft_config.trust_disk = config.trust_disk;
    raft_config.replaces_lost_disk = config.replaces_lost_disk;
    raft_config.former_cluster = config.cluster_id;
    let opened =
        (!config.is_elastic).then(|| open_log(&folder.layout, &config.runtime_dir, &mut raft_config));
    let (log, saved) = opened.transpose().map_err(unusable)?.unzip();
    if saved.is_some() && config.has_only_itself_as_peer(&me.address).await {
        raft_config.peers.iter_mut().take(config.peers.len()).for_each(|peer| peer.clone_from(&me.address));
    }
    let (crash_notes, previous_note) = CrashNoteWriter::start(&config.data)?;
    previous_note.into_iter().for_each(|found| send_event(&events, found));

    let rate_limit =
        IoLimits { link_bytes_per_s: config.network_rate.map(|rate| rate.0), ..IoLimits::default() };
    let io_limits = rate_limit.or(config.io_limits);
    let blocking = WorkerThreads::start(
        memory.slots,
        // The leader knows only the cap and the cores.
        tidewater_control::ExtraSlots::of(&WorkerBudget::new(me.memory, me.cores)).count,
        executors.clone(),
        store.clone(),
        log,
        data.clone(),
        events.clone(),
        io_limits,
        spill_store.map(|store| StoreAccess::new(config, store, dialer.clone())),
    )?;
    let probe_file = folder.runs().join("probe");
    let prober =
        load::start_monitor(memory.slots, executors.clone(), dialer.clone(), probe_file, events.clone())?;
    let (server, inbound) =
        Server::new(&me, executors, store.clone(), blocking.export_service(memory.slots), data.clone());
    if let Some(address) = config.health {
        let bind_error = |source| WorkerError::Listen { address, source };
        let listener = retry_while_in_use(|| std::net::TcpListener::bind(address).map_err(bind_error))?;
        health::serve(listener, server.inbound())?;
    }
    let control = match saved {
        Some(saved) => ControlPlane::new(raft_config, saved, Duration::ZERO),
        None => ControlPlane::elastic(raft_config, Duration::ZERO),
    };
    let mut control = control.with_source_hash(config.source_hash);
    // These bypass the queue of events, in which each would take several hundred bytes.
    for held in store.inventory() {
        control
            .handle(Duration::ZERO, ControlEvent::FileStored { file: held.meta.id, owner: held.meta.owner });
    }
    for run in kept_runs {
        let accepted = tidewater_control::protocol::CatalogVersion(run.submission);
        control.handle(Duration::ZERO, ControlEvent::RunFound { job: run.job, accepted, output: run.output });
    }
    process::release_free_memory();
    let scrubbed = store.clone();
    let scrub_position = folder.scrub_position();
    data.spawn(async move { scrubbed.scrub(Some(scrub_position)).await });
    let driver = Driver::new(control, dialer.clone(), store, blocking, prober, crash_notes, events.clone());
    driver.introduce_as(me.id);

    if memory.must_unmap_code {
        // Plans, frames and connections need the memory that code which never runs would take.
        process::halve_fault_around();
        // Starting up runs several MiB of code that a worker never needs again.
        process::release_program_text();
    }
    let limiter_for = move |service, peer| Some(server.limiter_for(service, peer));
    let listening = tokio::spawn(
        listener.serve_within_limits(dialer, limiter_for, move |incoming| server.admit(incoming)),
    );
    let running = async {
        let exit_reason = driver.run(received_events, server, inbound).await;
        tokio::time::sleep(SHUTDOWN_FLUSH_DELAY).await;
        exit_reason
    };
    tokio::select! {
        exit_reason = running => Ok(exit_reason),
        Ok(Err(error)) = listening => Err(error.into()),
        Some(refusal) = async { late_refusal??.await.ok() } => Err(refusal.into()),
        received = handle_signals(&events, config.grace) => Ok(received.map(|()| ExitReason::Stopped)?),
    }
}

/// SIGTERM and SIGINT. Once they have been watched, they no longer end the process by themselves.
struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    fn new() -> io::Result<Self> {
        Ok(Self { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? })
    }

    async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
        WAS_SIGNALLED.store(true, Ordering::Relaxed);
    }
}

/// The first SIGTERM or SIGINT asks the control plane to stop gracefully. This future completes at the second.
async fn handle_signals(events: &EventSender, grace: Duration) -> io::Result<()> {
    let mut signals = StopSignals::new()?;
    signals.next().await;
    tracing::info!(
        ?grace,
        "stopping gracefully: this worker takes no new tasks, and exits once no job needs it"
    );
    send_event(events, ControlEvent::Stop { grace });
    signals.next().await;
    Ok(())
}

/// Opens the store, and reports every later change to the control plane.
fn open_store(
    folder: &DataFolder,
    memory: WorkerBudget,
    disk_reserve: DiskReserve,
    dialer: &Dialer,
    data: &Handle,
    events: &EventSender,
) -> io::Result<Arc<ReplicaStore>> {
    let events = events.clone();
    let on_change = move |change| match change {
        ReplicaEvent::Stored(tag) => {
            send_event(&events, ControlEvent::FileStored { file: tag.id, owner: tag.owner })
        }
        ReplicaEvent::Damaged(file) => send_event(&events, ControlEvent::FileDamaged(file)),
        ReplicaEvent::Deleted(file) => send_event(&events, ControlEvent::FileDeleted(file)),
    };
    ReplicaStore::new(ReplicaStoreConfig {
        folder: folder.files(),
        memory: memory.store,
        disk_reserve,
        dialer: dialer.clone(),
        runtime: data.clone(),
        on_change: Box::new(on_change),
    })
}

fn shut_down(
    exit_reason: ExitReason,
    config: &WorkerConfig,
    folder: DataFolder,
    program: &Path,
) -> Result<(), WorkerError> {
    // The folder stays locked until the process ends.
    let folder: &DataFolder = Box::leak(Box::new(folder));
    match exit_reason {
        ExitReason::Stopped => {
            tracing::info!("stopping");
            discard_runs(config, DISCARD_TIMEOUT, folder);
            Ok(())
        }
        ExitReason::Drained => {
            tracing::info!("this worker has been drained, and has left the cluster");
            clean_up(config, Duration::MAX, move || {
                folder.forget_identity()?;
                Ok(folder.mark_departure()?)
            })?;
            let timeout = if WAS_SIGNALLED.load(Ordering::Relaxed) { DISCARD_TIMEOUT } else { Duration::MAX };
            discard_runs(config, timeout, folder);
            Ok(())
        }
        ExitReason::Unsupported(version) => {
            let _ = clean_up(config, DISCARD_TIMEOUT, || Ok(()));
            Err(WorkerError::Unsupported(version))
        }
        ExitReason::JoinRefused(reason) => {
            let _ = clean_up(config, DISCARD_TIMEOUT, || Ok(()));
            Err(WorkerError::JoinRefused(reason))
        }
        ExitReason::Removed(informant) => {
            tracing::warn!("this worker was removed in its absence, and will join again as a new one");
            clean_up(config, Duration::MAX, move || Ok(folder.forget_identity()?))?;
            start_again(program, informant)
        }
        ExitReason::Diverged => {
            tracing::error!(
                "this data folder is a copy from when the cluster had one worker, and the cluster has others now. \
                 What this worker has saved since it started is not in that cluster, and is being quarantined"
            );
            clean_up(config, Duration::MAX, move || {
                quarantine_log(&folder.layout).map_err(|source| folder.unusable(source))?;
                Ok(folder.forget_identity()?)
            })?;
            start_again(program, None)
        }
    }
}

fn discard_runs(config: &WorkerConfig, timeout: Duration, folder: &'static DataFolder) {
    let discard = move || {
        folder.discard_runs();
        Ok(())
    };
    if clean_up(config, timeout, discard).is_err() {
        tracing::warn!("the runs are left on the disk, and the next start will remove them");
    }
}

/// Removes the crash note, and does other `work` in the data folder. The disk may hang, so another thread does that,
/// and this one waits only until the timeout, or for [`DISCARD_TIMEOUT`] after a signal.
fn clean_up(
    config: &WorkerConfig,
    timeout: Duration,
    work: impl FnOnce() -> Result<(), WorkerError> + Send + 'static,
) -> Result<(), WorkerError> {
    let data = config.data.clone();
    let (done, outcome) = oneshot::channel();
    // The control runtime would go on serving connections while it waited.
    let waiting = runtime::Builder::new_current_thread().enable_all().build()?;
    waiting.block_on(async {
        let mut signals = StopSignals::new()?;
        std::thread::Builder::new().name("cleanup".into()).spawn(move || {
            crash_note::discard(&data);
            let _ = done.send(work());
        })?;
        let stopped = async {
            signals.next().await;
            tokio::time::sleep(DISCARD_TIMEOUT).await;
        };
        tokio::select! {
            biased;
            () = stopped => Err(io::Error::other("it was stopped while it waited for its disk").into()),
            Ok(outcome) = outcome => outcome,
            () = tokio::time::sleep(timeout) => Err(io::Error::from(io::ErrorKind::TimedOut).into()),
        }
    })
}

/// Replaces this process with a new one that has the same arguments, unless it has been asked to stop.
fn start_again(program: &Path, seed: Option<String>) -> Result<(), WorkerError> {
    if WAS_SIGNALLED.load(Ordering::Relaxed) {
        return Ok(());
    }
    QueuedStderr.flush()?;
    Err(Command::new(program)
        .args(std::env::args_os().skip(1))
        .envs(seed.map(|address| (REJOIN_SEED_VARIABLE, address)))
        .exec()
        .into())
}
