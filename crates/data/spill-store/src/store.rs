//! A worker's access to the spill store, and whether the store answers.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_memory::SpillStoreBudget;
use tidewater_sys::PagePoolReservation;
use tidewater_types::{ClusterId, Failure, JobId};

use crate::blob::UploadBuffers;
use crate::cleanup::{Cleanup, Sweep};
use crate::job::JobFolder;
use crate::location::{RequestError, StoreLocation};
use crate::read_ahead::ReadAhead;

/// How long readers and writers wait for a store that has begun to fail. Its runs are then recomputed.
pub const MAX_OUTAGE: Duration = Duration::from_secs(30);
/// During a job, all workers learn of an outage within this time. Otherwise each would hold up the job in turn.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct SpillStore {
    pub(crate) root: StoreLocation,
    pub(crate) budget: SpillStoreBudget,
    pub(crate) uploads: Arc<UploadBuffers>,
    pub(crate) read_ahead: Arc<ReadAhead>,
    pub(crate) cleanup: Cleanup,
    jobs: Mutex<BTreeMap<JobId, Weak<JobFolder>>>,
    outage: Mutex<Option<Outage>>,
}

/// While there is one, no request is made but the check that ends it.
#[derive(Debug)]
struct Outage {
    give_up_at: Instant,
    detail: String,
}

/// What the store's own thread remembers.
struct Maintenance {
    /// The object that all the checks of this process write.
    check_name: String,
    probed: Instant,
    recovered: Option<Instant>,
}

impl SpillStore {
    /// Checks that the store can be written, read, listed and cleaned. One that only does not answer is used once it does.
    /// This blocks.
    pub fn connect(root: StoreLocation, budget: SpillStoreBudget) -> Result<Arc<Self>, Failure> {
        let check_name = format!("check-{:016x}", rand::random::<u64>());
        let outage = match check(&root, &check_name) {
            Ok(()) => None,
            Err(RequestError::Unavailable(detail)) => {
                tracing::error!(%root, %detail, "the spill store cannot be written, and is not used until it can");
                Some(Outage { give_up_at: Instant::now(), detail })
            }
            Err(error) => {
                return Err(Failure::invalid(format!("the spill store {root} cannot be written: {error}")));
            }
        };
        let store = Arc::new(Self {
            root,
            budget,
            uploads: UploadBuffers::new(budget.parts),
            read_ahead: ReadAhead::new(budget.max_read_ahead),
            cleanup: Cleanup::default(),
            jobs: Mutex::default(),
            outage: Mutex::new(outage),
        });
        let weak = Arc::downgrade(&store);
        let maintain = move || {
            let mut state = Maintenance { check_name, probed: Instant::now(), recovered: None };
            while weak.upgrade().inspect(|store| store.maintain(&mut state)).is_some() {
                std::thread::sleep(TICK);
            }
        };
        let thread = std::thread::Builder::new().name("spill-store".into()).spawn(maintain);
        thread.map_err(|error| Failure::internal(format!("no thread for the spill store: {error}")))?;
        Ok(store)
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
        self.outage.lock().as_ref().is_none_or(|outage| Instant::now() < outage.give_up_at)
    }

    /// Whether a file of this size, at this path, should go to the store instead. The disk keeps room for the tasks' own
    /// spills and for results, unless the store is failing.
    pub(crate) fn should_take(&self, path: &Path, bytes: u64) -> bool {
        let disk =
            path.parent().and_then(|folder| tidewater_sys::disk_space(folder).ok()).unwrap_or_default();
        let is_failing = self.outage.lock().is_some();
        let kept = if is_failing { bytes } else { (disk.size_bytes / 4).min(self.budget.max_kept_disk) };
        disk.free_bytes < tidewater_sys::reserved_disk() + kept + bytes && self.is_usable()
    }

    /// Fails while the store does.
    pub(crate) fn check_outage(&self) -> io::Result<()> {
        let outage = self.outage.lock();
        let Some(Outage { give_up_at, detail }) = &*outage else { return Ok(()) };
        let kind = if Instant::now() < *give_up_at { ErrorKind::ResourceBusy } else { ErrorKind::Other };
        Err(io::Error::new(kind, format!("the spill store is failing: {detail}")))
    }

    /// Makes a request, unless the store is failing. Any error but an absent object begins an outage.
    pub(crate) fn request<T>(&self, request: impl FnOnce() -> Result<T, RequestError>) -> io::Result<T> {
        self.check_outage()?;
        let began = Instant::now();
        request().map_err(|error| match error {
            RequestError::Absent(detail) => io::Error::new(ErrorKind::NotFound, detail),
            RequestError::Refused(detail) | RequestError::Unavailable(detail) => {
                self.outage.lock().get_or_insert_with(|| {
                    tracing::warn!(%detail, "the spill store is failing");
                    Outage { give_up_at: began + MAX_OUTAGE, detail: detail.clone() }
                });
                io::Error::new(ErrorKind::ResourceBusy, detail)
            }
        })
    }

    fn maintain(&self, Maintenance { check_name, probed, recovered }: &mut Maintenance) {
        self.read_ahead.release_if_idle();
        if probed.elapsed() >= PROBE_INTERVAL && self.jobs.lock().values().any(|it| it.strong_count() > 0) {
            *probed = Instant::now();
            let _ = self.request(|| self.root.join("absent").read(0, &mut [0]));
        }
        if self.check_outage().is_ok() {
            // The write of a check that timed out may have arrived after the last one's deletion.
            if recovered.take_if(|at| at.elapsed() > MAX_OUTAGE).is_some() {
                self.cleanup.delete(&self.root, [check_name.clone()].into_iter());
            }
            self.cleanup.run(&self.root);
        } else if check(&self.root, check_name).is_ok() {
            *recovered = Some(Instant::now());
            tracing::info!("the spill store answers again");
            *self.outage.lock() = None;
        } else {
            std::thread::sleep(4 * TICK);
        }
    }
}

fn check(root: &StoreLocation, name: &str) -> Result<(), RequestError> {
    const CONTENT: &[u8] = b"A worker writes this object to check its access, and deletes it.\n";
    root.create_folder()?;
    root.join(name).put(CONTENT.into())?;
    let mut read = [0; CONTENT.len()];
    let reading = root.join(name).read(0, &mut read);
    root.delete(vec![name.into()])?;
    match reading? == CONTENT.len() && read == CONTENT {
        true => root.children().map(drop),
        false => Err(RequestError::Refused("it returns other bytes than were written".into())),
    }
}
