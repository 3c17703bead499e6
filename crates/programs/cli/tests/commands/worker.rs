//! One worker's process: its folder, its port, and what it does when it is removed.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use crate::cluster::{check_trips, save_trips};
use crate::common::{
    Cluster, Machines, Running, Signal, Worker, duckdb, eventually, is_alive, peak_kib, tidewater,
    watch_memory,
};
use crate::{ENDLESS, TOTALS, TOTALS_CSV, endless, trips};

#[test]
fn a_folder_or_a_port_that_is_in_use_is_refused() {
    let cluster = Cluster::start(1);
    let first = cluster.leader();
    let node = |data: &str, listen: &str| {
        tidewater(&["node", "--open", "--data", data, "--listen", listen, "--memory", "64MiB"])
    };
    node(first.data_dir.to_str().unwrap(), "127.0.0.1:0").ended_with(1, "another worker is using");
    node(&cluster.path("second"), &first.address).ended_with(1, "could not listen");
}

#[test]
fn a_folder_of_another_format_is_refused_and_left_alone() {
    let cluster = Cluster::start(1);
    save_trips(&cluster);
    let worker = cluster.leader();
    worker.kill();
    let (ours, theirs) = (worker.data_dir.join("log/format-8"), worker.data_dir.join("log/format-1"));
    fs::rename(&ours, &theirs).unwrap();
    cluster.run(&["cluster", "up"]).ended_with(1, "another format");
    fs::rename(theirs, ours).unwrap();
    cluster.up();
    check_trips(&cluster);
}

#[test]
fn a_worker_that_a_job_needs_stays_for_its_grace_or_until_a_second_signal() {
    for (grace, signals) in [("1s", 1), ("1h", 2)] {
        let cluster = Cluster::with_environment(3, "64MiB", vec![("TIDEWATER_GRACE", grace.into())]);
        let job = cluster.run(&["run", ENDLESS, "--table", &endless(cluster.path("")), "--detach"]);
        let job = job.succeeded().stdout;
        let report = || cluster.run_json(&["job", "show", job.trim()]);
        eventually("a task on each", || (report()["stages"][0]["running"].as_u64() > Some(4)).then_some(()));
        let worker = cluster.workers().into_iter().find(|worker| !worker.leader).unwrap();
        worker.signal(Signal::TERM);
        if signals == 2 {
            std::thread::sleep(std::time::Duration::from_secs(1));
            assert!(is_alive(worker.pid.unwrap()));
            worker.signal(Signal::TERM);
        }
        eventually("its end", || worker.pid.filter(|&pid| !is_alive(pid)));
        eventually("its loss", || (report()["redone"]["lost_workers"][0] == *worker.id).then_some(()));
        assert_eq!(report()["state"], "running");
    }
}

#[test]
fn a_worker_waits_a_moment_for_its_last_process_to_let_go() {
    let cluster = Cluster::start(1);
    let worker = cluster.leader();
    worker.kill();
    let lock = fs::File::open(worker.data_dir.join("lock")).unwrap();
    lock.lock().unwrap();
    let up = cluster.spawn(&["cluster", "up"]);
    std::thread::sleep(std::time::Duration::from_millis(300));
    lock.unlock().unwrap();
    up.wait().succeeded();
}

#[test]
fn workers_that_share_a_label_refuse_to_save() {
    for (labels, code, words) in [
        (&["a"][..], 0, "only one replica, because the cluster has only one worker"),
        (&["a", "a"], 3, "--failure-domain"),
        (&["a", "a", "a", "b"], 0, "in 2 replicas"),
    ] {
        let machines = Machines::start(labels);
        let table = trips(machines.path(""));
        machines.run(&["run", TOTALS, "--table", &table, "--save", "totals"]).ended_with(code, words);
        let put = machines.run(&["table", "put", "t", &machines.path("trips.csv")]);
        put.ended_with(code, if labels.len() == 4 { "Stored" } else { words });
        let query = machines.run(&["run", TOTALS, "--table", &table, "--format", "csv"]);
        assert_eq!(query.succeeded().stdout, TOTALS_CSV);
        if labels.len() == 4 {
            machines.run(&["cluster", "drain", "w4"]).ended_with(3, "--failure-domain");
        }
    }
}

/// Opens a connection and completes the handshake, as a client of the same version would.
fn connect_with_handshake(address: &str, service: u8) -> TcpStream {
    let mut answer = Vec::new();
    let mut probe = TcpStream::connect(address).unwrap();
    probe.write_all(b"TIDEWR\xff\xff").unwrap();
    probe.read_to_end(&mut answer).unwrap();
    let hello = [&answer[..8], &[service], &[0; 24]].concat();
    eventually("a worker at its limit of connections to have room", || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(&hello).unwrap();
        stream.read_exact(&mut answer).is_ok().then_some(stream)
    })
}

#[test]
fn garbage_and_stalled_frames_neither_stop_a_worker_nor_breach_its_cap() {
    let machines = Machines::start(&["a"]);
    watch_memory(machines.pid(0));
    let mut noise = (1..).map(|n: u64| (n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8);
    let mut stalled = Vec::new();
    for service in 0..4 {
        for length in (0..200).chain([u32::MAX]) {
            let frame: Vec<u8> = length.to_le_bytes().into_iter().chain(noise.by_ref().take(200)).collect();
            let _ = connect_with_handshake(&machines.addresses[0], service).write_all(&frame);
        }
        // Together these would far exceed the cap, if the worker allocated each frame's declared length.
        for _ in 0..150 {
            let mut stream = connect_with_handshake(&machines.addresses[0], service);
            stream.set_nonblocking(true).unwrap();
            let _ = stream.write_all(&[&(1u32 << 20).to_le_bytes()[..], &[0; 900 << 10]].concat());
            stalled.push(stream);
        }
    }
    machines.run(&["cluster", "status"]).succeeded();
    drop(stalled);
    machines.put("t", 3);
    machines.check_rows("t", 3);
    let peak_kib = peak_kib(machines.pid(0));
    assert!(peak_kib <= 64 << 10, "{peak_kib} KiB");
}

#[test]
fn jobs_beside_a_very_long_list_of_files_stay_within_the_cap() {
    const FILES: usize = 32_000;
    let cluster = Cluster::start(3);
    let (many, scans) = (cluster.path(&"deep-".repeat(12)), cluster.path("scans"));
    fs::create_dir(&many).unwrap();
    let name = |n: usize| format!("{many}/part-{n:05}-{:032x}-c000.snappy.parquet", rand::random::<u128>());
    let first = name(0);
    duckdb(&format!("COPY (SELECT 2 AS n) TO '{first}'"));
    (1..FILES).for_each(|n| fs::hard_link(&first, name(n)).unwrap());
    tidewater(&["scans", "write", &scans, "--rows", "6000000"]).succeeded();
    let rollup = tidewater(&["scans", "sql"]).succeeded().stdout;

    let (table, sum) = (format!("t={many}"), "SELECT sum(n) AS n FROM t");
    let mut long = [(); 2].map(|()| cluster.spawn(&["run", sum, "--table", &table, "--format", "csv"]));
    while !long.iter_mut().all(Running::has_ended) {
        cluster.run(&["run", &rollup, "--table", &format!("scans={scans}"), "--save", "totals"]).succeeded();
    }
    for job in long {
        assert_eq!(job.wait().succeeded().stdout, format!("n\n{}\n", 2 * FILES));
    }
    let peaks: Vec<_> = cluster.workers().iter().map(Worker::peak_kib).collect();
    println!("peaks of {peaks:?} KiB");
    assert!(peaks.iter().all(|&peak| peak <= 64 << 10), "{peaks:?} KiB");
}

#[test]
fn a_reboot_while_another_of_three_is_down_says_what_to_do() {
    let cluster = Cluster::start(3);
    save_trips(&cluster);
    let workers = cluster.workers();
    workers[..2].iter().for_each(Worker::kill);
    let empty_memory = tempfile::tempdir_in(tidewater_data_folder::DEFAULT_RUNTIME_DIR).unwrap();
    let restart = |more: &[&str]| {
        let mut node = crate::common::node(&workers[1].data_dir, &workers[1].address);
        node.args(["--failure-domain", "second", "--credentials", &cluster.keys()]);
        Running::start(node.arg("--runtime-dir").arg(empty_memory.path()).args(more))
    };
    let unproven = restart(&[]);
    eventually("the advice", || {
        let outcome = cluster.run(&["table", "list", "--leader-timeout", "3s"]).ended_with(4, "no majority");
        outcome.stderr.contains(&format!("{} has restarted", workers[1].address)).then_some(())
    });
    drop(unproven);
    let _trusted = restart(&["--trust-disk"]);
    check_trips(&cluster);
}

#[test]
fn a_worker_that_was_removed_while_frozen_joins_again_as_a_new_one() {
    let cluster = Cluster::start(4);
    save_trips(&cluster);
    let frozen = cluster.workers().into_iter().find(|worker| !worker.leader).unwrap();
    frozen.signal(Signal::STOP);
    eventually("the removal", || {
        let outcome = cluster.run(&["cluster", "remove", &frozen.id]);
        (outcome.code == Some(0)).then_some(()).or_else(|| {
            outcome.ended_with(2, "is not down");
            None
        })
    });
    let others = || {
        let workers = cluster.workers();
        assert!(workers.iter().all(|worker| worker.id != frozen.id), "{workers:#?}");
        workers
    };
    others();
    frozen.signal(Signal::CONT);
    // While the worker is rejoining, it is not listed at all.
    let is_whole = |workers: &Vec<Worker>| workers.iter().filter(|worker| worker.state == "up").count() == 4;
    let workers = eventually("its return", || Some(others()).filter(is_whole));
    let back = workers.iter().find(|worker| worker.address == frozen.address).unwrap();
    assert_eq!((workers.len(), back.pid), (4, frozen.pid));
    eventually("three copies", || (cluster.run_json(&["table", "list"])[0]["copies"] == 3).then_some(()));
    check_trips(&cluster);
}
