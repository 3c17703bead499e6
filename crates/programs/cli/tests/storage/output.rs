//! Output to S3 is atomic for a reader that waits for `_SUCCESS`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::answer;
use crate::common::{Running, command, eventually};
use crate::proxy::Fault;
use crate::server::Server;

const ROWS: &str = "SELECT n, word, count(*) AS copies FROM t GROUP BY n, word";

/// The input has 600,000 distinct rows, which as one file need a multipart upload.
fn server_with_input() -> (Server, String) {
    let server = Server::start();
    server.python("duckdb.sql(\"COPY (SELECT i AS n, md5(i::VARCHAR) AS word FROM range(600000) t(i)) TO 'in.parquet'\")");
    let table = format!("t={}", server.path("in.parquet"));
    (server, table)
}

/// Reads a folder as pyarrow does, and also by the list in its `_SUCCESS`.
#[track_caller]
fn check_whole(server: &Server, folder: &str) {
    let text = server.python(&format!(
        r#"
got, want = read('{folder}').select(['n', 'word']), pq.read_table('in.parquet')
assert got.sort_by('n').equals(want), got
print(s3.open_input_stream('lake/{folder}/_SUCCESS').read().decode(), end='')"#
    ));
    assert_eq!(
        Vec::from_iter(["_STARTED", "_SUCCESS"].into_iter().chain(text.lines())),
        server.names(folder)
    );
}

/// Starts a client, and kills it once it has written so many objects and is waiting to write another.
fn kill_after(server: &Server, writes: usize, start: impl FnOnce() -> Running) {
    let seen = Arc::new(AtomicUsize::new(0));
    let counted = seen.clone();
    server.proxy.set(move |head| {
        let is_new = head.starts_with("PUT") && !head.contains("_STARTED");
        let is_held = is_new && (head.contains("_SUCCESS") || counted.load(SeqCst) >= writes);
        counted.fetch_add(if is_held { 1000 } else { is_new.into() }, SeqCst);
        if is_held { Fault::Ignore } else { Fault::None }
    });
    let client = start();
    eventually("a write to be held", || (seen.load(SeqCst) >= 1000).then_some(()));
    drop(client);
    server.proxy.set(|_| Fault::None);
}

#[test]
fn results_and_tables_go_out_through_errors_and_lost_answers() {
    let (server, table) = server_with_input();
    let (cluster, writes) = (server.cluster(3), AtomicUsize::new(0));
    server.proxy.set(move |head| match head.starts_with("PUT").then(|| writes.fetch_add(1, SeqCst) % 4) {
        Some(0) => Fault::DropResponse,
        Some(2) => Fault::error("503 Service Unavailable", "SlowDown"),
        _ => Fault::None,
    });
    let run = |sql: &str, output| cluster.run(&["run", sql, "--table", &table, "--output", output]);
    run(ROWS, "s3://lake/night/a=1").succeeded();
    check_whole(&server, "night/a=1");
    run(ROWS, "s3://lake/night/a=1").ended_with(2, "is not empty, as it holds the output of job");
    run(ROWS, "s3://lake/night").ended_with(2, "is not empty");

    run(&format!("{ROWS} HAVING count(*) > 1"), "s3://lake/none/").succeeded();
    let none = server.python("t = read('none'); print(len(t), *t.column_names)");
    assert_eq!(none, "0 n word copies\n");
    run("SELECT sum(1 / (n - 7)) FROM t", "s3://lake/failed").ended_with(1, "ivide by zero");
    assert!(server.names("failed").is_empty());

    cluster.run(&["table", "put", "t", &server.path("in.parquet")]).succeeded();
    cluster.run(&["table", "get", "t", "s3://lake/t"]).succeeded();
    check_whole(&server, "t");
    assert_eq!(answer(&cluster, "SELECT count(*) FROM u", &["--table", "u=s3://lake/t"]).0, ["600000"]);
}

#[test]
fn a_client_that_was_killed_is_finished_by_its_retry_and_by_nobody_else() {
    let (server, table) = server_with_input();
    let cluster = server.cluster(3);
    let run = |id| ["run", ROWS, "--table", &table, "--output", "s3://lake/out", "--request-id", id];
    for writes in [0, 1, 999] {
        kill_after(&server, writes, || cluster.spawn(&run("tonight")));
        assert!(!server.names("out").contains(&"_SUCCESS".into()));
    }
    assert!(server.names("out").len() > 2, "{:?}", server.names("out"));
    cluster.run(&run("another")).ended_with(4, "holds the unfinished output of job");
    cluster.run(&["run", "SELECT count(*) FROM t", "--table", "t=s3://lake/out"]).ended_with(2, "not whole");

    for retry in [(); 2].map(|()| cluster.spawn(&run("tonight"))) {
        retry.wait().succeeded();
    }
    cluster.run(&run("tonight")).succeeded();
    check_whole(&server, "out");
    assert_eq!(cluster.run_json(&["job", "list"]).as_array().unwrap().len(), 1);
}

/// A new cluster does not know the first job, so the job runs again and its files have other names.
#[test]
fn a_retry_on_a_new_cluster_leaves_nothing_of_the_first_result() {
    let (server, table) = server_with_input();
    let start = |workers| {
        let mut run = command(&["run", ROWS, "--table", &table, "--output", "s3://lake/out"]);
        run.args(["--request-id", "tonight", "--workers", workers, "--memory", "64MiB"]);
        Running::start(run.envs(server.environment()))
    };
    kill_after(&server, 999, || start("3"));
    let first = server.names("out");
    start("2").wait().succeeded();
    check_whole(&server, "out");
    assert!(first.len() > 1 && !server.names("out").contains(&first[1]));
}

/// A new cluster does not know the request id, so the folder's marker must detect the reuse.
#[test]
fn a_request_id_reused_on_a_new_cluster_does_not_pass_off_the_earlier_output() {
    let (server, table) = server_with_input();
    let run = |sql| {
        let mut run = command(&["run", sql, "--table", &table, "--output", "s3://lake/out"]);
        run.args(["--request-id", "tonight", "--workers", "1"]);
        Running::start(run.envs(server.environment())).wait()
    };
    run(ROWS).succeeded();
    run("SELECT count(*) FROM t").ended_with(2, "a different request");
    run(ROWS).succeeded();
    check_whole(&server, "out");
}

/// The folder is listed before the job and again after it. Spark's files appear just before the second time.
#[test]
fn what_another_program_writes_while_the_job_runs_is_left_alone() {
    let (server, table) = server_with_input();
    let cluster = server.cluster(3);
    let part = "part-00000-5d1c-c000.snappy.parquet";
    for (folder, theirs) in [("unfinished", vec![part]), ("finished", vec!["_SUCCESS", part])] {
        let path = server.path(&format!("buckets/lake/{folder}"));
        let names = theirs.clone();
        let requests = AtomicUsize::new(0);
        server.proxy.set(move |head| {
            if head.contains(folder) && requests.fetch_add(1, SeqCst) == 1 {
                std::fs::create_dir(&path).unwrap();
                names.iter().for_each(|name| std::fs::write(format!("{path}/{name}"), "precious").unwrap());
            }
            Fault::None
        });
        let output = format!("s3://lake/{folder}");
        cluster.run(&["run", ROWS, "--table", &table, "--output", &output]).ended_with(1, "is not empty");
        assert_eq!(server.names(folder), theirs);
    }
}
