//! The order of requests, which keeps a result that is delivered late from replacing the rows of a later request.
//!
//! A request gets its [`RequestOrder`] when its job is submitted, and the cluster keeps that
//! [with the job's result](super::origin). Every partition that the job replaces is labelled with it. A client that
//! delivers a job which it has not submitted, such as a retry or `job wait`, first compares each partition with the job:
//!
//! | The partition's rows are | Known by | The client |
//! |---|---|---|
//! | Older | Their label, or else when their files came | Replaces them |
//! | From a later replacement | Their label | Keeps them, as if the two requests had run in their order |
//! | Possibly newer | When their files came | Fails, and writes nothing |
//!
//! Rows count as possibly newer too if their table, or a folder or a link above it, came to its place after them and after the job.
//!
//! A job that has read its output leaves no label, since its rows would have been others after an earlier request's.
//!
//! The client that has submitted the job compares nothing. Whatever was written since then overlaps its own run.
//! That is not so if it repeats a request which the cluster has forgotten. Its job is then unranked, and delivered as a late one.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use serde::{Deserialize, Serialize};
use tidewater_datasource::is_exported_file_name;
use tidewater_types::{Cause, Failure};

use super::arrival::{
    changed_ms, folder_came_ms, has_recorded_files, moved_above_ms, record_files, relinked_ms,
};
use super::partitions::visible_children;

/// The extended attribute that labels the folder of a partition.
const LABEL_ATTRIBUTE: &str = "user.tidewater.order";
const MAX_LABEL_BYTES: usize = 64;
const NO_CLUSTER: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestOrder {
    pub cluster: u64,
    /// The length of the cluster's log when the job was planned. The log had every request that was accepted by then.
    pub position: u64,
    /// By the client's clock. It orders the request among writers that the cluster does not know.
    pub time_ms: u64,
}

/// How the rows that a partition has compare with a result. Those of several files compare as the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PartitionAge {
    /// The job itself or an earlier writer wrote them.
    NotNewer,
    /// They may be newer.
    Unknown,
    /// A later job has replaced the partition, so the result has nothing left to do there.
    Superseded,
}

/// The delivery of a job that another client has submitted. Clones share what it has found.
#[derive(Clone, Debug)]
pub(super) struct LateDelivery {
    order: RequestOrder,
    /// The output's path as it was given, unless its links are known to lead where they did when the job was submitted.
    linked_path: Option<PathBuf>,
    was_superseded: Arc<AtomicBool>,
}

impl RequestOrder {
    /// For a request whose place in the log is not known, and which was made at this time or later.
    pub fn unranked(time_ms: u64) -> Self {
        Self { cluster: NO_CLUSTER, position: 0, time_ms }
    }

    pub fn is_ranked(&self) -> bool {
        self.cluster != NO_CLUSTER
    }

    pub fn parse(label: &str) -> Option<Self> {
        let numbers = label.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let [cluster, position, time_ms] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self { cluster, position, time_ms })
    }

    /// Labels the folder `partition`, which is to become `place` below `table`. Errors are ignored, because a partition without
    /// a label is judged by when its files came.
    pub fn label(self, partition: &Path, table: &Path, place: &Path) {
        _ = setxattr(partition, LABEL_ATTRIBUTE, self.to_string().as_bytes(), XattrFlags::empty());
        _ = record_files(partition, table, place);
    }

    fn of_partition(partition: &Path) -> Option<Self> {
        let mut label = [0; MAX_LABEL_BYTES];
        let length = getxattr(partition, LABEL_ATTRIBUTE, &mut label[..]).ok()?;
        Self::parse(str::from_utf8(&label[..length]).ok()?)
    }
}

impl fmt::Display for RequestOrder {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:x}-{:x}-{:x}", self.cluster, self.position, self.time_ms)
    }
}

impl LateDelivery {
    pub fn new(order: RequestOrder, linked_path: Option<PathBuf>) -> Self {
        Self { order, linked_path, was_superseded: Arc::default() }
    }

    /// The last time at which a link may have been switched to the output, which is a local folder.
    pub fn relinked_ms(&self) -> io::Result<u64> {
        self.linked_path.as_deref().map_or(Ok(0), relinked_ms)
    }

    pub fn is_ranked(&self) -> bool {
        self.order.is_ranked()
    }

    pub fn submitted_ms(&self) -> u64 {
        self.order.time_ms
    }

    /// Whether it has found a partition that a later job has replaced.
    pub fn was_superseded(&self) -> bool {
        self.was_superseded.load(Ordering::Relaxed)
    }

    pub fn age_of_file(&self, label: Option<RequestOrder>, modified_ms: u64) -> PartitionAge {
        let own = self.order;
        match label {
            Some(other) if own.is_ranked() && own.cluster == other.cluster => {
                // A cluster that was restored from a backup has a shorter log, so the clocks must agree with the log.
                match (other.position > own.position, other.time_ms > own.time_ms) {
                    (false, false) => PartitionAge::NotNewer,
                    (_, true) if other.position >= own.position => {
                        self.was_superseded.store(true, Ordering::Relaxed);
                        PartitionAge::Superseded
                    }
                    _ => PartitionAge::Unknown,
                }
            }
            _ if modified_ms <= own.time_ms => PartitionAge::NotNewer,
            _ => PartitionAge::Unknown,
        }
    }

    /// Judges the partition at `place` below `table`. `is_own` selects the names of the result's files, which an interrupted
    /// attempt may have put there.
    pub fn age_of_folder(
        &self,
        table: &Path,
        place: &Path,
        is_own: impl Fn(&str) -> bool,
    ) -> io::Result<PartitionAge> {
        let partition = table.join(place);
        let mut files = visible_children(&partition)?;
        files.retain(|(name, _)| !is_own(name));
        if files.is_empty() {
            return Ok(PartitionAge::NotNewer);
        }
        let label = RequestOrder::of_partition(&partition);
        let moved_ms = moved_above_ms(table, place)?.max(self.relinked_ms()?);
        let is_label_current =
            has_recorded_files(table, place) && moved_ms <= changed_ms(&partition.symlink_metadata()?)?;
        let folder_came_ms = folder_came_ms(table, place)?.max(moved_ms);
        let mut age = PartitionAge::NotNewer;
        for (name, path) in &files {
            // The label says nothing of what another program has added to the folder.
            let label = label.filter(|_| is_exported_file_name(name));
            let came_ms = changed_ms(&path.symlink_metadata()?)?.max(folder_came_ms);
            age = age.max(self.age_of_file(label, came_ms));
            // An outdated label still shows that a later job came, but no longer that the files are older.
            if !is_label_current {
                age = age.max(self.age_of_file(None, came_ms));
            }
        }
        Ok(age)
    }
}

/// The failure of a late delivery that has found rows of [`PartitionAge::Unknown`] in `place`.
pub(super) fn may_be_newer(place: &Path) -> Failure {
    Failure::invalid(format!(
        "{} may now hold the rows of a later request, which may be newer than this job's, so nothing was written. \
         Only if those rows should be replaced, use a new request id",
        place.display()
    )).because(Cause::Undeliverable)
}

#[test]
fn rows_are_replaced_only_if_they_are_known_to_be_older() {
    use PartitionAge::{NotNewer, Superseded, Unknown};

    let order = |cluster, position, time_ms| Some(RequestOrder { cluster, position, time_ms });
    let unranked = |time_ms| Some(RequestOrder::unranked(time_ms));
    let own = order(1, 50, 500);
    assert_eq!(RequestOrder::parse(&own.unwrap().to_string()), own);
    for (own, label, modified_ms, age) in [
        (own, own, 900, NotNewer),
        (own, order(1, 40, 400), 900, NotNewer),
        (own, order(1, 60, 600), 900, Superseded),
        // The later request's client has a slow clock.
        (own, order(1, 60, 400), 400, Unknown),
        // The cluster was restored between the two.
        (own, order(1, 40, 600), 900, Unknown),
        (own, order(2, 60, 400), 450, NotNewer),
        (own, order(2, 40, 600), 900, Unknown),
        (own, None, 450, NotNewer),
        (own, None, 900, Unknown),
        (unranked(500), None, 450, NotNewer),
        (unranked(500), None, 900, Unknown),
        (unranked(500), own, 900, Unknown),
        (unranked(500), unranked(600), 900, Unknown),
    ] {
        assert_eq!(
            LateDelivery::new(own.unwrap(), None).age_of_file(label, modified_ms),
            age,
            "{own:?} meets {label:?}"
        );
    }
}

#[test]
fn a_label_does_not_vouch_for_files_that_came_after_it() {
    let name = |job: u64| format!("part-000000-{job:016x}.parquet");
    let late = LateDelivery::new(RequestOrder { cluster: 1, position: 50, time_ms: 500 }, None);
    for (correction, bytes) in [(name(2), "new"), (name(1), "longer"), (name(1), "new")] {
        let folder = tempfile::tempdir().unwrap();
        let (table, place) = (folder.path(), Path::new("day=1"));
        let partition = table.join(place);
        std::fs::create_dir(&partition).unwrap();
        std::fs::write(partition.join(name(1)), "old").unwrap();
        std::fs::File::open(partition.join(name(1))).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        RequestOrder { cluster: 1, position: 40, time_ms: 400 }.label(&partition, table, place);
        assert_eq!(late.age_of_folder(table, place, |_| false).unwrap(), PartitionAge::NotNewer);
        std::fs::write(partition.join(correction), bytes).unwrap();
        assert_eq!(late.age_of_folder(table, place, |_| false).unwrap(), PartitionAge::Unknown);
    }
}
