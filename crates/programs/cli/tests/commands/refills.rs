//! An emptied output is not refilled by its old requests, whether or not the cluster still has their results.

use std::time::Duration;

use tidewater_client::{Client, JobIdentity, ReadTarget, TableSnapshot};

use crate::common::{Cluster, Outcome, eventually, names_in};

const REPLACE: [&str; 2] = ["--partition-by=day", "--replace-partitions"];

fn expire_result(cluster: &Cluster, request_id: &str) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(vec![cluster.leader().address], Duration::from_secs(120), cluster.credentials());
    let id = JobIdentity::new(Some(request_id)).id;
    runtime.block_on(client.release_and_wait(id)).unwrap();
    eventually("the purge of the result", || {
        let opened = runtime.block_on(TableSnapshot::open(&client, ReadTarget::Result(id)));
        opened.map(|result| runtime.block_on(result.close())).err()
    });
}

/// Does `rm -r output/*`.
fn empty(output: &str) {
    for name in names_in(output).iter().filter(|name| !name.starts_with('.')) {
        let path = format!("{output}/{name}");
        std::fs::remove_dir_all(&path).or_else(|_| std::fs::remove_file(&path)).unwrap();
    }
}

fn export(cluster: &Cluster, command: &[&str], format: &str, request_id: &str) -> Outcome {
    let to = ["--output", &cluster.path(format), "--output-format", format, "--request-id", request_id];
    cluster.run(&[command, &to, &REPLACE].concat())
}

fn values(cluster: &Cluster, output: &str) -> String {
    cluster
        .run(&["run", &format!("SELECT n FROM '{output}' ORDER BY day"), "--format", "csv"])
        .succeeded()
        .stdout
}

#[test]
fn a_tiny_export_does_not_refill_its_output() {
    let cluster = &Cluster::start(1);
    for format in ["parquet", "delta"] {
        let output = &cluster.path(format);
        let night = ["run", "SELECT 1 AS day, 'old' AS n"];
        export(cluster, &night, format, format).succeeded();
        empty(output);
        export(cluster, &night, format, format).ended_with(4, "new request id");
        expire_result(cluster, format);
        export(cluster, &night, format, format).ended_with(4, "new request id");
        assert!(names_in(output).iter().all(|name| name.starts_with('.')));
        export(cluster, &["run", "SELECT 1 AS day, 'new' AS n"], format, &format!("new-{format}"))
            .succeeded();
        assert_eq!(values(cluster, output), "n\nnew\n");
    }
}
