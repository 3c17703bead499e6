//! An emptied output is refilled by its old requests, after their results have left the cluster.

use std::time::Duration;

use tidewater_client::{Client, JobIdentity, ReadTarget, TableSnapshot};

use crate::common::{Cluster, eventually, names_in};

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

fn export(cluster: &Cluster, command: &[&str], format: &str, request_id: &str) {
    let to = ["--output", &cluster.path(format), "--output-format", format, "--request-id", request_id];
    cluster.run(&[command, &to, &REPLACE].concat()).succeeded();
}

fn values(cluster: &Cluster, output: &str) -> String {
    cluster
        .run(&["run", &format!("SELECT n FROM '{output}' ORDER BY day"), "--format", "csv"])
        .succeeded()
        .stdout
}

#[test]
fn a_tiny_export_refills_its_output_after_its_result_has_expired() {
    let cluster = &Cluster::start(1);
    for format in ["parquet", "delta"] {
        let output = &cluster.path(format);
        let night = ["run", "SELECT 1 AS day, now() AS n"];
        export(cluster, &night, format, format);
        let first = values(cluster, output);
        expire_result(cluster, format);
        empty(output);
        for _ in 0..2 {
            export(cluster, &night, format, format);
            assert_eq!(values(cluster, output), first);
        }
    }
}

#[test]
fn a_refill_keeps_its_place_among_the_requests() {
    let cluster = &Cluster::start(1);
    for format in ["parquet", "delta"] {
        let (output, fix) = (&cluster.path(format), &format!("fix-{format}"));
        let night = ["run", "SELECT day, 'old' AS n FROM (VALUES (1), (2)) t(day)"];
        export(cluster, &night, format, format);
        expire_result(cluster, format);
        cluster.run(&["run", "SELECT 2 AS day, 'new' AS n", "--detach", "--request-id", fix]).succeeded();
        let mut deliveries = [(night, format), (["job", "wait"], fix)];
        for _ in 0..2 {
            empty(output);
            deliveries.iter().for_each(|(command, request_id)| export(cluster, command, format, request_id));
            assert_eq!(values(cluster, output), "n\nold\nnew\n", "{format}, {deliveries:?}");
            deliveries.reverse();
        }
    }
}
