//! Reads and uploads whose replicas move or die while they are in progress.

use std::cell::{OnceCell, RefCell};
use std::sync::Once;
use std::time::Duration;

use tidewater_client::{Client, ReadTarget, TableSnapshot, upload_files};
use tidewater_control::protocol::REQUEST_TIMEOUT;
use tidewater_types::OutputDestination;
use tokio::runtime::Runtime;
use tokio::time::timeout;

use crate::common::{Machines, Signal, eventually, names_in};

fn connect(machines: &Machines, runtime: &Runtime) -> Client {
    let _inside = runtime.enter();
    Client::new(machines.addresses.clone(), Duration::from_secs(60), None)
}

#[test]
fn a_reader_follows_the_replicas_of_a_replaced_table_to_other_workers() {
    let machines = Machines::start(&["a", "b", "c", "d", "e"]);
    machines.run(&["table", "put", "t", &machines.numbers(1000), "--replicas", "2"]).succeeded();
    let runtime = Runtime::new().unwrap();
    let client = connect(&machines, &runtime);
    let snapshot = runtime.block_on(TableSnapshot::open(&client, ReadTarget::Table("t".into()))).unwrap();
    for &holder in &snapshot.manifest().files[0].holders {
        runtime.block_on(client.drain(holder)).unwrap();
        eventually("the holder to leave", || {
            let workers = runtime.block_on(client.cluster()).ok()?.workers;
            workers.iter().all(|worker| worker.member.id != holder).then_some(())
        });
        eventually("the holder to exit", || {
            let answering = machines.addresses.iter().filter(|it| runtime.block_on(client.is_answering(it)));
            (answering.count() == runtime.block_on(client.cluster()).ok()?.workers.len()).then_some(())
        });
    }
    machines.put("t", 10);
    assert_eq!(snapshot.batches().map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 1000);
}

#[test]
fn an_upload_outlasts_two_holders_that_die_before_its_commit() {
    let machines = Machines::start(&["a", "b", "c", "d", "e"]);
    let path = machines.numbers(1000);
    let runtime = Runtime::new().unwrap();
    let client = connect(&machines, &runtime);
    let status = runtime.block_on(client.cluster()).unwrap();
    let leader = &status.workers.iter().find(|worker| worker.member.id == status.leader).unwrap().member;
    let machines = RefCell::new(machines);
    let killed = Once::new();
    let kill_two_holders = |_, _| {
        killed.call_once(|| {
            let mut machines = machines.borrow_mut();
            let holds = |&worker: &usize| !names_in(machines.data(worker).join("files")).is_empty();
            let followers = (0..5).filter(|&worker| machines.addresses[worker] != leader.address);
            let holders = Vec::from_iter(followers.filter(holds));
            holders[..2].iter().for_each(|&worker| machines.kill(worker));
        })
    };
    let destination = OutputDestination::new(Some("t".into()), 3);
    runtime.block_on(upload_files(&client, destination, &path, None, kill_two_holders)).unwrap();
    machines.borrow().check_rows("t", 1000);
}

#[test]
fn an_upload_outlasts_holders_that_are_back_when_its_client_hears_the_refusal() {
    let machines = Machines::start(&["a", "b", "c", "d", "e"]);
    let path = machines.numbers(1000);
    let runtime = Runtime::new().unwrap();
    let client = connect(&machines, &runtime);
    let status = runtime.block_on(client.cluster()).unwrap();
    let leader = &status.workers.iter().find(|worker| worker.member.id == status.leader).unwrap().member;
    let paused = OnceCell::new();
    let pause_two_holders = |_, _| {
        paused.get_or_init(|| {
            let holds = |&worker: &usize| !names_in(machines.data(worker).join("files")).is_empty();
            let followers = (0..5).filter(|&worker| machines.addresses[worker] != leader.address);
            let holders = Vec::from_iter(followers.filter(holds).take(2));
            holders.iter().for_each(|&worker| machines.signal(worker, Signal::STOP));
            holders
        });
    };
    let destination = OutputDestination::new(Some("t".into()), 3);
    let mut upload = std::pin::pin!(upload_files(&client, destination, &path, None, pause_two_holders));
    let mut run_for = |time| assert!(runtime.block_on(async { timeout(time, &mut upload).await }).is_err());
    while paused.get().is_none() {
        run_for(Duration::from_millis(100));
    }
    // The commit is sent, and the client then stands still until the leader has given up and the holders are back.
    run_for(Duration::from_secs(1));
    std::thread::sleep(REQUEST_TIMEOUT);
    paused.get().unwrap().iter().for_each(|&worker| machines.signal(worker, Signal::CONT));
    machines.await_all_up();
    runtime.block_on(upload).unwrap();
    machines.check_rows("t", 1000);
}

#[test]
fn an_upload_outlasts_two_holders_and_the_leader_that_was_sent_its_commit() {
    let machines = Machines::start(&["a", "b", "c", "d", "e", "f", "g"]);
    let path = machines.numbers(1000);
    let runtime = Runtime::new().unwrap();
    let client = connect(&machines, &runtime);
    let status = runtime.block_on(client.cluster()).unwrap();
    let leader = &status.workers.iter().find(|worker| worker.member.id == status.leader).unwrap().member;
    let leader = machines.addresses.iter().position(|address| *address == leader.address).unwrap();
    let machines = RefCell::new(machines);
    let killed = Once::new();
    let kill_two_holders = |_, _| {
        killed.call_once(|| {
            let mut machines = machines.borrow_mut();
            let holds = |&worker: &usize| !names_in(machines.data(worker).join("files")).is_empty();
            let holders = Vec::from_iter((0..7).filter(|&worker| worker != leader).filter(holds));
            holders[..2].iter().for_each(|&worker| machines.kill(worker));
        })
    };
    let destination = OutputDestination::new(Some("t".into()), 3);
    let mut upload = std::pin::pin!(upload_files(&client, destination, &path, None, kill_two_holders));
    let mut run_for = |time| assert!(runtime.block_on(async { timeout(time, &mut upload).await }).is_err());
    while !killed.is_completed() {
        run_for(Duration::from_millis(100));
    }
    run_for(Duration::from_millis(500));
    machines.borrow_mut().kill(leader);
    runtime.block_on(upload).unwrap();
    machines.borrow().check_rows("t", 1000);
}
