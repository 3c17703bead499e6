//! A request id that is reused for a different request is refused, and a true retry is not.

use std::fs;

use crate::common::{Cluster, Running, Signal, duckdb, eventually, signal, tidewater};
use crate::{ENDLESS, TOTALS, TOTALS_CSV, endless, trips};

fn job_count(cluster: &Cluster) -> usize {
    cluster.run_json(&["job", "list"]).as_array().unwrap().len()
}

/// Creates a folder with one file of trips, and returns the value for `--table`.
fn folder_of_trips(cluster: &Cluster, name: &str) -> String {
    fs::create_dir_all(cluster.path(name)).unwrap();
    trips(cluster.path(name));
    format!("t={}", cluster.path(name))
}

#[test]
fn other_sql_input_options_or_destination_are_refused_even_after_a_restart() {
    let cluster = Cluster::start(3);
    let table = folder_of_trips(&cluster, "monday");
    let other_table = folder_of_trips(&cluster, "tuesday");
    let run = |sql: &str, table: &str, flags: &[&str]| {
        cluster.run(&[&["run", sql, "--table", table, "--request-id", "night"], flags].concat())
    };
    run(TOTALS, &table, &["--save", "a"]).succeeded();
    for _ in 0..2 {
        run("SELECT count(*) FROM t", &table, &["--save", "a"]).ended_with(2, "different SQL");
        run("SELECT nonsense FROM t", &table, &["--save", "a"]).ended_with(2, "different SQL");
        run("nonsense", &table, &["--save", "a"]).ended_with(2, "different SQL");
        run(TOTALS, &table, &["--save", "b"]).ended_with(2, "different --save");
        run(TOTALS, &table, &["--save", "b", "--detach"]).ended_with(2, "different --save");
        run(TOTALS, &table, &[]).ended_with(2, "different --save");
        run(TOTALS, &table, &["--save", "a", "--replicas", "2"]).ended_with(2, "--replicas");
        run(TOTALS, &table, &["--save", "a", "--levels", "2"]).ended_with(2, "different planner options");
        run(TOTALS, &other_table, &["--save", "a"]).ended_with(2, "different --table");
        run(TOTALS, "t=/nowhere", &["--save", "a"]).ended_with(2, "different --table");
        let retry = run(TOTALS, &format!("{table}/"), &["--save", "a", "--format", "csv"]);
        assert_eq!(retry.ended_with(0, "nothing new runs").stdout, TOTALS_CSV);
        cluster.run(&["cluster", "down"]).succeeded();
        cluster.up();
    }
    assert_eq!(job_count(&cluster), 1);
    assert_eq!(cluster.run_json(&["table", "list"]).as_array().unwrap().len(), 1);
}

#[test]
fn late_files_are_refused_even_if_they_cannot_be_read() {
    let cluster = Cluster::start(1);
    let table = folder_of_trips(&cluster, "day");
    let run = || cluster.run(&["run", TOTALS, "--table", &table, "--request-id", "night", "--format", "csv"]);
    run().succeeded();
    fs::write(cluster.path("day/late.csv"), "city,fare\nOslo,1\n").unwrap();
    run().ended_with(2, "read other files");
    fs::write(cluster.path("day/late.csv"), "other,columns\n1,2\n").unwrap();
    run().ended_with(2, "can no longer be read");
    fs::remove_file(cluster.path("day/late.csv")).unwrap();
    assert_eq!(run().succeeded().stdout, TOTALS_CSV);
    fs::write(cluster.path("day/trips.csv"), "city,fare\nOslo,1\n").unwrap();
    run().ended_with(2, "read other files");
    fs::remove_file(cluster.path("day/trips.csv")).unwrap();
    assert_eq!(run().succeeded().stdout, TOTALS_CSV);
}

#[test]
fn a_retry_that_is_refused_does_not_blame_a_readable_input() {
    let cluster = Cluster::start(1);
    let table = folder_of_trips(&cluster, "day");
    let run = || cluster.run(&["run", TOTALS, "--table", &table, "--request-id", "night"]);
    run().succeeded();
    fs::write(cluster.path("day/trips.csv"), "other,columns\n1,2\n").unwrap();
    run().ended_with(2, "the statement is now refused");
}

#[test]
fn neither_the_clock_nor_a_partition_that_is_pruned_makes_a_retry_another_request() {
    let cluster = Cluster::start(1);
    folder_of_trips(&cluster, "all/day=1");
    let table = format!("t={}", cluster.path("all"));
    let sql = "SELECT now(), count(*) FROM t WHERE day = 1";
    let run = || cluster.run(&["run", sql, "--table", &table, "--request-id", "night", "--format", "csv"]);
    let first = run().succeeded().stdout.clone();
    folder_of_trips(&cluster, "all/day=2");
    assert_eq!(run().succeeded().stdout, first);
    assert_eq!(job_count(&cluster), 1);
}

#[test]
fn a_cluster_table_may_be_replaced_by_the_job_itself_or_dropped_but_not_replaced_by_another() {
    let cluster = Cluster::start(1);
    trips(cluster.path(""));
    let put = || cluster.run(&["table", "put", "t", &cluster.path("trips.csv")]).succeeded();
    // The first query can be planned over its own result, and the second cannot.
    for sql in ["SELECT city, max(fare) + 1 AS fare FROM t GROUP BY city ORDER BY city", TOTALS] {
        let run = || cluster.run(&["run", sql, "--save", "t", "--request-id", sql, "--format", "csv"]);
        put();
        let first = run().succeeded().stdout.clone();
        assert_eq!(run().succeeded().stdout, first);
        put();
        run().ended_with(2, "earlier version of the table");
        cluster.run(&["table", "drop", "t"]).succeeded();
        cluster.run(&["run", sql, "--save", "t", "--request-id", sql]).ended_with(0, "did not save it again");
    }
    assert_eq!(job_count(&cluster), 2);
}

#[test]
fn even_a_tiny_change_is_a_job_that_a_retry_does_not_repeat() {
    let cluster = Cluster::start(1);
    cluster.run(&["run", "CREATE TABLE t AS SELECT 1 AS n"]).succeeded();
    for _ in 0..2 {
        cluster.run(&["run", "INSERT INTO t VALUES (2)", "--request-id", "night"]).succeeded();
    }
    assert_eq!(job_count(&cluster), 1);
    cluster.run(&["run", "DROP TABLE t", "--request-id", "drop"]).ended_with(2, "DROP TABLE has none");
    let saved = cluster.run(&["run", "SELECT * FROM t ORDER BY n", "--format", "csv"]);
    assert_eq!(saved.succeeded().stdout, "n\n1\n2\n");
}

#[test]
fn a_request_that_found_its_table_does_not_create_it_later() {
    let cluster = Cluster::start(1);
    let create = "CREATE TABLE IF NOT EXISTS t AS SELECT 77 AS n";
    cluster.run(&["run", "CREATE TABLE t AS SELECT 1 AS n"]).succeeded();
    cluster.run(&["run", create, "--request-id", "night"]).ended_with(0, "exists, so nothing ran");
    cluster.run(&["job", "wait", "--request-id", "night"]).succeeded();
    cluster.run(&["run", "DELETE FROM t", "--request-id", "night"]).ended_with(2, "different SQL");
    cluster.run(&["run", "DROP TABLE t"]).succeeded();
    cluster.run(&["run", create, "--request-id", "night"]).ended_with(0, "wrote no rows to t");
    cluster.run(&["run", "SELECT * FROM t"]).ended_with(2, "no table");
}

#[test]
fn a_change_is_the_same_request_whatever_has_become_of_its_table() {
    let cluster = Cluster::start(1);
    let fill = || cluster.run(&["run", "CREATE OR REPLACE TABLE t AS SELECT 1 AS n"]).succeeded();
    for sql in ["UPDATE t SET n = n + 1", "INSERT INTO t SELECT * FROM t", "DELETE FROM t WHERE n = 1"] {
        for _ in 0..2 {
            fill();
            cluster.run(&["run", sql, "--request-id", sql]).succeeded();
        }
        assert_eq!(cluster.run(&["run", "SELECT * FROM t", "--format", "csv"]).succeeded().stdout, "n\n1\n");
    }
}

#[test]
fn a_job_fails_at_the_time_limit_that_it_was_given() {
    let cluster = Cluster::with_memory(1, "256MiB");
    let table = endless(cluster.path(""));
    cluster.run(&["run", ENDLESS, "--table", &table, "--time-limit", "2s"]).ended_with(1, "its bound of 2 s");
}

/// Starts a client whose first job does not end, and returns it with that job's id.
fn start_endless(cluster: &Cluster, arguments: &[&str]) -> (Running, String) {
    let ids = || {
        let jobs = cluster.run_json(&["job", "list"]);
        Vec::from_iter(jobs.as_array().unwrap().iter().map(|job| job["id"].as_str().unwrap().to_string()))
    };
    let before = ids();
    let client = cluster.spawn(arguments);
    (client, eventually("the first job", || ids().into_iter().find(|id| !before.contains(id))))
}

#[test]
fn a_client_whose_earlier_job_fails_does_not_deny_what_another_attempt_publishes() {
    let cluster = Cluster::with_memory(1, "256MiB");
    let table = endless(cluster.path(""));
    let cancel = |job: &str| cluster.run(&["job", "cancel", job]).succeeded();
    let output = cluster.path("out");
    // The value of a LIMIT is a job of its own. The first request has an id that job lists cut short.
    let saved = format!("SELECT count(*) AS n FROM t LIMIT ({ENDLESS})");
    let ranked = format!("SELECT n, rank() OVER (ORDER BY n) AS place FROM t LIMIT ({ENDLESS})");
    let long_id = "night".repeat(30);
    let requests = [
        ["run", &saved, "--table", &table, "--request-id", &long_id, "--save", "a"],
        ["run", &ranked, "--table", &table, "--request-id", "ranked", "--output", &output],
    ];

    let [(first, first_job), (second, _)] = [0, 0].map(|_| start_endless(&cluster, &requests[0]));
    let (unrelated, _) = start_endless(&cluster, &requests[1]);
    cancel(&first_job);
    for client in [first, second] {
        client.wait().ended_with(1, "cancelled");
    }
    signal(unrelated.pid(), Signal::INT);
    unrelated.wait().ended_with(1, "cancelled");
    cluster.run(&requests[0]).ended_with(1, "Use a new request id");

    let requests = [("saved", requests[0]), ("exported", requests[1])].map(|(id, mut request)| {
        request[5] = id;
        request
    });
    let paused = requests.map(|request| {
        let (client, _) = start_endless(&cluster, &[&request[..], &["--leader-timeout", "180s"]].concat());
        signal(client.pid(), Signal::STOP);
        client
    });
    // With less input, the paused clients' jobs fail, and the other attempts end.
    (1..2000).for_each(|name| fs::remove_file(cluster.path(&format!("endless/{name}.parquet"))).unwrap());
    duckdb(&format!("COPY (SELECT 1::BIGINT AS n) TO '{}'", cluster.path("endless/0.parquet")));
    for ((request, client), found) in requests.iter().zip(paused).zip(["has succeeded", "has been written"]) {
        cluster.run(request).succeeded();
        signal(client.pid(), Signal::CONT);
        // Its job has met either a file that had gone, or one that changed while it was open. Only the second starts again.
        let outcome = client.wait();
        let (code, said) =
            if outcome.stderr.contains("starts again") { (0, "accepted before") } else { (4, found) };
        outcome.ended_with(code, said);
        cluster.run(request).succeeded();
    }
    assert_eq!(duckdb(&format!("SELECT count(*) FROM '{output}/*.parquet'")), ["1"]);
}

#[test]
fn a_bad_argument_stays_refused_if_the_output_was_written_before() {
    let cluster = Cluster::start(1);
    let table = trips(cluster.path(""));
    let output = cluster.path("out");
    let request = ["run", "SELECT * FROM t", "--table", &table, "--request-id", "night", "--output", &output];
    // On a cluster the request would be a job, whose result can be both exported and printed.
    let run_alone = |words: &[&str]| crate::common::Running::start(&mut crate::common::command(words)).wait();
    run_alone(&request).succeeded();
    run_alone(&[&request[..], &["--format", "csv"]].concat()).ended_with(2, "cannot have both");
}

#[test]
fn a_retry_on_a_cluster_prints_the_rows_that_were_written_before() {
    let cluster = Cluster::start(1);
    let table = trips(cluster.path(""));
    let output = cluster.path("out");
    let query = ["run", "SELECT * FROM t", "--table", &table];
    let request = [&query[..], &["--request-id", "night", "--output", &output]].concat();
    cluster.run(&request).succeeded();
    let written = crate::common::names_in(&output);
    let print = |words: &[&str]| cluster.run(&[words, &["--format", "csv"]].concat()).succeeded().stdout;
    assert_eq!(print(&request), print(&query));
    assert_eq!(crate::common::names_in(&output), written);
}

#[test]
fn a_request_whose_job_has_failed_has_an_outcome_if_another_cluster_wrote_its_output() {
    let [first, second] = [0, 0].map(|_| Cluster::start(1));
    let input = first.path("t.csv");
    let output = first.path("out");
    // The job fails while the file has a zero, and the fingerprint sees only its size and its time.
    let write = |text: &str| {
        fs::write(&input, text).unwrap();
        fs::File::open(&input).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    let table = format!("t={input}");
    let request = ["run", "SELECT sum(6 % n) FROM t", "--table", &table, "--request-id", "night"];
    let run = |cluster: &Cluster, flags: &[&str]| {
        cluster.run(&[&request, &["--output", &output][..], flags].concat())
    };
    write("n\n0\n");
    run(&first, &[]).ended_with(1, "failed");
    write("n\n4\n");
    run(&second, &[]).succeeded();

    run(&first, &[]).ended_with(0, "has written its output before");
    run(&first, &["--format", "csv"]).ended_with(4, "written earlier under this request id");
}

#[test]
fn a_lake_table_whose_columns_have_changed_is_another_request_if_it_reads_them() {
    let cluster = Cluster::start(1);
    let [input, delta] = ["t.csv", "delta"].map(|name| cluster.path(name));
    fs::write(&input, "a,b\n1,2\n").unwrap();
    let [csv, table] = [&input, &delta].map(|path| format!("t={path}"));
    let copy = ["run", "SELECT a, b FROM t", "--table", &csv, "--output", &delta, "--output-format=delta"];
    cluster.run(&copy).succeeded();
    let commit = |version: u32| format!("{delta}/_delta_log/{version:020}.json");
    let first = fs::read_to_string(commit(0)).unwrap();
    let metadata = first.lines().find(|line| line.contains("\"metaData\"")).unwrap();
    // Each column has a name, and the name that it has in the files.
    let alter = |version, columns: &[(&str, &str)]| {
        let field = |&(name, physical): &(&str, &str)| {
            let mapping = serde_json::json!({
                "delta.columnMapping.id": physical.as_bytes()[0],
                "delta.columnMapping.physicalName": physical,
            });
            serde_json::json!({"name": name, "type": "long", "nullable": true, "metadata": mapping})
        };
        let schema =
            serde_json::json!({"type": "struct", "fields": Vec::from_iter(columns.iter().map(field))});
        let mut action: serde_json::Value = serde_json::from_str(metadata).unwrap();
        action["metaData"]["schemaString"] = schema.to_string().into();
        action["metaData"]["configuration"] = serde_json::json!({"delta.columnMapping.mode": "name"});
        let protocol = r#"{"protocol":{"minReaderVersion":2,"minWriterVersion":5}}"#;
        fs::write(commit(version), format!("{protocol}\n{action}\n")).unwrap();
    };
    let run = |id| cluster.run(&["run", "SELECT sum(a) AS n FROM t", "--table", &table, "--request-id", id]);
    alter(1, &[("a", "a"), ("b", "b")]);
    let old = run("night").succeeded().stdout.clone();
    alter(2, &[("a", "a"), ("renamed", "b"), ("added", "c")]);
    run("night").ended_with(0, "accepted before");
    alter(3, &[("a", "b"), ("b", "a")]);
    assert_ne!(run("morning").succeeded().stdout, old);
    run("night").ended_with(2, "the request id already belongs to");
}

#[test]
fn a_list_that_declares_other_types_is_another_request() {
    let cluster = Cluster::start(1);
    let [input, list, output] = ["t.csv", "list.json", "out"].map(|name| cluster.path(name));
    fs::write(&input, "n\n9\n10\n").unwrap();
    let declare = |column: &str, partition: &str| {
        let document = serde_json::json!({
            "format": "csv",
            "columns": [{"name": "n", "type": column}],
            "partition_columns": [{"name": "day", "type": partition}],
            "files": [{"path": input, "partition_values": {"day": "01"}}],
        });
        fs::write(&list, document.to_string()).unwrap();
    };
    let table = format!("t=@{list}");
    let request =
        ["run", "SELECT day, max(n) FROM t GROUP BY day", "--table", &table, "--request-id", "night"];
    let export = [&request[..], &["--output", &output]].concat();
    let local_output = cluster.path("local");
    let without_job = [
        "run",
        "SELECT * FROM t LIMIT 1",
        "--table",
        &table,
        "--request-id",
        "local",
        "--output",
        &local_output,
    ];
    for _ in 0..2 {
        declare("INT", "INT");
        cluster.run(&export).succeeded();
        tidewater(&export).ended_with(0, "nothing is written again");
        tidewater(&without_job).succeeded();
        for (column, partition) in [("STRING", "INT"), ("INT", "STRING")] {
            declare(column, partition);
            cluster.run(&request).ended_with(2, "a list of files that declared other columns");
            tidewater(&export).ended_with(2, "a different request");
            tidewater(&without_job).ended_with(2, "a different request");
        }
    }
}
