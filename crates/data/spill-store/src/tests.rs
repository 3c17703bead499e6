//! A spill store in a folder.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_memory::SpillStoreBudget;
use tidewater_sys::PagePool;
use tidewater_types::{AttemptId, ClusterId, JobId};

use crate::{Blob, JobFolder, SpillStore, StoreFault, StoreLocation};

const MIB: usize = 1 << 20;
const RUN: AttemptId = AttemptId { term: 3, serial: 9 };

pub(crate) fn connect(path: &Path) -> Result<Arc<SpillStore>, tidewater_types::Failure> {
    let budget =
        SpillStoreBudget { part_bytes: 2 * MIB, parts: 2, max_read_ahead: 16 * MIB, max_kept_disk: 0 };
    let (checked, verdict) = std::sync::mpsc::channel();
    let root = StoreLocation::parse(path.to_str().unwrap())?;
    let store = SpillStore::connect(root, budget, move |it| checked.send(it).unwrap())?;
    verdict.recv().unwrap().map(|()| store)
}

fn content(bytes: usize) -> Vec<u8> {
    Vec::from_iter((0..bytes).map(|at| (at % 251) as u8))
}

fn write(folder: &Arc<JobFolder>, content: &[u8]) -> Blob {
    let mut writer = folder.copy();
    content.chunks(700_001).for_each(|piece| writer.append(piece).unwrap());
    writer.finish(content.len() as u64).unwrap()
}

fn read(blob: &Blob, offset: usize, bytes: usize) -> std::io::Result<Vec<u8>> {
    let mut buffer = vec![0; bytes];
    blob.read(offset as u64, &mut buffer).map(|()| buffer)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn any_range_of_a_blob_is_read_back_and_its_parts_go_with_it() {
    let root = tempfile::tempdir().unwrap();
    let folder = connect(root.path()).unwrap().open_job(ClusterId(1), JobId(2), 5, 3);
    let content = content(7 * MIB + 13);
    let blob = write(&folder, &content);
    for (offset, bytes) in [(0, content.len()), (3, 5), (2 * MIB - 7, MIB + 9), (7 * MIB + 12, 1)] {
        assert!(read(&blob, offset, bytes).unwrap() == content[offset..][..bytes]);
    }
    assert_eq!(files(root.path()).len(), 4);
    drop(blob);
    wait_until(|| files(root.path()).is_empty());
}

#[test]
fn small_reads_of_neighbours_share_requests_and_no_byte_is_fetched_twice() {
    let root = tempfile::tempdir().unwrap();
    let store = connect(root.path()).unwrap();
    let pool = PagePool::new(32 * MIB);
    store.borrow_from(move |bytes| pool.reserve(bytes));
    let folder = store.open_job(ClusterId(1), JobId(2), 5, 3);
    let content = content(20 * MIB);
    let first = write(&folder, &content[..MIB]);
    wait_until(|| read(&first, 0, 1).is_ok() && first.has_read_ahead(&(0..1)));
    drop(first);
    let blob = write(&folder, &content);
    let counts = || [&folder.reads.requests, &folder.reads.bytes].map(|count| count.load(Relaxed));
    let before = counts();
    for (number, piece) in content.chunks(50_000).enumerate() {
        assert!(read(&blob, number * 50_000, piece.len()).unwrap() == piece);
    }
    assert_eq!(counts(), [before[0] + 20, before[1] + 20 * MIB as u64]);
    assert!(!blob.has_read_ahead(&(0..1)));
}

#[test]
fn a_part_that_is_missing_short_or_another_blobs_never_reads_as_its_own() {
    let root = tempfile::tempdir().unwrap();
    let folder = connect(root.path()).unwrap().open_job(ClusterId(1), JobId(2), 5, 3);
    let content = content(1000);
    let blob = write(&folder, &content);
    let own = files(root.path()).remove(0);
    let _twin = write(&folder, &content);
    fs::copy(files(root.path()).iter().find(|path| **path != own).unwrap(), &own).unwrap();
    assert!(read(&blob, 0, 1000).unwrap().chunks(8).zip(content.chunks(8)).all(|(a, b)| a != b));
    fs::write(&own, [0; 999]).unwrap();
    assert_eq!(read(&blob, 0, 1000).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    fs::remove_file(&own).unwrap();
    let absent = read(&blob, 0, 1000).unwrap_err();
    assert!(absent.kind() == ErrorKind::NotFound && StoreFault::is(&absent));
    assert!(!StoreFault::is(&std::io::Error::other(absent.to_string())));
}

#[test]
fn a_manifest_is_valid_only_for_its_own_cluster_job_submission_and_attempt() {
    let root = tempfile::tempdir().unwrap();
    let store = connect(root.path()).unwrap();
    let own = store.open_job(ClusterId(1), JobId(2), 5, 3);
    own.write_manifest(RUN, b"manifest".into()).unwrap();
    assert_eq!(own.read_manifest(RUN).unwrap(), b"manifest");
    let path = files(root.path()).remove(0);
    for (cluster, job, submission, serial) in [(7, 2, 5, 9), (1, 7, 5, 9), (1, 2, 7, 9), (1, 2, 5, 7)] {
        let other = store.open_job(ClusterId(cluster), JobId(job), submission, 3);
        other.write_manifest(AttemptId { serial, ..RUN }, b"manifest".into()).unwrap();
        fs::rename(files(root.path()).iter().find(|it| **it != path).unwrap(), &path).unwrap();
        assert_eq!(own.read_manifest(RUN).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[test]
fn a_sweep_deletes_only_the_ended_jobs_of_its_own_cluster() {
    let root = tempfile::tempdir().unwrap();
    let store = connect(root.path()).unwrap();
    let save = |cluster, job, submission| {
        store.open_job(ClusterId(cluster), JobId(job), submission, 1).write_manifest(RUN, Vec::new()).unwrap()
    };
    // These are open, accepted later, and of another cluster.
    [(1, 2, 6), (1, 3, 8), (1, 4, 9), (2, 2, 5)].into_iter().for_each(|it| save(it.0, it.1, it.2));
    let cluster = root.path().join("tidewater-runs").join(ClusterId(1).to_string());
    for stranger in [root.path().join("input"), cluster.join("notes"), cluster.join("2-5")] {
        fs::create_dir(&stranger).unwrap();
        fs::write(stranger.join("file"), "kept").unwrap();
    }
    let mut kept = files(root.path());
    let link = cluster.join(format!("{}-1", JobId(9)));
    std::os::unix::fs::symlink(root.path().join("input"), &link).unwrap();
    save(1, 2, 5);
    store.sweep(ClusterId(1), 8, vec![(JobId(2), 6)]);
    wait_until(|| !link.is_symlink() && !cluster.join(format!("{}-5", JobId(2))).exists());
    let mut left = files(root.path());
    kept.sort();
    left.sort();
    assert_eq!(left, kept);
    // A job of the sweep's own version has ended if its folder was there before.
    wait_until(|| {
        store.sweep(ClusterId(1), 8, vec![(JobId(2), 6)]);
        !cluster.join(format!("{}-8", JobId(3))).exists()
    });
    assert_eq!(files(root.path()).len(), kept.len() - 1);
}

#[test]
fn a_missing_folder_is_refused_at_the_start_and_is_an_outage_later() {
    let root = tempfile::tempdir().unwrap();
    let mount = root.path().join("mount");
    assert!(connect(&mount).unwrap_err().message.contains("cannot be written"));
    fs::create_dir(&mount).unwrap();
    let folder = connect(&mount).unwrap().open_job(ClusterId(1), JobId(2), 5, 3);
    fs::remove_dir_all(&mount).unwrap();
    assert_eq!(folder.write_manifest(RUN, Vec::new()).unwrap_err().kind(), ErrorKind::ResourceBusy);
    assert!(!mount.exists());
    fs::create_dir(&mount).unwrap();
    wait_until(|| folder.write_manifest(RUN, Vec::new()).is_ok());
}
