//! Tests of the ledger of disk space, on disks whose reports follow their files a second late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_control::protocol::{ClientReply, ClientRequest, UploadRequest};
use tidewater_control::{ControlEvent, WorkerResources};
use tidewater_types::{ByteCount, FileId, JobId, JobState, StoredFile};

use crate::client::{READER, plan};
use crate::cluster::{SECOND, TestCluster};

const FILE_MIB: u64 = 10;
/// What replicas leave of a disk, and a little that no file fits in.
const RESERVE_MIB: u64 = 17;

/// A cluster whose machines each have one disk and one failure domain. Sizes are counted in files.
struct Disks {
    cluster: TestCluster,
    workers_per_disk: usize,
    sizes: Vec<u64>,
    files: Vec<FileId>,
}

impl Disks {
    fn new(disks: usize, workers_per_disk: usize, size: u64) -> Self {
        let cluster = TestCluster::with_containers(disks * workers_per_disk, Some(workers_per_disk));
        let mut new = Self { cluster, workers_per_disk, sizes: vec![size; disks], files: Vec::new() };
        new.run_for(2);
        new
    }

    fn put(&mut self, tables: usize, files: u32) {
        for _ in 0..tables {
            let (id, mut table) = self.cluster.upload(files);
            table.files.iter_mut().for_each(|file| file.size = ByteCount::mib(FILE_MIB));
            self.files.extend(table.files.iter().map(|file| file.id));
            assert_eq!(self.cluster.publish(id, &format!("t{}", self.files.len()), table), ClientReply::Done);
        }
        self.run_for(2);
    }

    fn held(&self) -> Vec<BTreeSet<FileId>> {
        self.cluster.machines.iter().map(|machine| machine.disk.files.keys().copied().collect()).collect()
    }

    fn used(&self) -> Vec<u64> {
        let disks = self.cluster.machines.chunks(self.workers_per_disk);
        disks.map(|workers| workers.iter().map(|it| it.disk.files.len() as u64).sum()).collect()
    }

    fn workers_of(&self, disk: usize) -> std::ops::Range<usize> {
        disk * self.workers_per_disk..(disk + 1) * self.workers_per_disk
    }

    /// The first disks after the leader's.
    fn others(&self, count: usize) -> Vec<usize> {
        let first = self.cluster.leader().unwrap() / self.workers_per_disk + 1;
        Vec::from_iter((first..first + count).map(|disk| disk % self.sizes.len()))
    }

    fn crash(&mut self, disks: &[usize]) {
        disks.iter().for_each(|&disk| self.workers_of(disk).for_each(|index| self.cluster.crash(index)));
    }

    fn restart(&mut self, disks: &[usize]) {
        for index in Vec::from_iter(disks.iter().flat_map(|&disk| self.workers_of(disk))) {
            self.cluster.machines[index].disk.is_log_current = true;
            self.cluster.restart(index);
        }
        self.report();
    }

    fn report(&mut self) {
        for (disk, used) in self.used().into_iter().enumerate() {
            let resources = WorkerResources {
                device: disk as u64,
                free_disk: ByteCount::mib(RESERVE_MIB + self.sizes[disk].saturating_sub(used) * FILE_MIB),
                disk_size: ByteCount::mib(RESERVE_MIB + self.sizes[disk] * FILE_MIB),
                ..WorkerResources::default()
            };
            self.workers_of(disk)
                .for_each(|index| self.cluster.inject(index, ControlEvent::Resources(resources)));
        }
    }

    /// Returns the most that each disk held. No file may ever be on fewer than three disks, since none is lost here.
    fn run_for(&mut self, seconds: u64) -> Vec<u64> {
        let mut most = self.used();
        for _ in 0..seconds {
            self.report();
            for _ in 0..10 {
                self.cluster.run_for(SECOND / 10);
                most.iter_mut().zip(self.used()).for_each(|(most, used)| *most = used.max(*most));
                let disks = self.disks_of_files(|_| true);
                assert!(self.files.iter().all(|file| disks[file].len() >= 3));
            }
        }
        most
    }

    fn disks_of_files(&self, counts: impl Fn(usize) -> bool) -> BTreeMap<FileId, BTreeSet<usize>> {
        let mut disks = BTreeMap::<_, BTreeSet<_>>::new();
        for (index, machine) in self.cluster.machines.iter().enumerate().filter(|&(index, _)| counts(index)) {
            for &file in machine.disk.files.keys() {
                disks.entry(file).or_default().insert(index / self.workers_per_disk);
            }
        }
        disks
    }

    /// Counts the files that are on exactly this many running machines.
    fn files_on(&self, machines: usize) -> usize {
        let disks = self.disks_of_files(|index| self.cluster.machines[index].control.is_some());
        disks.values().filter(|disks| disks.len() == machines).count()
    }
}

#[test]
fn while_a_third_is_away_only_last_replicas_are_copied_into_the_room_of_a_job() {
    let mut disks = Disks::new(9, 2, 160);
    disks.put(1, 240);
    let before = disks.held();
    let mut night = plan(100_000, 200, None);
    night.peak_disk = ByteCount::mib(480 * FILE_MIB);
    disks.cluster.submit(night);
    disks.run_for(1);
    let away = disks.others(3);
    disks.crash(&away);
    let alone = disks.files_on(1);
    disks.run_for(25);
    assert!(alone > 20 && disks.files_on(1) == 0);
    assert_eq!(disks.cluster.files(), 720 + alone);

    disks.restart(&away);
    disks.run_for(30);
    assert!(disks.held() == before);
}

#[test]
fn workers_that_share_a_disk_do_not_each_promise_its_room() {
    let mut disks = Disks::new(6, 4, 1000);
    disks.put(1, 240);
    let before = disks.used();
    disks.sizes = Vec::from_iter(before.iter().map(|used| used + 20));
    disks.run_for(2);
    disks.crash(&disks.others(1));
    let taken = Vec::from_iter(disks.run_for(30).iter().zip(before).map(|(most, before)| most - before));
    assert!(taken.iter().all(|&taken| taken <= 6) && taken.iter().sum::<u64>() >= 20, "{taken:?}");
}

#[test]
fn a_new_leader_gives_returning_holders_their_places_back_and_copies_nothing() {
    let mut disks = Disks::new(7, 1, 200);
    disks.put(20, 5);
    let before = disks.held();
    let away = disks.others(1);
    disks.crash(&away);
    disks.run_for(20);
    assert_eq!(disks.files_on(3), 100);
    disks.restart(&[disks.cluster.leader().unwrap()]);
    disks.run_for(10);
    disks.cluster.machines.iter_mut().for_each(|machine| machine.fails_fetches = true);
    disks.restart(&away);
    disks.cluster.machines[away[0]].fails_fetches = true;
    disks.run_for(20);
    assert!(disks.held() == before);
}

#[test]
fn a_new_worker_gets_its_share_of_many_small_tables() {
    let mut disks = Disks::new(5, 1, 200);
    disks.put(40, 2);
    disks.cluster.add();
    disks.sizes.push(200);
    disks.run_for(30);
    assert!(disks.used()[5] >= 30 && disks.cluster.files() == 240, "{:?}", disks.used());
}

#[test]
fn a_disk_that_is_much_fuller_than_the_others_gives_up_replicas_and_then_none_moves() {
    let mut disks = Disks::new(8, 2, 200);
    disks.put(4, 60);
    disks.sizes[3] = 95;
    disks.run_for(60);
    let (used, held) = (disks.used(), disks.held());
    assert!((50..=70).contains(&used[3]) && used.iter().sum::<u64>() == 720, "{used:?}");
    disks.run_for(60);
    assert!(disks.held() == held);
}

#[test]
fn a_file_for_which_no_disk_has_room_does_not_hold_up_rebalancing() {
    let mut disks = Disks::new(4, 1, 1000);
    disks.put(1, 60);
    let (id, mut table) = disks.cluster.upload(1);
    table.files[0].size = ByteCount::mib(2000 * FILE_MIB);
    table.files[0].holders.pop();
    assert_eq!(disks.cluster.publish(id, "huge", table), ClientReply::Done);
    disks.cluster.add();
    disks.sizes.push(1000);
    disks.run_for(30);
    assert!(disks.used()[4] >= 20, "{:?}", disks.used());
}

#[test]
fn last_replicas_do_not_wait_for_a_target_whose_disk_hangs() {
    for hung in 0..7 {
        let mut disks = Disks::new(9, 1, 1000);
        disks.put(1, 180);
        let away = disks.others(9);
        disks.cluster.machines[away[2 + hung]].hangs_fetches = true;
        disks.crash(&away[..2]);
        disks.run_for(12);
        assert_eq!(disks.files_on(1), 0);
    }
}

#[test]
fn an_upload_goes_to_the_disks_that_have_room_for_it_and_counts_its_own_files() {
    let mut disks = Disks::new(12, 1, 0);
    disks.sizes[6..].fill(4);
    disks.run_for(2);
    let (id, as_of) = (JobId(disks.cluster.next_id()), disks.cluster.cluster_status().as_of);
    let upload = UploadRequest {
        files: 7,
        file_size: ByteCount::mib(FILE_MIB),
        ..UploadRequest::new(id, as_of, 3, ByteCount::mib(7 * FILE_MIB))
    };
    let ClientReply::Copysets(copysets) = disks.cluster.request(ClientRequest::Upload(upload)) else {
        panic!()
    };
    let mut taken = [0; 12];
    copysets.concat().into_iter().for_each(|holder| taken[disks.cluster.index_of(holder)] += 1);
    assert!(taken.iter().zip(&disks.sizes).all(|(taken, size)| taken <= size), "{taken:?}");
    assert_eq!(taken.iter().sum::<u64>(), 21);
}

/// Machines and leaders come and go at random, for less time than it takes to give one up.
#[test]
fn no_disk_is_overfilled_under_random_absences_and_every_surplus_goes_after_them() {
    for seed in 0..6 {
        let mut disks = Disks::new(7, 2, 110);
        disks.put(8, 20);
        let mut state: u64 = seed;
        let mut draw = |count: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) % count
        };
        for _ in 0..6 {
            let away = Vec::from_iter(BTreeSet::from_iter((0..=draw(3)).map(|_| draw(7) as usize)));
            disks.cluster.fetch_delay = Duration::from_millis(draw(300));
            disks.crash(&away);
            let mut most = disks.run_for(1 + draw(20));
            disks.restart(&away);
            most.extend(disks.run_for(1 + draw(10)));
            assert!(most.iter().all(|&most| most <= 110), "seed {seed}: {most:?}");
        }
        disks.run_for(40);
        assert_eq!((disks.files_on(3), disks.cluster.files()), (160, 480), "seed {seed}");
    }
}

fn restart_the_leader(cluster: &mut TestCluster) {
    let leader = cluster.leader().unwrap();
    cluster.machines[leader].disk.is_log_current = true;
    cluster.restart(leader);
    cluster.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
}

#[test]
fn a_dropped_table_frees_its_space_under_leaders_that_last_five_seconds() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 2);
    restart_the_leader(&mut cluster);
    cluster.drop_table("scans");
    for _ in 0..6 {
        cluster.run_for(5 * SECOND);
        restart_the_leader(&mut cluster);
    }
    assert_eq!(cluster.files(), 0);
}

/// Each renewal comes after entries have counted the version as unread for most of a lease, and its leader dies right after it.
#[test]
fn a_reader_that_is_never_silent_for_a_whole_lease_keeps_a_dropped_table_under_any_leaders() {
    let mut cluster = TestCluster::new(3);
    cluster.put("scans", 2);
    let (version, _) = cluster.open("scans").unwrap();
    cluster.drop_table("scans");
    for _ in 0..5 {
        let renewed = cluster.now;
        for _ in 0..2 {
            restart_the_leader(&mut cluster);
            cluster.run_for(4 * SECOND);
        }
        cluster.run_for((renewed + 14 * SECOND).saturating_sub(cluster.now));
        assert_eq!(cluster.request(ClientRequest::Renew { version, reader: READER }), ClientReply::Done);
    }
    assert_eq!(cluster.files(), 6);
}

#[test]
fn a_save_that_is_short_of_room_deletes_the_files_of_redone_tasks_and_keeps_its_own() {
    for is_leader in [false, true] {
        let mut cluster = TestCluster::new(3);
        let mut save = plan(4, 500, Some("saved"));
        save.destination.replicas = 2;
        save.exchanges[0].ranges = 120;
        let job = cluster.submit(save);
        cluster.run_until(30 * SECOND, |cluster| cluster.files() >= 60);
        let lost = if is_leader { cluster.leader().unwrap() } else { cluster.follower() };
        let strays = Vec::from_iter(cluster.machines[lost].disk.files.keys().copied());
        cluster.crash(lost);
        for index in 0..3 {
            let free_disk = ByteCount::mib(16) + ByteCount(1000);
            let resources = WorkerResources { device: index as u64, free_disk, ..WorkerResources::default() };
            cluster.inject(index, ControlEvent::Resources(resources));
        }
        cluster.run_until(10 * SECOND, |cluster| strays.iter().all(|&file| cluster.replicas(file) == 0));
        assert_eq!(cluster.report(ClientRequest::Job(job)).state, JobState::Running);
        let survivor = &cluster.machines[(lost + 1) % 3].disk;
        let kept = Vec::from_iter(survivor.files.keys().copied().filter(|&file| cluster.replicas(file) == 2));
        cluster.finish(job);
        let (_, table) = cluster.open("saved").unwrap();
        assert!(table.files.len() == 120 && table.files.iter().all(|file| cluster.replicas(file.id) == 2));
        assert!(kept.len() > 10 && kept.iter().all(|&id| table.files.iter().any(|file| file.id == id)));
    }
}

#[test]
fn a_loss_while_the_commit_of_a_save_is_pending_deletes_none_of_its_files() {
    let mut cluster = TestCluster::new(3);
    let leader = cluster.leader().unwrap();
    let [lost, late] = [1, 2].map(|step| (leader + step) % 3);
    for index in 0..3 {
        let free_disk = ByteCount::mib(16) + ByteCount(1000);
        let resources = WorkerResources { device: index as u64, free_disk, ..WorkerResources::default() };
        cluster.inject(index, ControlEvent::Resources(resources));
    }
    let mut save = plan(4, 100, Some("saved"));
    save.destination.replicas = 2;
    save.exchanges[0].ranges = 12;
    let job = cluster.submit(save);
    cluster.run_until(10 * SECOND, |cluster| cluster.files() > 0);
    // The commit is proposed, but no follower can write it for longer than it takes to notice a death.
    [lost, late].into_iter().for_each(|index| cluster.machines[index].write_delay = 7 * SECOND);
    let last_entry = |cluster: &TestCluster| cluster.machines[leader].disk.log_bytes;
    cluster.run_until(10 * SECOND, |cluster| cluster.files() == 24);
    let before = last_entry(&cluster);
    cluster.run_until(SECOND, |cluster| last_entry(cluster) != before);
    let survivors =
        |cluster: &TestCluster| [leader, late].map(|index| cluster.machines[index].disk.files.clone());
    let written = survivors(&cluster);
    cluster.crash(lost);
    cluster.machines[late].write_delay = Duration::ZERO;
    cluster.run_until(6 * SECOND, |cluster| !cluster.deaths.is_empty());
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.leader(), Some(leader));
    assert_eq!(survivors(&cluster), written);

    cluster.finish(job);
    let (_, table) = cluster.open("saved").unwrap();
    assert_eq!(table.files.len(), 12);
    assert!(table.files.iter().all(|file| written.iter().any(|files| files.contains_key(&file.id))));
    assert!(table.files.iter().all(|file| cluster.replicas(file.id) > 0));
}

#[test]
fn no_stand_in_stays_if_a_table_wants_more_replicas_than_there_are_failure_domains() {
    for (domains, replicas) in [(2, 3), (3, 4)] {
        let mut cluster = TestCluster::with_containers(3 * domains, Some(3));
        let (id, table) = cluster.upload_replicas(60, replicas);
        assert_eq!(cluster.publish(id, "scans", table), ClientReply::Done);
        let lost = cluster.follower();
        cluster.crash(lost);
        cluster.run_for(20 * SECOND);
        cluster.restart(lost);
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.files(), 60 * domains);
        assert!(cluster.machines[lost].disk.files.len() >= 18);
        let logged = |cluster: &TestCluster| cluster.machines[0].disk.log.as_ref().unwrap().commit_index();
        let before = logged(&cluster);
        cluster.run_for(10 * SECOND);
        assert_eq!(logged(&cluster), before);
    }
}

#[test]
fn a_worker_that_is_drained_just_as_it_is_filled_leaves_with_an_empty_folder() {
    for delay in (0..30).map(|step| step * SECOND / 20) {
        let mut cluster = TestCluster::new(4);
        cluster.put("scans", 40);
        cluster.fetch_delay = SECOND / 2;
        let added = cluster.add();
        cluster.wait_until_up(5);
        cluster.run_for(delay);
        crate::repair::drain(&mut cluster, added);
        crate::repair::finish_drain(&mut cluster, added);
    }
}

#[test]
fn a_tight_disk_is_relieved_between_small_jobs() {
    let mut disks = Disks::new(8, 1, 200);
    disks.put(4, 60);
    disks.sizes[3] = 95;
    for _ in 0..30 {
        disks.cluster.submit(plan(1, 400, None));
        disks.run_for(2);
    }
    let table = BTreeSet::from_iter(disks.files.iter().copied());
    assert!(disks.held()[3].intersection(&table).count() <= 70);
}

#[test]
fn urgent_copies_exceed_the_room_of_a_disk_by_no_more_than_its_late_report_hides() {
    let mut disks = Disks::new(6, 4, 1000);
    disks.put(1, 480);
    disks.sizes = Vec::from_iter(disks.used().iter().map(|used| used + 5));
    disks.run_for(2);
    disks.crash(&disks.others(2));
    let most = disks.run_for(20);
    assert!(
        most.iter().zip(&disks.sizes).all(|(&most, size)| most <= size + 4),
        "{most:?} of {:?}",
        disks.sizes
    );
    assert!(disks.cluster.files() >= 1440 + 16);
}

#[test]
fn a_surplus_replica_stays_while_the_live_holders_are_in_one_failure_domain() {
    let mut cluster = TestCluster::with_containers(6, Some(2));
    cluster.machines.iter_mut().for_each(|machine| machine.fails_fetches = true);
    let (id, mut table) = cluster.upload(0);
    let file = FileId(cluster.next_id());
    [0, 1, 4].into_iter().for_each(|index| cluster.store(index, file, id));
    let holders = [0, 1, 4].map(|index| cluster.id(index)).into();
    table.files.push(StoredFile { id: file, size: ByteCount(100), rows: 1, holders });
    assert_eq!(cluster.publish(id, "scans", table), ClientReply::Done);
    cluster.crash(4);
    cluster.run_for(10 * SECOND);
    // One of these may be the target of a move, which keeps its replica anyway.
    [2, 3].into_iter().for_each(|index| cluster.store(index, file, id));
    for _ in 0..60 {
        cluster.run_for(SECOND);
        assert!(cluster.machines[3].disk.files.contains_key(&file));
        assert!(cluster.machines[2].disk.files.contains_key(&file));
    }
}

#[test]
fn moves_to_a_disk_that_turns_out_to_be_full_are_called_off() {
    let mut disks = Disks::new(4, 1, 200);
    disks.put(1, 60);
    let added = disks.cluster.add();
    disks.cluster.machines[added].fails_fetches = true;
    disks.sizes.push(200);
    disks.run_for(5);
    disks.sizes[added] = 0;
    disks.run_for(5);
    disks.cluster.machines[added].fails_fetches = false;
    assert_eq!(disks.run_for(15)[added], 0);
}
