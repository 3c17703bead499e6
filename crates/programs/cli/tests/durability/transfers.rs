//! Reads and uploads whose replicas move or die while they are in progress.

use std::time::Duration;

use tidewater_client::{Client, ReadTarget, TableSnapshot};
use tokio::runtime::Runtime;

use crate::common::{Machines, eventually};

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
