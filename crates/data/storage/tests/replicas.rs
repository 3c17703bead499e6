//! Several stores in one process, talking over loopback.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tempfile::TempDir;
use tidewater_rpc::{ConnectionLimiter, Dialer, PeerIdentity, RpcListener, Service};
use tidewater_storage::{
    DiskReserve, ReplicaClient, ReplicaEvent, ReplicaMeta, ReplicaStore, ReplicaStoreConfig, ReplicatedWriter,
};
use tidewater_sys::{CancellationToken, DirectFile, PageBuffer};
use tidewater_types::{ByteCount, ClusterId, FileId, JobId, StoredFile, TaskError, WorkerId};
use tokio::runtime::Runtime;

const JOB: JobId = JobId(5);
/// What one page of checksums covers.
const SEGMENT: usize = 4 << 20;
/// A worker that accepts connections and says nothing, as a frozen process does.
const FROZEN: WorkerId = WorkerId(99);

/// Workers w1, w2 and so on, each with the store's share of a 64 MiB cap.
struct Cluster {
    stores: Vec<Arc<ReplicaStore>>,
    /// The dialer of each store.
    dialers: Vec<Dialer>,
    client: Dialer,
    damage: mpsc::Receiver<(WorkerId, FileId)>,
    runtime: Runtime,
    folder: TempDir,
    _frozen: RpcListener,
}

impl Cluster {
    fn new(size: u64) -> Self {
        let runtime = Runtime::new().unwrap();
        let folder = tempfile::tempdir().unwrap();
        let bind = || RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (listeners, frozen): (Vec<_>, _) =
            ((1..=size).map(|id| (WorkerId(id), bind())).collect(), bind());
        let mut addresses: Vec<_> = listeners.iter().map(|(id, one)| (*id, one.address().unwrap())).collect();
        addresses.push((FROZEN, frozen.address().unwrap()));
        let dialer = |me| {
            let dialer = Dialer::new(me, None);
            addresses.iter().for_each(|(id, address)| dialer.set_address(*id, &address.to_string()));
            dialer
        };
        let (report, damage) = mpsc::channel();
        let start = |(worker, listener): (WorkerId, RpcListener)| {
            let dialer = dialer(PeerIdentity { cluster: ClusterId(1), worker });
            let report = report.clone();
            let store = ReplicaStore::new(ReplicaStoreConfig {
                folder: folder.path().join(worker.to_string()),
                memory: ByteCount::mib(1),
                disk_reserve: DiskReserve(ByteCount(0)),
                dialer: dialer.clone(),
                runtime: runtime.handle().clone(),
                on_change: Box::new(move |change| {
                    if let ReplicaEvent::Damaged(file) = change {
                        report.send((worker, file)).unwrap();
                    }
                }),
            });
            let (store, served) = store.map(|store| (store.clone(), store)).unwrap();
            runtime.spawn(listener.serve(dialer.clone(), move |arrival| {
                let store = served.clone();
                tokio::spawn(async move { store.serve(arrival.open().unwrap()).await });
            }));
            (store, dialer)
        };
        let (stores, dialers) = listeners.into_iter().map(start).unzip();
        Self {
            stores,
            dialers,
            client: dialer(PeerIdentity::UNKNOWN),
            damage,
            runtime,
            folder,
            _frozen: frozen,
        }
    }

    fn replica_client(&self) -> ReplicaClient {
        ReplicaClient::new(self.client.clone(), self.runtime.handle().clone())
    }

    fn download(&self, file: &StoredFile, holders: &[u64]) -> Result<Vec<u8>, TaskError> {
        read_whole(&self.replica_client(), &StoredFile { holders: workers(holders), ..file.clone() })
    }

    fn on_disk(&self, worker: u64) -> Vec<PathBuf> {
        let folder = self.folder.path().join(WorkerId(worker).to_string());
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    fn flip_a_bit(&self, worker: u64, offset: u64) {
        let file = File::options().read(true).write(true).open(&self.on_disk(worker)[0]).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
        file.sync_all().unwrap();
    }
}

fn read_whole(client: &ReplicaClient, file: &StoredFile) -> Result<Vec<u8>, TaskError> {
    let mut bytes = vec![0; file.size.as_usize()];
    for (offset, piece) in (0..).step_by(SEGMENT).zip(bytes.chunks_mut(SEGMENT)) {
        client.read_at(file.id, &file.holders, offset..offset + piece.len() as u64, piece)?;
    }
    Ok(bytes)
}

fn workers(ids: &[u64]) -> Vec<WorkerId> {
    ids.iter().copied().map(WorkerId).collect()
}

fn content(size: usize) -> Vec<u8> {
    (0..size as u64).map(|n| (n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

fn create(store: &ReplicaStore, targets: &[u64]) -> ReplicatedWriter {
    store.create(JOB, &workers(targets), false, |_| false, 1 << 20, &CancellationToken::default()).unwrap()
}

fn save(store: &ReplicaStore, bytes: &[u8], targets: &[u64]) -> Result<StoredFile, TaskError> {
    let mut writer = create(store, targets);
    writer.write_all(bytes).unwrap();
    writer.save(1)
}

fn check_ranges(store: &ReplicaStore, file: &StoredFile, bytes: &[u8]) {
    let size = bytes.len();
    for range in [0..size, 0..0, size / 3..size / 2, size.saturating_sub(5000)..size, size..size] {
        let wanted = range.start as u64..range.end as u64;
        let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&wanted));
        let at = store.read_at(file.id, &file.holders, wanted, &mut buffer).unwrap();
        assert!(buffer[at] == bytes[range.clone()], "{range:?} of {size}");
    }
}

#[test]
fn files_of_any_size_read_back_locally_and_remotely() {
    let cluster = Cluster::new(3);
    for size in [0, 1, 4095, 4096, 4097, 300_000, SEGMENT - 1, SEGMENT, SEGMENT + 1, 2 * SEGMENT + 77] {
        let bytes = content(size);
        let file = save(&cluster.stores[0], &bytes, &[2]).unwrap();
        assert_eq!((file.size.as_usize(), &file.holders), (size, &workers(&[1, 2])));
        cluster.stores.iter().for_each(|store| check_ranges(store, &file, &bytes));
        assert!(cluster.download(&file, &[2]).unwrap() == bytes);
    }
    assert!(cluster.damage.try_recv().is_err());
}

#[test]
fn an_upload_survives_a_restart_and_a_temporary_file_does_not() {
    let cluster = Cluster::new(2);
    let bytes = content(1_000_001);
    let size = ByteCount(bytes.len() as u64);
    let read_at = move |out: &mut [u8], offset: u64| (&bytes[offset as usize..]).read_exact(out);
    let replica_client = cluster.replica_client();
    let holders = workers(&[1, 2]);
    let meta = ReplicaMeta { id: FileId(3), owner: JOB, size };
    cluster.runtime.block_on(replica_client.upload(meta, read_at, &holders)).unwrap();
    std::mem::forget(create(&cluster.stores[1], &[]));
    let restarted = ReplicaStore::new(ReplicaStoreConfig {
        folder: cluster.folder.path().join("w2"),
        memory: ByteCount::mib(1),
        disk_reserve: DiskReserve(ByteCount(0)),
        dialer: Dialer::new(PeerIdentity::UNKNOWN, None),
        runtime: cluster.runtime.handle().clone(),
        on_change: Box::new(|change| assert!(!matches!(change, ReplicaEvent::Damaged(_)))),
    });
    let restarted = restarted.unwrap();
    assert_eq!(restarted.inventory(), cluster.stores[0].inventory());
    assert_eq!(cluster.on_disk(2).len(), 1);
    check_ranges(
        &restarted,
        &StoredFile { id: FileId(3), size, rows: 0, holders: vec![] },
        &content(1_000_001),
    );
    restarted.delete(FileId(3)).unwrap();
    assert!(restarted.inventory().is_empty() && cluster.on_disk(2).is_empty());
}

#[test]
fn a_flipped_bit_is_read_around_reported_and_repaired() {
    // In the checksums, in the first block, and in the middle of a transfer.
    for offset in [8, 5000, 900_000] {
        let cluster = Cluster::new(2);
        let bytes = content(1_000_000);
        let file = save(&cluster.stores[0], &bytes, &[2]).unwrap();
        cluster.flip_a_bit(1, offset);
        assert!(matches!(cluster.download(&file, &[1]), Err(TaskError::FileUnreadable { .. })));
        assert!(cluster.download(&file, &[1, 2]).unwrap() == bytes);
        check_ranges(&cluster.stores[0], &file, &bytes);
        assert_eq!(cluster.damage.try_iter().collect::<Vec<_>>(), [(WorkerId(1), file.id)]);
        cluster.runtime.block_on(cluster.stores[0].fetch(&file)).unwrap();
        assert_eq!(cluster.stores[0].inventory(), cluster.stores[1].inventory());
        assert!(cluster.download(&file, &[1]).unwrap() == bytes);
    }
}

#[test]
fn the_scrub_finds_corrupt_short_and_missing_replicas() {
    let cluster = Cluster::new(4);
    let file = save(&cluster.stores[0], &content(100_000), &[2, 3, 4]).unwrap();
    cluster.flip_a_bit(1, 100_000);
    File::options().write(true).open(&cluster.on_disk(2)[0]).unwrap().set_len(8192).unwrap();
    fs::remove_file(&cluster.on_disk(3)[0]).unwrap();
    cluster.stores.iter().for_each(|store| cluster.runtime.block_on(store.scrub_once()));
    assert_eq!(cluster.damage.try_iter().collect::<Vec<_>>(), [1, 2, 3].map(|id| (WorkerId(id), file.id)));
}

#[test]
fn damage_found_by_a_reader_starts_a_scrub() {
    let cluster = Cluster::new(1);
    let store = cluster.stores[0].clone();
    let [read, unread] = [(); 2].map(|()| save(&store, &content(100_000), &[]).unwrap());
    for path in cluster.on_disk(1) {
        File::options().write(true).open(path).unwrap().set_len(8192).unwrap();
    }
    cluster.runtime.spawn(async move { store.scrub(None).await });
    cluster.download(&read, &[1]).unwrap_err();
    let before_the_next_scrub = Duration::from_secs(15);
    let found = [(); 2].map(|()| cluster.damage.recv_timeout(before_the_next_scrub).unwrap().1);
    assert_eq!(found, [read.id, unread.id]);
}

#[test]
fn a_frozen_holder_is_not_waited_for() {
    let cluster = Cluster::new(1);
    let bytes = content(2 * SEGMENT);
    let file = save(&cluster.stores[0], &bytes, &[]).unwrap();
    let file = StoredFile { holders: vec![FROZEN, WorkerId(1)], ..file };
    let client = cluster.replica_client();
    let before_any_deadline = tidewater_rpc::IO_TIMEOUT - Duration::from_secs(1);
    let (done, outcome) = mpsc::channel();
    std::thread::spawn(move || done.send(read_whole(&client, &file)));
    assert!(outcome.recv_timeout(before_any_deadline).unwrap().unwrap() == bytes);
}

#[test]
fn a_save_that_fails_or_is_cancelled_leaves_nothing_here() {
    let cluster = Cluster::new(2);
    fs::remove_dir(cluster.folder.path().join("w2")).unwrap();
    let refused = save(&cluster.stores[0], &content(100_000), &[2]);
    assert!(matches!(refused, Err(TaskError::Peer { peer: WorkerId(2), .. })), "{refused:?}");
    let cancel = CancellationToken::default();
    cancel.cancel();
    assert_eq!(
        cluster.stores[0].create(JOB, &[FROZEN], false, |_| false, 0, &cancel).unwrap().save(0),
        Err(TaskError::Cancelled)
    );
    drop(create(&cluster.stores[0], &[]));
    assert!(cluster.stores[0].inventory().is_empty() && cluster.on_disk(1).is_empty());
}

/// Polls until another thread has made the condition true.
fn eventually(is_so: impl Fn() -> bool) {
    assert!((0..3000).any(|_| is_so() || {
        std::thread::sleep(Duration::from_millis(10));
        false
    }));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn a_replica_grows_with_the_file_and_counts_only_once_saved() {
    let cluster = Cluster::new(3);
    let bytes = content(SEGMENT + 77);
    let start = |holder| {
        let mut writer = create(&cluster.stores[0], &[holder]);
        writer.write_all(&bytes[..SEGMENT / 2]).unwrap();
        eventually(|| cluster.on_disk(holder).iter().any(|temp| temp.metadata().unwrap().len() > 1 << 20));
        writer
    };
    let mut slow = start(2);
    let abandoned = start(3);
    drop(abandoned);
    eventually(|| cluster.on_disk(3).is_empty());
    // A task may have nothing to write for longer than a holder waits for a silent peer.
    std::thread::sleep(tidewater_rpc::IO_TIMEOUT + Duration::from_secs(1));
    assert!(cluster.stores.iter().all(|store| store.inventory().is_empty()));
    slow.write_all(&bytes[SEGMENT / 2..]).unwrap();
    assert!(cluster.download(&slow.save(1).unwrap(), &[2]).unwrap() == bytes);
}

#[test]
fn a_writer_that_waits_for_a_frozen_holder_can_be_cancelled() {
    let cluster = Cluster::new(1);
    let cancel = CancellationToken::default();
    let mut writer = cluster.stores[0].create(JOB, &[FROZEN], false, |_| false, 0, &cancel).unwrap();
    let writing = std::thread::spawn(move || writer.write_all(&content(SEGMENT)).map(|()| writer.save(1)));
    cancel.cancel();
    assert_eq!(writing.join().unwrap().unwrap(), Err(TaskError::Cancelled));
    assert!(cluster.on_disk(1).is_empty());
}

#[test]
fn a_writer_goes_on_without_a_dropped_holder_unless_that_is_its_only_one() {
    let cluster = Cluster::new(2);
    let bytes = content(SEGMENT);
    let write = |targets: &[WorkerId]| {
        let started = std::time::Instant::now();
        let is_dropped = move |target| target == FROZEN && started.elapsed() > Duration::from_millis(100);
        let mut writer = cluster.stores[0].create(
            JOB,
            targets,
            false,
            is_dropped,
            1 << 20,
            &CancellationToken::default(),
        )?;
        writer.write_all(&bytes).unwrap();
        writer.save(1)
    };
    let saved = write(&[FROZEN, WorkerId(2)]).unwrap();
    assert_eq!(saved.holders, workers(&[1, 2]));
    assert!(cluster.download(&saved, &[2]).unwrap() == bytes);
    assert_eq!(write(&[FROZEN]), Err(TaskError::Cancelled));
}

#[test]
fn everyone_sends_to_everyone_beside_paused_peers() {
    let cluster = Cluster::new(4);
    let bytes = content(3 * SEGMENT);
    let first = save(&cluster.stores[0], &bytes, &[]).unwrap();
    // More readers than there are buffers request the whole file, and then read none of it.
    let read_request = (0u8, first.id, 0..first.size.0);
    let pause = || cluster.runtime.block_on(cluster.client.call(WorkerId(1), Service::Store, &read_request));
    let mut paused: Vec<_> = (0..12).map(|_| pause().unwrap()).collect();
    std::thread::scope(|scope| {
        for (me, store) in (1..).zip(&cluster.stores) {
            let (bytes, others) = (&bytes, (1..=4).filter(|&id| id != me).collect::<Vec<_>>());
            scope.spawn(move || save(store, bytes, &others).unwrap());
        }
    });
    for status in cluster.stores[3].inventory() {
        let file = StoredFile { id: status.meta.id, ..first.clone() };
        assert!(cluster.download(&file, &[1]).unwrap() == bytes);
    }
    assert_eq!(cluster.stores[3].inventory().len(), 4);

    // A paused reader has lost nothing by giving up its buffer.
    let mut resumed = vec![0; bytes.len()];
    cluster.runtime.block_on(async {
        paused[11].receive(100).await.unwrap();
        paused[11].receive_some(&mut resumed, tidewater_rpc::IO_TIMEOUT).await.unwrap();
    });
    assert!(resumed == bytes);
}

#[test]
fn readers_outlast_a_holder_that_is_at_its_limit_of_connections() {
    let cluster = Cluster::new(1);
    let bytes = content(300_000);
    let file = save(&cluster.stores[0], &bytes, &[]).unwrap();
    let listener = RpcListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    cluster.client.set_address(WorkerId(1), &listener.address().unwrap().to_string());
    let dialer = Dialer::new(PeerIdentity { cluster: ClusterId(1), worker: WorkerId(1) }, None);
    let limiter = &*Box::leak(Box::new(ConnectionLimiter::new(2)));
    let store = cluster.stores[0].clone();
    cluster.runtime.spawn(listener.serve_within_limits(
        dialer,
        move |_, _| Some(limiter),
        move |arrival| {
            let store = store.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(20)).await;
                store.serve(arrival.open().unwrap()).await
            });
        },
    ));
    let client = cluster.replica_client();
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| assert!(read_whole(&client, &file).unwrap() == bytes));
        }
    });

    // So do those who ask it as a last resort.
    cluster.client.set_dead(WorkerId(1), true);
    let dead = client.marked_dead();
    std::thread::scope(|scope| {
        for _ in 0..32 {
            scope.spawn(|| {
                let mut read = vec![0; 4096];
                client.read_from_marked_dead(file.id, &file.holders, &dead, 0..4096, &mut read).unwrap();
                assert!(read == bytes[..4096]);
            });
        }
    });
}

#[test]
fn replicas_with_different_bad_pages_are_read_and_repaired() {
    // In the first block, in neighbouring pages, far apart, and in the last page.
    for (first, second) in [(5000, 9000), (400_000, 404_096), (900_000, 20_000), (1_004_000, 1_000_000)] {
        let cluster = Cluster::new(3);
        let bytes = content(1_000_000);
        let file = save(&cluster.stores[0], &bytes, &[2]).unwrap();
        cluster.flip_a_bit(1, first);
        cluster.flip_a_bit(2, second);
        assert!(cluster.download(&file, &[1, 2]).unwrap() == bytes);
        cluster.stores.iter().for_each(|store| check_ranges(store, &file, &bytes));
        // The third worker has no replica, and the first needs its own good pages.
        for worker in [3, 1] {
            let store = &cluster.stores[worker as usize - 1];
            cluster.runtime.block_on(store.scrub_once());
            cluster.runtime.block_on(store.fetch(&file)).unwrap();
            assert!(cluster.download(&file, &[worker]).unwrap() == bytes);
        }
        assert_eq!(cluster.stores[0].inventory(), cluster.stores[2].inventory());
    }
}

#[test]
fn workers_that_are_marked_dead_serve_a_moved_file_and_make_up_for_bad_pages() {
    // The workers that are marked dead, and the holders that the reader knows of.
    for (dead, known) in
        [(&[1, 2][..], &[1, 2][..]), (&[2], &[1, 2]), (&[1, 2, 3], &[4]), (&[1, 2], &[FROZEN.0])]
    {
        let cluster = Cluster::new(4);
        let bytes = content(1_000_000);
        let file = save(&cluster.stores[0], &bytes, &[2]).unwrap();
        cluster.flip_a_bit(1, 20_000);
        cluster.flip_a_bit(2, 900_000);
        workers(dead).into_iter().chain([FROZEN]).for_each(|worker| cluster.client.set_dead(worker, true));
        cluster.download(&file, known).unwrap_err();
        let client = cluster.replica_client();
        let mut read = vec![0; bytes.len()];
        let (holders, dead) = (workers(known), client.marked_dead());
        client.read_from_marked_dead(file.id, &holders, &dead, 0..file.size.0, &mut read).unwrap();
        assert!(read == bytes, "{dead:?} and {known:?}");
    }
}

#[test]
fn a_task_reads_from_the_holders_that_are_marked_dead_and_from_no_other_such_worker() {
    for dead in [&[1, 2, FROZEN.0][..], &[2, FROZEN.0]] {
        let cluster = Cluster::new(3);
        let bytes = content(1_000_000);
        let file = save(&cluster.stores[0], &bytes, &[2]).unwrap();
        cluster.flip_a_bit(1, 20_000);
        cluster.flip_a_bit(2, 900_000);
        workers(dead).into_iter().for_each(|worker| cluster.dialers[2].set_dead(worker, true));
        let file = StoredFile { holders: workers(&[FROZEN.0, 1, 2]), ..file };
        check_ranges(&cluster.stores[2], &file, &bytes);
        let error = cluster.stores[2].read_at(file.id, &[FROZEN], 0..100, &mut [0; 100]).unwrap_err();
        assert!(matches!(error, TaskError::FileUnreadable { .. }), "{error}");
    }
}

#[test]
fn a_page_that_is_bad_everywhere_is_not_repaired_and_replaces_nothing() {
    let cluster = Cluster::new(2);
    let file = save(&cluster.stores[0], &content(1_000_000), &[2]).unwrap();
    [1, 2].into_iter().for_each(|worker| cluster.flip_a_bit(worker, 700_000));
    let before = fs::read(&cluster.on_disk(1)[0]).unwrap();
    let error = cluster.download(&file, &[1, 2]).unwrap_err();
    assert!(error.to_string().contains("fails its checksum"), "{error}");
    cluster.runtime.block_on(cluster.stores[0].fetch(&file)).unwrap_err();
    assert_eq!(cluster.on_disk(1).len(), 1);
    assert!(fs::read(&cluster.on_disk(1)[0]).unwrap() == before);
}

#[test]
fn a_rebuild_finds_unlisted_replicas_and_replaces_nothing_unless_every_page_is_intact() {
    for (other_offset, is_rebuilt) in [(700_000, false), (20_000, true)] {
        let cluster = Cluster::new(4);
        cluster.dialers[0].set_dead(FROZEN, true);
        let bytes = content(1_000_000);
        let file = StoredFile { holders: workers(&[2]), ..save(&cluster.stores[0], &bytes, &[3]).unwrap() };
        cluster.flip_a_bit(1, 700_000);
        cluster.flip_a_bit(3, other_offset);
        let before = fs::read(&cluster.on_disk(1)[0]).unwrap();
        assert_eq!(cluster.runtime.block_on(cluster.stores[0].rebuild(&file)).is_ok(), is_rebuilt);
        assert_eq!(cluster.on_disk(1).len(), 1);
        assert_eq!(fs::read(&cluster.on_disk(1)[0]).unwrap() != before, is_rebuilt);
        assert!(cluster.download(&file, &[1]).ok() == is_rebuilt.then_some(bytes));
    }
}

#[test]
fn any_lasting_error_is_damage_and_a_request_out_of_range_is_not() {
    let cluster = Cluster::new(2);
    let bytes = content(100_000);
    let file = save(&cluster.stores[0], &bytes, &[2]).unwrap();
    cluster.download(&StoredFile { size: ByteCount(200_000), ..file.clone() }, &[1, 2]).unwrap_err();
    assert!(cluster.damage.try_recv().is_err());
    // A link to itself gives ELOOP. It stands for errors such as EUCLEAN, which need a corrupt file system.
    let path = &cluster.on_disk(1)[0];
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
    cluster.runtime.block_on(cluster.stores[0].scrub_once());
    assert_eq!(cluster.damage.try_iter().collect::<Vec<_>>(), [(WorkerId(1), file.id)]);
    cluster.runtime.block_on(cluster.stores[0].fetch(&file)).unwrap();
    assert!(cluster.download(&file, &[1]).unwrap() == bytes);
}

#[test]
fn a_replica_whose_error_has_passed_is_intact_again_and_a_corrupt_one_is_not() {
    let cluster = Cluster::new(1);
    let store = cluster.stores[0].clone();
    let corrupt = save(&store, &content(100_000), &[]).unwrap();
    cluster.flip_a_bit(1, 100_000);
    let intact = save(&store, &content(100_000), &[]).unwrap();
    let folder = cluster.folder.path().join(WorkerId(1).to_string());
    let elsewhere = cluster.folder.path().join("elsewhere");
    fs::rename(&folder, &elsewhere).unwrap();
    cluster.runtime.block_on(store.scrub_once());
    assert_eq!(cluster.damage.try_iter().count(), 2);
    fs::rename(&elsewhere, &folder).unwrap();

    let scrubbed = store.clone();
    cluster.runtime.spawn(async move { scrubbed.scrub(None).await });
    let is_damaged = |id| store.inventory().iter().any(|status| status.meta.id == id && status.is_damaged);
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while is_damaged(intact.id) {
        assert!(std::time::Instant::now() < deadline, "the replica is still taken for damaged");
        std::thread::sleep(Duration::from_millis(50));
    }
    cluster.runtime.block_on(store.recheck_damaged());
    assert!(is_damaged(corrupt.id));
}

#[test]
fn a_verification_fails_unless_the_worker_has_every_page() {
    let cluster = Cluster::new(3);
    let file = save(&cluster.stores[0], &content(SEGMENT + 100_000), &[2]).unwrap();
    let verify =
        |worker: usize, size| cluster.runtime.block_on(cluster.stores[worker - 1].verify(file.id, size));
    assert!(verify(1, file.size).is_ok() && verify(2, file.size).is_ok());
    assert!(verify(3, file.size).is_err() && verify(1, ByteCount(1)).is_err());
    cluster.flip_a_bit(2, SEGMENT as u64 + 50_000);
    assert!(verify(1, file.size).is_ok() && verify(2, file.size).is_err());
    assert_eq!(cluster.damage.try_iter().collect::<Vec<_>>(), [(WorkerId(2), file.id)]);
}
