//! A worker's access to the spill store, and the checks of it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_memory::SpillStoreBudget;
use tidewater_s3::Patience;
use tidewater_sys::PagePoolReservation;
use tidewater_types::{ClusterId, Failure, FailureKind, JobId};

use crate::blob::UploadBuffers;
use crate::cleanup::{Cleanup, Sweep};
use crate::fault::StoreFault;
use crate::health::{Access, Health, MAX_OUTAGE, Phase, ReadId};
use crate::job::JobFolder;
use crate::location::{READ_TIMEOUT, RequestError, StoreLocation, WRITE_TIMEOUT, within};
use crate::read_ahead::ReadAhead;
use crate::transfers::Transfers;

/// During a job, all workers learn of an outage within this time. Otherwise each would hold up the job in turn.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// While jobs wait, a check that gets no answer is soon repeated, since the store may be back before it times out.
const QUICK_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// Nothing may hold a job's folder between two of its attempts, so it counts for this much longer.
const JOB_LINGER: Duration = Duration::from_secs(5);
const CHECK_CONTENT: &[u8] = b"A worker writes this object to check its access, and deletes it.\n";
const TICK: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct SpillStore {
    pub(crate) root: StoreLocation,
    pub(crate) budget: SpillStoreBudget,
    pub(crate) uploads: Arc<UploadBuffers>,
    pub(crate) read_ahead: Arc<ReadAhead>,
    pub(crate) cleanup: Cleanup,
    jobs: Mutex<BTreeMap<JobId, Weak<JobFolder>>>,
    health: Mutex<Health>,
    transfers: [Transfers; 2],
}

/// What the store's own thread remembers.
struct Maintenance {
    /// The object that all the checks of this process write.
    check_name: String,
    probed: Instant,
    saw_job: Instant,
    /// When a check last wrote, or tried to.
    wrote: Option<Instant>,
}

impl SpillStore {
    /// Has a thread check that the store can be written, read, listed and cleaned, and give `checked` the verdict. A store that
    /// only does not answer, or is full, passes, and is used once it can be.
    pub fn connect(
        root: StoreLocation,
        budget: SpillStoreBudget,
        checked: impl FnOnce(Result<(), Failure>) + Send + 'static,
    ) -> Result<Arc<Self>, Failure> {
        let store = Arc::new(Self {
            root,
            budget,
            uploads: UploadBuffers::new(budget.parts),
            read_ahead: ReadAhead::new(budget.max_read_ahead),
            cleanup: Cleanup::default(),
            jobs: Mutex::default(),
            health: Mutex::new(Health::unwritable("it has not answered yet".into(), Instant::now())),
            transfers: Default::default(),
        });
        let check_name = format!("check-{:016x}", rand::random::<u64>());
        let mut state =
            Maintenance { check_name, probed: Instant::now(), saw_job: Instant::now(), wrote: None };
        let mut checked = Some(checked);
        store.repeat("spill-store", move |store| match checked.take() {
            Some(checked) => checked(store.check_access(&state.check_name)),
            None => store.maintain(&mut state),
        })?;
        // Deleting must go on whatever else fails, since it is what empties a full store.
        store.repeat("spill-cleanup", |store| store.cleanup.run(&store.root))?;
        Ok(store)
    }

    fn check_access(&self, check_name: &str) -> Result<(), Failure> {
        let root = &self.root;
        *self.health.lock() = match check(root, check_name) {
            Ok(()) => Health::default(),
            Err(RequestError::Unavailable(detail) | RequestError::Full(detail)) => {
                tracing::error!(%root, %detail, "the spill store cannot be written, and is not used until it can");
                Health::unwritable(detail, Instant::now())
            }
            Err(error) => {
                // A folder may be a mount that has not arrived yet, so a later start may succeed.
                let is_wrong = matches!(root, StoreLocation::Objects(_));
                let kind = if is_wrong { FailureKind::Invalid } else { FailureKind::Faults };
                return Err(Failure::new(kind, format!("the spill store {root} cannot be written: {error}")));
            }
        };
        Ok(())
    }

    /// Does `work` on a thread of its own, for as long as the store exists.
    fn repeat(
        self: &Arc<Self>,
        name: &str,
        mut work: impl FnMut(&Self) + Send + 'static,
    ) -> Result<(), Failure> {
        let weak = Arc::downgrade(self);
        let run = move || {
            while weak.upgrade().inspect(|store| work(store)).is_some() {
                std::thread::sleep(TICK);
            }
        };
        let thread = std::thread::Builder::new().name(name.into()).spawn(run);
        thread.map(drop).map_err(|error| Failure::internal(format!("no thread for the spill store: {error}")))
    }

    /// Names the source of the memory for reading ahead. Until then, each read is a request.
    pub fn borrow_from(&self, lend: impl Fn(usize) -> Option<PagePoolReservation> + Send + Sync + 'static) {
        self.read_ahead.set_lender(Box::new(lend));
    }

    /// Returns the folder of the job that was accepted at the catalog's version `submission`.
    pub fn open_job(
        self: &Arc<Self>,
        cluster: ClusterId,
        job: JobId,
        submission: u64,
        term: u32,
    ) -> Arc<JobFolder> {
        let mut jobs = self.jobs.lock();
        jobs.retain(|_, folder| folder.strong_count() > 0);
        let known = jobs
            .get(&job)
            .and_then(Weak::upgrade)
            .filter(|it| (it.cluster, it.submission) == (cluster, submission));
        let folder =
            known.unwrap_or_else(|| Arc::new(JobFolder::new(self.clone(), cluster, job, submission)));
        folder.record_term(term);
        jobs.insert(job, Arc::downgrade(&folder));
        folder
    }

    /// Returns the latest folder of this job, while anything holds it.
    pub fn job(&self, job: JobId) -> Option<Arc<JobFolder>> {
        self.jobs.lock().get(&job)?.upgrade()
    }

    /// Deletes, in the background, the folders of the jobs that were accepted before `version` and are not `open` at it.
    pub fn sweep(&self, cluster: ClusterId, version: u64, open: Vec<(JobId, u64)>) {
        self.cleanup.request(Sweep { cluster, version, open });
    }

    /// Whether the store answers, or has not been failing for long.
    pub fn is_usable(&self) -> bool {
        self.health.lock().is_usable(Instant::now())
    }

    /// Whether a file of this size, at this path, should go to the store instead. The disk keeps room for the tasks' own
    /// spills and for results, unless the store is failing.
    pub(crate) fn should_take(&self, path: &Path, bytes: u64) -> bool {
        let disk =
            path.parent().and_then(|folder| tidewater_sys::disk_space(folder).ok()).unwrap_or_default();
        let is_failing = self.health.lock().is_failing();
        let kept = if is_failing { bytes } else { (disk.size_bytes / 4).min(self.budget.max_kept_disk) };
        disk.free_bytes < tidewater_sys::reserved_disk() + kept + bytes && self.is_usable()
    }

    /// Fails while the store takes no such request.
    pub(crate) fn admit(&self, access: Access) -> io::Result<()> {
        self.health.lock().admit(access, Instant::now())
    }

    /// Makes a request for so many bytes, unless the store is failing. Any error but an absent object begins an outage.
    pub(crate) fn request<T>(
        &self,
        access: Access,
        bytes: usize,
        request: impl FnOnce(Patience) -> Result<T, RequestError>,
    ) -> io::Result<T> {
        self.admit(access)?;
        let began = Instant::now();
        let timeout = if access == Access::Read { READ_TIMEOUT } else { WRITE_TIMEOUT };
        let mut transfer = self.transfers[access as usize].begin(timeout, began);
        let outcome = request(&mut |moved_bytes| transfer.may_go_on(moved_bytes, Instant::now()));
        let mut health = self.health.lock();
        match outcome {
            Ok(value) => {
                health.succeeded(access, bytes);
                transfer.succeeded(bytes);
                Ok(value)
            }
            Err(RequestError::Absent(detail)) => {
                health.succeeded(access, bytes);
                Err(StoreFault::error(ErrorKind::NotFound, format!("lacks it: {detail}")))
            }
            Err(error) => {
                let detail = error.to_string();
                health.failed(access, bytes, &detail, began..transfer.stalled_since(), Instant::now());
                Err(StoreFault::error(ErrorKind::ResourceBusy, format!("is failing: {detail}")))
            }
        }
    }

    /// Like [`Self::request`], for a read that its caller repeats while the store is failing.
    pub(crate) fn read(
        &self,
        read: ReadId,
        bytes: usize,
        request: impl FnOnce(Patience) -> Result<usize, RequestError>,
    ) -> io::Result<usize> {
        self.request(Access::Read, bytes, |patience| {
            let began = Instant::now();
            let outcome = request(patience);
            match &outcome {
                Ok(_) | Err(RequestError::Absent(_)) => self.health.lock().read_answered(read),
                Err(error) => self.health.lock().read_failed(read, &error.to_string(), began, Instant::now()),
            }
            outcome
        })
    }

    pub(crate) fn is_writing(&self) -> bool {
        !self.transfers[Access::Write as usize].is_idle()
    }

    /// Records that an object which this worker had `written` then is missing or corrupt.
    pub(crate) fn record_loss(&self, written: Instant) {
        self.health.lock().lost(written, Instant::now());
    }

    fn maintain(&self, Maintenance { check_name, probed, saw_job, wrote }: &mut Maintenance) {
        self.read_ahead.release_if_idle();
        let has_jobs = self.jobs.lock().values().any(|it| it.strong_count() > 0);
        if has_jobs {
            *saw_job = Instant::now();
        }
        let is_idle = self.transfers.each_ref().map(Transfers::is_idle);
        self.health.lock().tick(saw_job.elapsed() < JOB_LINGER, is_idle, Instant::now());
        let read = |patience: Patience| self.root.join("absent").read(0, &mut [0], patience);
        if has_jobs && probed.elapsed() >= PROBE_INTERVAL {
            *probed = Instant::now();
            let _ = self.request(Access::Read, 0, read);
        }
        self.check_outage(Access::Read, READ_TIMEOUT, |timeout| {
            matches!(read(&mut within(timeout)), Ok(_) | Err(RequestError::Absent(_)))
        });
        let delete_check = |name: &String| self.cleanup.delete(&self.root, [name.clone()].into_iter());
        self.check_outage(Access::Write, WRITE_TIMEOUT, |timeout| {
            *wrote = Some(Instant::now());
            let written = self
                .root
                .create_folder()
                .and_then(|()| self.root.join(check_name).put(CHECK_CONTENT.into(), &mut within(timeout)));
            written.inspect(|()| delete_check(check_name)).is_ok()
        });
        // The write of a check that timed out may have arrived after the last one's deletion.
        if wrote.take_if(|at| at.elapsed() > MAX_OUTAGE).is_some() {
            delete_check(check_name);
        }
    }

    /// Sends one check, if an outage has stopped the jobs' requests.
    fn check_outage(&self, access: Access, timeout: Duration, passes: impl FnOnce(Duration) -> bool) {
        let timeout = match self.health.lock().phase(access) {
            None | Some(Phase::Trying(_)) => return,
            Some(Phase::Waiting) => QUICK_CHECK_TIMEOUT,
            Some(Phase::GivenUp) => timeout,
        };
        let began = Instant::now();
        if passes(timeout) {
            self.health.lock().check_passed(access, Instant::now());
        } else {
            self.health.lock().check_failed(access, began, Instant::now());
            std::thread::sleep((3 * TICK).saturating_sub(began.elapsed()));
        }
    }
}

fn check(root: &StoreLocation, name: &str) -> Result<(), RequestError> {
    root.create_folder()?;
    let writing = root.join(name).put(CHECK_CONTENT.into(), &mut within(WRITE_TIMEOUT));
    if let Err(RequestError::Unavailable(_)) = writing {
        return writing;
    }
    let mut read = [0; CHECK_CONTENT.len()];
    let reading = root.join(name).read(0, &mut read, &mut within(READ_TIMEOUT));
    let deleting = root.delete(vec![name.into()]);
    match (writing, root) {
        // Some stores enforce a quota as a missing permission. Only a worker that runs can delete what has filled it.
        (Err(RequestError::Refused(detail)), StoreLocation::Objects(_))
            if deleting.is_ok() && root.children().is_ok_and(|(names, _)| !names.is_empty()) =>
        {
            return Err(RequestError::Full(detail));
        }
        (writing, _) => writing.and(deleting)?,
    }
    match reading? == CHECK_CONTENT.len() && read == CHECK_CONTENT {
        true => root.children().map(drop),
        false => Err(RequestError::Refused("it returns other bytes than were written".into())),
    }
}
