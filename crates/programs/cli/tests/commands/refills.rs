//! An emptied output is refilled by its old requests, after their results have left the cluster.

use std::time::Duration;

use tidewater_client::{Client, JobIdentity, ReadTarget, TableSnapshot};

use crate::common::{Cluster, eventually};

#[test]
fn a_tiny_export_refills_its_output_after_its_result_has_expired() {
    let cluster = Cluster::start(1);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(vec![cluster.leader().address], Duration::from_secs(120), cluster.credentials());
    let output = cluster.path("out");
    let options =
        ["--output", &output, "--partition-by", "day", "--replace-partitions", "--request-id", "night"];
    let export = [&["run", "SELECT 1 AS day, 7 AS n"][..], &options].concat();
    cluster.run(&export).succeeded();
    let id = JobIdentity::new(Some("night")).id;
    runtime.block_on(client.release_and_wait(id)).unwrap();
    eventually("the purge of the result", || {
        let opened = runtime.block_on(TableSnapshot::open(&client, ReadTarget::Result(id)));
        opened.map(|result| runtime.block_on(result.close())).err()
    });
    std::fs::remove_dir_all(format!("{output}/day=1")).unwrap();
    _ = std::fs::remove_file(format!("{output}/_SUCCESS"));
    for _ in 0..2 {
        cluster.run(&export).succeeded();
        let rows = cluster.run(&["run", &format!("SELECT n FROM '{output}'"), "--format", "csv"]).succeeded();
        assert_eq!(rows.stdout, "n\n7\n");
    }
}
