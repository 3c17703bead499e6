//! An output is published once, replaces only what it should, and has an exit code that says what happened.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier, OnceLock};
use std::time::Duration;

use crate::common::{
    Cluster, Outcome, Running, Signal, command, duckdb, eventually, names_in, python, scratch, signal,
};
use crate::proxy::Fault;
use crate::server::Server;

const TOTALS: &str = "SELECT day, sum(n) AS n FROM t GROUP BY day ORDER BY day";
/// It creates a plain folder, and also suits an existing Delta table.
const REPLACE_DAYS: &str = "--output-format parquet --partition-by day --replace-partitions";
const DELTA_BY_DAY: &str = "--output-format delta --partition-by day";
const RECEIPTS: &str = ".tidewater-written-by-";

/// A query with one row, which needs a job.
fn one_row(day: &str, n: u32) -> String {
    format!("SELECT {day} AS day, {n} * count(*) AS n FROM t")
}

/// Runs statements without `--cluster`, over a table `t` of one row.
struct Writer {
    server: Server,
    table: String,
}

impl Writer {
    fn new() -> Self {
        let server = Server::start();
        fs::write(server.path("t.csv"), "day,n\n1,10\n").unwrap();
        Self { table: format!("t={}", server.path("t.csv")), server }
    }

    fn start_over(&self, table: &str, sql: &str, flags: &[&str]) -> Running {
        let mut run = command(&["run", sql, "--table", table, "--workers", "1", "--cores", "1"]);
        Running::start(run.args(flags).envs(self.server.environment()))
    }

    fn start(&self, sql: &str, output: &str, flags: &str) -> Running {
        let flags = Vec::from_iter(["--output", output].into_iter().chain(flags.split_whitespace()));
        self.start_over(&self.table, sql, &flags)
    }

    #[track_caller]
    fn write(&self, sql: &str, output: &str, flags: &str) -> Outcome {
        self.start(sql, output, flags).wait()
    }

    fn read(&self, path: &str) -> Outcome {
        self.start_over(&format!("t={path}"), TOTALS, &["--format", "csv"]).wait()
    }

    #[track_caller]
    fn totals(&self, path: &str) -> Vec<String> {
        self.read(path).succeeded().stdout.lines().skip(1).map(String::from).collect()
    }

    /// Starts a client, and holds its first request that matches until the returned barrier is reached.
    fn hold(&self, is_held: fn(&str) -> bool, start: impl FnOnce() -> Running) -> (Running, Arc<Barrier>) {
        let has_arrived = Arc::new(AtomicBool::new(false));
        let release = Arc::new(Barrier::new(2));
        let shared = (has_arrived.clone(), release.clone());
        self.server.proxy.set(move |head| {
            if is_held(head) && !shared.0.swap(true, SeqCst) {
                shared.1.wait();
            }
            Fault::None
        });
        let client = start();
        eventually("the request", || has_arrived.load(SeqCst).then_some(()));
        (client, release)
    }
}

fn is_delta_commit(head: &str) -> bool {
    head.starts_with("PUT") && head.contains("_delta_log")
}

fn is_completion(head: &str) -> bool {
    head.starts_with("POST") && head.contains("uploadId=")
}

#[test]
fn a_delta_commit_that_was_stored_keeps_its_files_whatever_the_answer() {
    let writer = Writer::new();
    writer.write(&one_row("1", 100), "s3://lake/t", DELTA_BY_DAY).succeeded();
    writer.server.proxy.set(|head| match is_delta_commit(head) {
        true => Fault::ReplaceStatus("404 Not Found"),
        false => Fault::None,
    });
    writer.write(&one_row("1", 7), "s3://lake/t", "--replace-partitions").succeeded();
    assert_eq!(writer.totals("s3://lake/t"), ["1,7"]);
}

#[test]
fn a_delta_table_without_partitions_is_replaced_only_by_insert_overwrite() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    let output = cluster.path("delta");
    writer.write(&one_row("1", 100), &output, "--output-format delta").succeeded();
    for sql in [&one_row("2", 7), "SELECT 2 AS day, 7 AS n", "SELECT * FROM t WHERE n < 0"] {
        for flags in ["--replace-partitions", "--replace-partitions --output-format delta", REPLACE_DAYS] {
            writer.write(sql, &output, flags).ended_with(2, "use INSERT OVERWRITE");
        }
    }
    let job = cluster.run(&["run", TOTALS, "--table", &writer.table, "--detach"]).succeeded().stdout;
    let late = cluster.run(&["job", "wait", job.trim(), "--output", &output, "--replace-partitions"]);
    late.ended_with(4, "use INSERT OVERWRITE");
    assert_eq!(writer.totals(&output), ["1,100"]);
    writer.start_over(&format!("t={output}"), "INSERT OVERWRITE t VALUES (2, 7)", &[]).wait().succeeded();
    assert_eq!(writer.totals(&output), ["2,7"]);
}

#[test]
fn only_an_existing_output_has_partitions_replaced_without_a_stated_format() {
    let writer = Writer::new();
    let unstated = "--partition-by day --replace-partitions";
    let [plain, delta] = ["plain", "delta"].map(|name| writer.server.path(name));
    let empty = |output: &str| {
        for name in names_in(output).iter().filter(|name| !name.starts_with('.')) {
            fs::remove_dir_all(format!("{output}/{name}")).unwrap();
        }
    };
    writer.write(TOTALS, &plain, unstated).ended_with(2, "needs --output-format");
    fs::create_dir(&plain).unwrap();
    writer.write(TOTALS, &plain, unstated).ended_with(2, "needs --output-format");
    writer.write(TOTALS, &plain, "--partition-by day").succeeded();
    writer.write(TOTALS, &delta, &format!("{DELTA_BY_DAY} --request-id first")).succeeded();
    for output in [&plain, &delta] {
        writer.write(&one_row("1", 7), output, unstated).succeeded();
        assert_eq!(writer.totals(output), ["1,7"]);
        empty(output);
    }
    // An emptied table must not turn into a plain folder.
    writer.write(TOTALS, &delta, unstated).ended_with(2, "needs --output-format");
    writer.write(TOTALS, &plain, unstated).succeeded();
}

/// Adds the rows of `u` to the totals that `t` has.
const MERGE: &str =
    "SELECT day, sum(n) AS n FROM (SELECT day, n FROM t UNION ALL SELECT day, n FROM u) GROUP BY day";

/// Merges a new file of these rows into an output, under a request id.
fn merge_detached(cluster: &Cluster, table: &str, id: &str, rows: &str) {
    let added = cluster.path(&format!("{id}.csv"));
    fs::write(&added, format!("day,n\n{rows}\n")).unwrap();
    let [t, u] = [format!("t={table}"), format!("u={added}")];
    cluster.run(&["run", MERGE, "--table", &t, "--table", &u, "--request-id", id, "--detach"]).succeeded();
    cluster.run(&["job", "wait", "--request-id", id]).succeeded();
}

fn replace_days_later(cluster: &Cluster, output: &str, id: &str) -> Outcome {
    let wait = ["job", "wait", "--request-id", id, "--output", output];
    cluster.run(&[&wait[..], &Vec::from_iter(REPLACE_DAYS.split(' '))].concat())
}

#[test]
fn job_wait_replaces_its_own_input_only_if_that_is_unchanged() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    let [output, other] = ["out", "other"].map(|it| cluster.path(it));
    for path in [&output, &other] {
        writer.write(TOTALS, path, "--partition-by day --output-format delta").succeeded();
    }
    merge_detached(&cluster, &output, "first", "1,100");
    merge_detached(&cluster, &output, "second", "1,1");
    for _ in 0..2 {
        replace_days_later(&cluster, &output, "first").succeeded();
        let outdated = replace_days_later(&cluster, &output, "second");
        assert_eq!(writer.totals(&output), ["1,110"]);
        outdated.ended_with(1, "could erase");
    }
    replace_days_later(&cluster, &other, "second").ended_with(1, "Use a new request id");
    assert_eq!(writer.totals(&other), ["1,10"]);
    // Nothing shows how old the rows are of a table that the request has neither named nor read.
    merge_detached(&cluster, &output, "third", "1,1");
    replace_days_later(&cluster, &other, "third").ended_with(1, "may be newer");
    assert_eq!(writer.totals(&other), ["1,10"]);
}

#[test]
fn neither_job_wait_nor_a_script_replaces_partitions_of_a_plain_folder_that_was_read() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    let output = cluster.path("out");
    writer.write(TOTALS, &output, REPLACE_DAYS).succeeded();
    for (id, glob) in [("folder", ""), ("glob", "/*/*.parquet")] {
        merge_detached(&cluster, &format!("{output}{glob}"), id, "1,100");
        replace_days_later(&cluster, &output, id).ended_with(4, "Use a Delta table");
    }
    let script = "CREATE TABLE copy AS SELECT day, n FROM t; SELECT day, n + 1 AS n FROM copy";
    let run = ["run", script, "--table", &format!("t={output}"), "--output", &output];
    cluster
        .run(&[&run[..], &Vec::from_iter(REPLACE_DAYS.split(' '))].concat())
        .ended_with(2, "Use a Delta table");
    assert_eq!(writer.totals(&output), ["1,10"]);
}

#[test]
fn job_wait_recognizes_its_input_behind_a_link() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    let [output, link] = ["out", "link"].map(|name| cluster.path(name));
    writer.write(TOTALS, &output, "--partition-by day --output-format delta").succeeded();
    std::os::unix::fs::symlink(&output, &link).unwrap();
    for (id, read, written) in [("read", &link, &output), ("written", &output, &link)] {
        let outdated = format!("{id}-outdated");
        merge_detached(&cluster, read, id, "1,100");
        merge_detached(&cluster, read, &outdated, "1,1");
        replace_days_later(&cluster, written, id).succeeded();
        replace_days_later(&cluster, written, &outdated).ended_with(1, "could erase");
    }
    assert_eq!(writer.totals(&output), ["1,210"]);
}

#[test]
fn a_closed_pipe_neither_skips_work_nor_hides_a_failure() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    let exit_code = |arguments: &[&str]| {
        let (reader, closed) = std::io::pipe().unwrap();
        drop(reader);
        cluster.command(arguments).stdout(closed).output().unwrap().status.code()
    };
    let script = format!("{TOTALS}; SELECT 1; CREATE TABLE made AS {TOTALS}");
    assert_eq!(exit_code(&["run", &script, "--table", &writer.table]), Some(0));
    let analyze = format!("EXPLAIN ANALYZE {TOTALS}");
    assert_eq!(exit_code(&["run", &analyze, "--table", &writer.table, "--save", "saved"]), Some(0));
    assert_eq!(cluster.run_json(&["table", "list"]).as_array().unwrap().len(), 2);

    let failing = ["run", "SELECT sum(1 / (n - 10)) FROM t", "--table", &writer.table, "--detach"];
    let job = cluster.run(&failing).succeeded().stdout;
    assert_eq!(exit_code(&["job", "wait", job.trim(), "--json"]), Some(1));
}

#[test]
fn ctrl_c_waits_for_a_commit_that_has_been_sent() {
    let writer = Writer::new();
    let pid = Arc::new(OnceLock::new());
    let known_pid = pid.clone();
    let is_interrupted = AtomicBool::new(false);
    writer.server.proxy.set(move |head| {
        if !is_delta_commit(head) || is_interrupted.swap(true, SeqCst) {
            return Fault::None;
        }
        signal(*known_pid.wait(), Signal::INT);
        Fault::Delay(Duration::from_secs(2))
    });
    let client = writer.start(TOTALS, "s3://lake/t", "--output-format delta");
    pid.set(client.pid()).unwrap();
    client.wait().succeeded();
    assert_eq!(writer.totals("s3://lake/t"), ["1,10"]);
}

#[test]
fn a_failure_after_publishing_has_exit_code_4() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    let exit_code = |arguments: &[&str]| {
        cluster.command(arguments).stdout(File::create("/dev/full").unwrap()).output().unwrap().status.code()
    };
    let run = |flags: &[&str]| exit_code(&[&["run", TOTALS, "--table", &writer.table], flags].concat());
    assert_eq!(run(&[]), Some(1));
    assert_eq!(run(&["--save", "detached", "--detach"]), Some(4));
    assert_eq!(run(&["--save", "printed", "--format", "csv"]), Some(4));
    assert_eq!(run(&["--output", &cluster.path("out"), "--format", "csv"]), Some(4));
    assert_eq!(exit_code(&["table", "put", "put", &writer.server.path("t.csv"), "--json"]), Some(4));
    assert_eq!(exit_code(&["table", "get", "put", &cluster.path("got"), "--json"]), Some(4));

    writer.server.proxy.set(|head| match head.starts_with("PUT") && head.contains("_SUCCESS") {
        true => Fault::ReplaceStatus("403 Forbidden"),
        false => Fault::None,
    });
    writer.write(TOTALS, "s3://lake/out", "").ended_with(4, "may or may not");

    let save = ["run", "SELECT '' AS k, 1 AS n", "--save", "local", "--output", &cluster.path("delta")];
    let refused = cluster.run(&[&save[..], &["--output-format", "delta", "--partition-by", "k"]].concat());
    refused.ended_with(1, "the table was saved, but");
}

#[test]
fn job_wait_does_not_deny_an_export_that_another_client_has_made_meanwhile() {
    let writer = Writer::new();
    let cluster = writer.server.cluster(1);
    cluster.run(&["run", TOTALS, "--table", &writer.table, "--request-id", "night"]).succeeded();
    let is_write = |head: &str| head.starts_with("PUT") || head.starts_with("POST");
    let output = "s3://lake/t";
    let wait = ["job", "wait", "--request-id", "night", "--output", output, "--output-format", "delta"];
    let (slow, release) = writer.hold(is_write, || cluster.spawn(&wait));
    cluster.run(&wait).succeeded();
    writer.server.proxy.set(move |head| match is_write(head) {
        true => Fault::error("403 Forbidden", "AccessDenied"),
        false => Fault::None,
    });
    release.wait();
    slow.wait().ended_with(4, "has been written");
    cluster.run(&wait).ended_with(0, "nothing is written again");
    assert_eq!(writer.totals(output), ["1,10"]);
}

#[test]
fn the_partitions_of_a_table_format_are_not_replaced() {
    let writer = Writer::new();
    let markers = [(".hoodie", 2), ("_spark_metadata", 2), ("../_delta_log", 2), ("day=1/_delta_log", 1)];
    for (marker, code) in markers {
        let root = scratch();
        let output = root.path().join("out").display().to_string();
        writer.write(TOTALS, &output, REPLACE_DAYS).succeeded();
        fs::create_dir(Path::new(&output).join(marker)).unwrap();
        let before = names_in(format!("{output}/day=1"));
        writer.write(TOTALS, &output, REPLACE_DAYS).ended_with(code, "its metadata lists");
        assert_eq!(names_in(format!("{output}/day=1")), before);
    }
}

#[test]
fn a_plain_output_inside_a_lake_table_is_refused() {
    let writer = Writer::new();
    for table in [&*writer.server.path("t"), "s3://lake/t"] {
        writer.write("SELECT day, n FROM t", table, "--partition-by day --output-format delta").succeeded();
        for (flags, beside) in [("", 2), ("--output-format delta", 3)] {
            for inside in ["day=2", "a/b"] {
                writer
                    .write("SELECT 1 AS n", &format!("{table}/{inside}"), flags)
                    .ended_with(2, "is a Delta Lake table");
            }
            writer.write("SELECT 1 AS n", &format!("{table}{beside}"), flags).succeeded();
        }
    }
    writer.write("SELECT 1 AS n", &writer.server.path("missing/../t/a"), "").ended_with(2, "does not exist");
}

#[test]
fn a_replacement_needs_the_folders_columns_and_gets_its_types() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let write = |columns: &str| writer.write(&format!("SELECT {columns}"), &output, REPLACE_DAYS);
    write("1 AS day, CAST(10 AS INT) AS n, 'a' AS depot").succeeded();
    write("1 AS day, 10 AS total, 'a' AS depot").ended_with(2, "has no column \"total\"");
    write("2 AS day, 20 AS n").ended_with(2, "which the result lacks");
    write("2 AS day, '20' AS n, 'a' AS depot").ended_with(2, "has \"n\" as Int32");
    write("2 AS day, 20.5 AS n, 'a' AS depot").ended_with(1, "would be rounded");
    write("2 AS day, 'b' AS depot, CAST(20 AS BIGINT) AS N").succeeded();
    let types =
        format!("SELECT DISTINCT name, type FROM parquet_schema('{output}/*/*') WHERE name ILIKE 'n'");
    assert_eq!(duckdb(&types), ["n,INT32"]);
    assert_eq!(writer.totals(&output), ["1,10", "2,20"]);
    fs::write(format!("{output}/day=1/more.csv"), "n\n1\n").unwrap();
    write("2 AS day, 20 AS n, 'a' AS depot").ended_with(2, "is not Parquet");
}

#[test]
fn a_query_sees_all_partitions_of_a_replacement_or_none() {
    let writer = Writer::new();
    let [output, days] = ["out", "days.csv"].map(|name| writer.server.path(name));
    fs::write(&days, format!("day\n{}", String::from_iter((0..200).map(|day| format!("{day}\n"))))).unwrap();
    let write = |n: u32| {
        let flags =
            ["--output", &output, "--partition-by=day", "--replace-partitions", "--output-format=parquet"];
        writer
            .start_over(&format!("t={days}"), &format!("SELECT day, {n} AS n FROM t"), &flags)
            .wait()
            .succeeded();
    };
    let read = || writer.start_over(&format!("t={output}"), "SELECT n FROM t", &["--format", "csv"]).wait();
    let check = |outcome: Outcome| {
        let values = Vec::from_iter(outcome.stdout.lines().skip(1));
        assert_eq!(values, [values[0]; 200]);
    };
    write(0);
    // A read fails if its files are replaced after the listing, so the writes go on until enough reads have succeeded.
    let whole_reads = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            for n in (1..).take_while(|&n| n < 8 || whole_reads.load(SeqCst) < 5) {
                assert!(n < 60, "hardly any read succeeds beside the replacements");
                write(n);
            }
        });
        while !writing.is_finished() {
            let outcome = read();
            if outcome.code == Some(0) {
                check(outcome);
                whole_reads.fetch_add(1, SeqCst);
            }
        }
    });
    check(read().succeeded());
}

#[test]
fn a_folder_is_read_through_any_link_but_not_through_a_hidden_folder_in_its_root() {
    let cluster = Cluster::start(1);
    let at = |name: &str| cluster.path(name);
    let replace = |input: &str| {
        let table = format!("t={}", at(input));
        let flags =
            ["--output", &at("out"), "--partition-by=day", "--replace-partitions", "--output-format=parquet"];
        cluster.run(&[&["run", "SELECT 1 AS day, n FROM t", "--table", &table], &flags[..]].concat())
    };
    for folder in ["out/_incoming", "elsewhere", "links"] {
        fs::create_dir_all(at(folder)).unwrap();
        duckdb(&format!("COPY (SELECT 2 AS day, 7 AS n) TO '{}/a.parquet'", at(folder)));
    }
    for _ in 0..2 {
        replace("out/_incoming").succeeded();
    }
    let file = format!("out/day=1/{}", names_in(at("out/day=1")).pop().unwrap());
    for (target, link) in [(&*file, "links/b.parquet"), ("elsewhere", "out/day=2"), ("out/day=2", "chain")] {
        std::os::unix::fs::symlink(at(target), at(link)).unwrap();
    }
    fs::rename(at("out/_incoming"), at("out/day=1/_incoming")).unwrap();
    for (id, input) in ["links", "out/day=2", "chain", "out/day=1/_incoming"].into_iter().enumerate() {
        replace(input).ended_with(2, "Use a Delta table");
        merge_detached(&cluster, &at(input), &id.to_string(), "1,100");
        replace_days_later(&cluster, &at("out"), &id.to_string()).ended_with(4, "Use a Delta table");
    }
}

#[test]
fn a_replacement_fits_the_committed_files_and_writes_only_valid_json() {
    let cluster = Cluster::start(1);
    let output = cluster.path("out");
    fs::create_dir_all(format!("{output}/day=1")).unwrap();
    let [old, new] = [1, 2].map(|id| format!("part-0-tid-{id}-a.parquet"));
    duckdb(&format!("COPY (SELECT 1 AS dropped) TO '{output}/day=1/{old}'"));
    duckdb(&format!("COPY (SELECT '[1]'::JSON AS doc) TO '{output}/day=1/{new}'"));
    let commit = serde_json::json!({"added": [new], "removed": [old]});
    fs::write(format!("{output}/day=1/_committed_2"), commit.to_string()).unwrap();
    let write = |doc: &str| {
        let sql = format!("SELECT 2 AS day, '{doc}' AS doc");
        cluster.run(&[
            "run",
            &sql,
            "--output",
            &output,
            "--partition-by=day",
            "--replace-partitions",
            "--output-format=parquet",
        ])
    };
    write("[2]").succeeded();
    write("[2").ended_with(1, "not valid JSON");
}

#[test]
fn a_folder_that_the_last_release_left_half_replaced_is_refused_until_it_is_replaced() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let write =
        |day: u32| writer.write(&format!("SELECT {day} AS day, 7 AS n"), &output, REPLACE_DAYS).succeeded();
    write(1);
    let intended = format!("{output}/{RECEIPTS}job-1.2.pending/intended");
    let swapped = &names_in(format!("{output}/day=1"))[0];
    fs::create_dir_all(format!("{intended}/day=1/{swapped}")).unwrap();
    fs::create_dir_all(format!("{intended}/day=2/{swapped}")).unwrap();
    write(3);
    writer.read(&output).ended_with(2, "half replaced");
    write(2);
    assert_eq!(writer.totals(&output), ["1,7", "2,7", "3,7"]);
}

#[test]
fn a_report_overwrites_only_a_report() {
    let writer = Writer::new();
    let run = |name: &str| {
        writer.start_over(&writer.table, "SELECT n FROM t", &["--report", &writer.server.path(name)]).wait()
    };
    run("t.csv").ended_with(2, "is not a report");
    run("report.json").succeeded();
    run("report.json").succeeded();
}

#[test]
fn a_partition_is_replaced_however_its_folder_spells_its_value() {
    let writer = Writer::new();
    let visible =
        |folder: &str| Vec::from_iter(names_in(folder).into_iter().filter(|it| !it.starts_with('.')));
    let root = scratch();
    let output = root.path().display().to_string();
    let old = format!("{output}/city=a%20b/day=01");
    fs::create_dir_all(&old).unwrap();
    fs::write(format!("{old}/old.parquet"), "").unwrap();
    let write = |day: u32| {
        let sql = format!("SELECT 'a b' AS city, {day} AS day, count(*) AS n FROM t");
        writer.write(&sql, &output, &format!("--partition-by city {REPLACE_DAYS}"))
    };
    write(1).succeeded();
    write(2).succeeded();
    assert_eq!(visible(&output), ["city=a%20b"]);
    assert_eq!(visible(&format!("{output}/city=a%20b")), ["day=01", "day=2"]);
    assert_eq!(writer.totals(&output), ["01,1", "2,1"]);

    fs::create_dir(format!("{output}/city=a%20b/day=one")).unwrap();
    write(1).ended_with(2, "day=one does not name a value of type Int");
}

#[test]
fn an_unfinished_export_in_s3_is_refused_by_whatever_path() {
    let writer = Writer::new();
    writer.write(TOTALS, "s3://lake/flat", "").succeeded();
    writer.write(TOTALS, "s3://lake/days", "--partition-by day").succeeded();
    let paths = ["flat/part-*", "days", "days/day=1", "days/day=*", "d*"].map(|it| format!("s3://lake/{it}"));
    for path in &paths {
        assert_eq!(writer.totals(path), ["1,10"]);
    }
    for folder in ["flat", "days"] {
        fs::remove_file(writer.server.path(&format!("buckets/lake/{folder}/_SUCCESS"))).unwrap();
    }
    for path in &paths {
        writer.read(path).ended_with(2, "not whole");
    }
    writer.write(TOTALS, "s3://lake/days/inner", "").succeeded();
    assert_eq!(writer.totals("s3://lake/days/inner"), ["1,10"]);
}

#[test]
fn a_reused_request_id_is_refused_wherever_its_write_would_be_skipped() {
    let writer = Writer::new();
    let flags = "--request-id load --output-format delta";
    for (output, flags) in [("s3://lake/plain", "--request-id load"), ("s3://lake/local", flags)] {
        for _ in 0..2 {
            writer.write("SELECT day, n FROM t", output, flags).succeeded();
        }
        writer.write("SELECT 2 AS day, n FROM t", output, flags).ended_with(2, "a different request");
    }

    let (slow, release) = writer.hold(is_completion, || writer.start(&one_row("2", 7), "s3://lake/t", flags));
    writer.write(TOTALS, "s3://lake/t", flags).succeeded();
    release.wait();
    slow.wait().ended_with(4, "a different request");

    let cluster = writer.server.cluster(1);
    let other = ["run", &one_row("2", 7), "--table", &writer.table, "--request-id", "load"];
    cluster.run(&[&other[..], &["--detach"]].concat()).succeeded();
    cluster.run(&[&other[..], &["--output", "s3://lake/t"]].concat()).ended_with(2, "a different request");
    let wait = |output| cluster.run(&["job", "wait", "--request-id", "load", "--output", output]);
    wait("s3://lake/t").ended_with(2, "a different request");
    for _ in 0..2 {
        wait("s3://lake/waited").succeeded();
    }
    cluster.run(&[&other[..], &["--output", "s3://lake/waited"]].concat()).succeeded();
    assert_eq!(writer.totals("s3://lake/t"), ["1,10"]);
}

#[test]
fn a_late_retry_leaves_newer_partitions_alone() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let write = |n: u32, id: &str| {
        writer.write(&one_row("1", n), &output, &format!("{REPLACE_DAYS} --request-id {id}"))
    };
    for (n, id) in [(100, "first"), (50, "second"), (7, "third"), (100, "first"), (50, "second")] {
        write(n, id).succeeded();
    }
    write(1, "first").ended_with(2, "a different request");
    assert_eq!(writer.totals(&output), ["1,7"]);
}

#[test]
fn the_retry_of_a_finished_folder_succeeds() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    for _ in 0..2 {
        writer.write(TOTALS, &output, "--request-id night").succeeded();
    }
    assert_eq!(duckdb(&format!("FROM read_parquet('{output}/*')")), ["1,10"]);
    writer.write(TOTALS, &output, "--request-id other").ended_with(4, "is not empty");
    for name in names_in(&output).iter().filter(|name| !name.starts_with('.')) {
        fs::remove_file(Path::new(&output).join(name)).unwrap();
    }
    writer.write(TOTALS, &output, "--request-id night").ended_with(4, "new request id");
    writer.write(TOTALS, &output, "--request-id other").succeeded();
    assert_eq!(writer.totals(&output), ["1,10"]);
}

#[test]
fn a_delta_setting_in_another_case_is_not_ignored() {
    let writer = Writer::new();
    let settings = ["appendOnly=TRUE", "enableChangeDataFeed=True", "enableInCommitTimestamps=True"];
    for setting in settings.into_iter().chain(["columnMapping.mode=Name"]) {
        let (key, value) = setting.split_once('=').unwrap();
        let output = writer.server.path(key);
        writer.write(TOTALS, &output, DELTA_BY_DAY).succeeded();
        let commit = format!("{output}/_delta_log/{:020}.json", 0);
        let configuration = format!(r#""configuration":{{"delta.{key}":"{value}"}}"#);
        let log = fs::read_to_string(&commit).unwrap().replace(r#""configuration":{}"#, &configuration);
        fs::write(&commit, log).unwrap();
        writer.write(TOTALS, &output, "--replace-partitions").ended_with(2, key);
    }
}

#[test]
fn an_export_to_s3_deletes_no_file_of_an_export_below_it() {
    let writer = Writer::new();
    let (outer, release) = writer.hold(
        |head| head.starts_with("POST"),
        || writer.start(TOTALS, "s3://lake/out", "--request-id outer"),
    );
    writer.write(TOTALS, "s3://lake/out/night=1", "").succeeded();
    let before = writer.server.names("out/night=1");
    release.wait();
    outer.wait().ended_with(4, "someone else");
    assert_eq!(writer.server.names("out/night=1"), before);
}

#[test]
fn a_store_that_ignores_conditional_writes_is_refused() {
    let writer = Writer::new();
    writer.server.proxy.set(|head| match head.starts_with("PUT") && head.contains("if-none-match") {
        true => Fault::ReplaceStatus("200 OK\r\netag: \"1\""),
        false => Fault::None,
    });
    writer.write(TOTALS, "s3://lake/t", "--output-format delta").ended_with(1, "conditional writes");
    assert!(writer.server.names("t/_delta_log").is_empty());
}

#[test]
fn a_bucket_that_requires_conditional_writes_takes_every_export() {
    let writer = Writer::new();
    writer.server.proxy.set(|head| {
        let creates_object = is_completion(head) || head.starts_with("PUT") && !head.contains("partNumber=");
        match creates_object && !head.contains("if-none-match") && !head.contains("if-match") {
            true => Fault::error("403 Forbidden", "AccessDenied"),
            false => Fault::None,
        }
    });
    for (name, flags) in [("a", ""), ("b", "--request-id night"), ("c", "--output-format delta")] {
        writer.write("SELECT day, n FROM t", &format!("s3://lake/{name}"), flags).succeeded();
        assert_eq!(writer.totals(&format!("s3://lake/{name}")), ["1,10"]);
    }
}

#[test]
fn an_attempt_that_was_overtaken_changes_nothing_in_s3() {
    let writer = Writer::new();
    let moments: [fn(&str) -> bool; 3] = [
        is_completion,
        |head| head.starts_with("PUT") && head.contains("_SUCCESS"),
        |head| head.contains("_SUCCESS") && (is_completion(head) || head.contains("if-none-match")),
    ];
    for (number, is_held) in moments.into_iter().enumerate() {
        let output = format!("s3://lake/{number}");
        let start = || writer.start(TOTALS, &output, "--request-id night");
        let (slow, release) = writer.hold(is_held, start);
        start().wait().succeeded();
        let finished = writer.server.names(&number.to_string());
        release.wait();
        slow.wait().succeeded();
        assert_eq!(writer.server.names(&number.to_string()), finished);
        let listed = fs::read_to_string(writer.server.path(&format!("buckets/lake/{number}/_SUCCESS")));
        assert_eq!(Vec::from_iter(listed.unwrap().lines()), finished[2..]);
    }
}

#[test]
fn the_retry_of_a_write_to_a_table_that_the_query_reads_succeeds() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    for (name, flag) in [("delta", "--output-format=delta"), ("replaced", "--replace-partitions")] {
        let output = cluster.path(name);
        writer.write(TOTALS, &output, "--partition-by day --output-format delta").succeeded();
        let run = |sql: &str| {
            let run = ["run", sql, "--table", &format!("t={output}"), "--request-id", name];
            cluster.run(&[&run[..], &["--output", &output, "--partition-by", "day", flag]].concat())
        };
        for _ in 0..2 {
            run("SELECT day + 1 AS day, sum(n) AS n FROM t GROUP BY 1").succeeded();
        }
        run(TOTALS).ended_with(2, "request id");
        assert_eq!(writer.totals(&output), ["1,10", "2,10"]);
    }
}

/// Adds 1 to day 1 of an output, and calls `meanwhile` once the query has listed that output.
fn increment(writer: &Writer, output: &str, has_job: bool, meanwhile: impl FnOnce()) -> Outcome {
    let rows = "SELECT day, n FROM t WHERE day = 1 UNION ALL SELECT day, n FROM u";
    let sql = if has_job { &format!("SELECT day, sum(n) AS n FROM ({rows}) GROUP BY day") } else { rows };
    let flags =
        ["--table", "u=s3://lake/one", "--output", output, "--partition-by=day", "--replace-partitions"];
    let (client, release) = writer.hold(
        |head| head.contains("/lake/one/part-"),
        || writer.start_over(&format!("t={output}"), sql, &flags),
    );
    // Otherwise the client would give the held request up after a few seconds, and go on.
    signal(client.pid(), Signal::STOP);
    meanwhile();
    signal(client.pid(), Signal::CONT);
    release.wait();
    client.wait()
}

/// `add` writes rows to a day of the output.
fn check_rewrite_of_own_input(writer: &Writer, output: &str, add: impl Fn(&str, u32)) {
    writer.write(&one_row("1", 1), "s3://lake/one", "").succeeded();
    for (has_job, code) in [(true, 1), (false, 2)] {
        let outcome = increment(writer, output, has_job, || add("1", 100));
        assert_eq!(writer.totals(output), [if has_job { "1,110" } else { "1,210" }]);
        outcome.ended_with(code, "another writer has changed");
    }
    increment(writer, output, true, || add("2", 5)).succeeded();
    assert_eq!(writer.totals(output), ["1,211", "2,5"]);
}

#[test]
fn rewriting_a_delta_partition_keeps_what_was_appended_meanwhile() {
    let writer = Writer::new();
    let output = writer.server.path("delta");
    writer.write(TOTALS, &output, "--partition-by day --output-format delta").succeeded();
    check_rewrite_of_own_input(&writer, &output, |day, n| {
        writer.write(&one_row(day, n), &output, "").succeeded();
    });
}

/// Adds 1 to the Delta table `s3://lake/t`, and calls `meanwhile` during the first request that `is_held`.
fn increment_in_s3(writer: &Writer, is_held: fn(&str) -> bool, meanwhile: impl FnOnce()) -> Outcome {
    let sql = "SELECT day, sum(n) + 1 AS n FROM t GROUP BY day";
    let flags = ["--output", "s3://lake/t", "--replace-partitions"];
    let (client, release) = writer.hold(is_held, || writer.start_over("t=s3://lake/t", sql, &flags));
    signal(client.pid(), Signal::STOP);
    meanwhile();
    signal(client.pid(), Signal::CONT);
    release.wait();
    client.wait()
}

#[test]
fn rewriting_a_delta_table_keeps_another_that_has_taken_its_place() {
    let writer = Writer::new();
    let create = |n| drop(writer.write(&one_row("1", n), "s3://lake/t", DELTA_BY_DAY).succeeded());
    create(10);
    let outcome = increment_in_s3(&writer, is_completion, || {
        fs::remove_dir_all(writer.server.path("buckets/lake/t/_delta_log")).unwrap();
        create(50);
    });
    assert_eq!(writer.totals("s3://lake/t"), ["1,50"]);
    outcome.ended_with(1, "another writer has changed");
}

#[test]
fn a_rewrite_that_loses_its_version_to_an_append_fails_for_certain() {
    let writer = Writer::new();
    writer.write(&one_row("1", 10), "s3://lake/t", DELTA_BY_DAY).succeeded();
    let outcome = increment_in_s3(&writer, is_delta_commit, || {
        writer.write(&one_row("1", 100), "s3://lake/t", "").succeeded();
    });
    assert_eq!(writer.totals("s3://lake/t"), ["1,110"]);
    outcome.ended_with(1, "another writer has changed");
}

#[test]
fn job_wait_cannot_export_a_rewrite_that_has_been_refused() {
    let writer = Writer::new();
    let cluster = writer.server.cluster(1);
    let output = cluster.path("delta");
    writer.write(TOTALS, &output, "--partition-by day --output-format delta").succeeded();
    let export = ["--request-id", "night", "--output", &output, "--replace-partitions"];
    writer.write(&one_row("1", 1), "s3://lake/one", "").succeeded();
    let sql = "SELECT day, sum(n) AS n FROM t WHERE n >= (SELECT n FROM u LIMIT 1) GROUP BY day";
    let run = ["run", sql, "--table", &format!("t={output}"), "--table", "u=s3://lake/one"];
    let start =
        || Running::start(cluster.command(&[&run[..], &export].concat()).envs(writer.server.environment()));
    let (client, release) = writer.hold(|head| head.contains("/lake/one/part-"), start);
    signal(client.pid(), Signal::STOP);
    writer.write(&one_row("1", 100), &output, "").succeeded();
    signal(client.pid(), Signal::CONT);
    release.wait();
    client.wait().ended_with(1, "another writer has changed");

    let retry = cluster.run(&[&["job", "wait"], &export[..]].concat());
    assert_eq!(writer.totals(&output), ["1,110"]);
    retry.ended_with(1, "could erase");
    let elsewhere = cluster.path("elsewhere");
    cluster
        .run(&["job", "wait", "--request-id", "night", "--output", &elsewhere])
        .ended_with(1, "Use a new request id");
    assert!(!std::path::Path::new(&elsewhere).exists());
}

#[test]
fn a_script_erases_no_commit_to_an_output_that_an_earlier_statement_has_read() {
    let writer = Writer::new();
    let cluster = Cluster::start(1);
    writer.write(&one_row("1", 1), "s3://lake/one", "").succeeded();
    let [output, report] = ["delta", "report.json"].map(|name| cluster.path(name));
    writer.write(TOTALS, &output, "--partition-by day --output-format delta").succeeded();
    let script = "CREATE OR REPLACE TABLE copy AS SELECT day, n FROM t; SELECT n FROM u LIMIT 1; \
                      SELECT day, sum(n) + 1 AS n FROM copy GROUP BY day";
    let export = ["--output", &output, "--partition-by=day", "--replace-partitions"];
    let table = format!("t={output}");
    let run = ["run", script, "--table", &table, "--table", "u=s3://lake/one", "--report", &report];
    let start =
        || Running::start(cluster.command(&[&run[..], &export].concat()).envs(writer.server.environment()));
    let (client, release) = writer.hold(|head| head.contains("/lake/one/part-"), start);
    signal(client.pid(), Signal::STOP);
    writer.write(&one_row("1", 100), &output, REPLACE_DAYS).succeeded();
    signal(client.pid(), Signal::CONT);
    release.wait();
    let outcome = client.wait();
    assert_eq!(writer.totals(&output), ["1,100"]);
    outcome.ended_with(1, "another writer has changed");

    let report: serde_json::Value = serde_json::from_slice(&fs::read(&report).unwrap()).unwrap();
    let wait = ["job", "wait", report["id"].as_str().unwrap()];
    cluster.run(&[&wait[..], &export].concat()).ended_with(1, "could erase");
    start().wait().succeeded();
    assert_eq!(writer.totals(&output), ["1,101"]);
}

#[test]
fn a_retry_that_is_planned_only_at_its_second_attempt_erases_no_commit() {
    let writer = Writer::new();
    let cluster = writer.server.cluster(1);
    let output = cluster.path("delta");
    writer.write(TOTALS, &output, "--partition-by day --output-format delta").succeeded();
    writer.write(&one_row("1", 1), "s3://lake/one", "").succeeded();
    let sql = "SELECT day, sum(n) AS n FROM t WHERE n >= (SELECT n FROM u LIMIT 1) GROUP BY day";
    let table = format!("t={output}");
    let run = ["run", sql, "--table", &table, "--table", "u=s3://lake/one", "--request-id", "night"];
    let start = |flags: &[&str]| {
        Running::start(cluster.command(&[&run[..], flags].concat()).envs(writer.server.environment()))
    };
    start(&[]).wait().succeeded();

    // The first planning is denied `u`. The second has listed `t` when it is held.
    let (has_arrived, release) = (Arc::new(AtomicBool::new(false)), Arc::new(Barrier::new(2)));
    let (has_denied, shared) = (AtomicBool::new(false), (has_arrived.clone(), release.clone()));
    writer.server.proxy.set(move |head| {
        if head.contains("/lake/one/part-") {
            if !has_denied.swap(true, SeqCst) {
                return Fault::error("403 Forbidden", "AccessDenied");
            } else if !shared.0.swap(true, SeqCst) {
                shared.1.wait();
            }
        }
        Fault::None
    });
    let retry = start(&["--output", &output, "--replace-partitions"]);
    eventually("the second planning", || has_arrived.load(SeqCst).then_some(()));
    signal(retry.pid(), Signal::STOP);
    writer.write(&one_row("1", 100), &output, "").succeeded();
    signal(retry.pid(), Signal::CONT);
    release.wait();
    let outcome = retry.wait();
    assert_eq!(writer.totals(&output), ["1,110"]);
    outcome.ended_with(1, "could erase");
}

#[test]
fn a_bit_that_flips_in_an_exported_page_is_noticed() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let sql = "SELECT day, 'word' AS word, sum(CAST(n AS DECIMAL(30, 2))) AS n FROM t GROUP BY day";
    writer.write(sql, &output, "").succeeded();
    writer.server.python(
        r#"
data = next(pathlib.Path('out').glob('*.parquet')).read_bytes()
# A thread of pyarrow's that still held one of these buffers would abort Python when it exits.
def read(data):
    return pq.ParquetFile(pa.BufferReader(data), page_checksum_verification=True, pre_buffer=False).read(use_threads=False)
assert read(data).to_pylist() == [{'day': 1, 'word': 'word', 'n': 10}]
for column in range(3):
    chunk = pq.read_metadata(pa.BufferReader(data)).row_group(0).column(column)
    damaged = bytearray(data)
    damaged[(chunk.dictionary_page_offset or chunk.data_page_offset) + chunk.total_compressed_size - 1] ^= 1
    try:
        read(damaged)
        assert False, f'column {column} has no checksum'
    except OSError as error:
        assert 'CRC' in str(error), error"#,
    );
}

#[test]
fn a_slow_export_leaves_a_folder_in_s3_alone_once_another_job_has_it() {
    let writer = Writer::new();
    for (name, flags, is_finished) in [("a", "", true), ("b", "", false), ("c", "--request-id slow", true)] {
        let output = format!("s3://lake/{name}");
        let (slow, release) =
            writer.hold(|head| head.starts_with("POST"), || writer.start(TOTALS, &output, flags));
        fs::remove_file(writer.server.path(&format!("buckets/lake/{name}/_STARTED"))).unwrap();
        writer.write(&one_row("2", 7), &output, "").succeeded();
        if !is_finished {
            fs::remove_file(writer.server.path(&format!("buckets/lake/{name}/_SUCCESS"))).unwrap();
        }
        let before = writer.server.names(name);
        release.wait();
        slow.wait().ended_with(if flags.is_empty() { 1 } else { 4 }, "output of job");
        assert_eq!(writer.server.names(name), before);
    }
}

#[test]
fn replacing_partitions_leaves_no_file_but_those_of_the_rows() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    for _ in 0..2 {
        writer.write(TOTALS, &output, REPLACE_DAYS).succeeded();
        assert_eq!(duckdb(&format!("SELECT day, n FROM read_parquet('{output}/**')")), ["1,10"]);
    }
}

#[test]
fn a_folder_that_was_emptied_is_written_again_only_under_new_ids() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let remove = |day| fs::remove_dir_all(format!("{output}/day={day}")).unwrap();
    for round in 0..2 {
        let write = |day| {
            writer.write(&one_row(day, 7), &output, &format!("{REPLACE_DAYS} --request-id {round}-{day}"))
        };
        write("1").succeeded();
        write("2").succeeded();
        assert_eq!(writer.totals(&output), ["1,7", "2,7"]);
        fs::write(format!("{output}/_SUCCESS"), "").unwrap();
        remove("1");
        write("1").ended_with(0, "nothing is written again");
        remove("2");
        write("2").ended_with(4, "new request id");
    }

    let flat = writer.server.path("flat");
    writer.write(TOTALS, &flat, "--request-id flat").succeeded();
    fs::rename(format!("{flat}/{}", names_in(&flat).pop().unwrap()), format!("{flat}/_moved")).unwrap();
    writer.write(TOTALS, &flat, "--request-id flat").ended_with(4, "is not empty");
}

#[test]
fn a_retry_from_before_a_folder_was_emptied_leaves_newer_partitions_alone() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let write =
        |id, day, n| writer.write(&one_row(day, n), &output, &format!("{REPLACE_DAYS} --request-id {id}"));
    write("wrong", "1", 5).succeeded();
    write("second", "2", 6).succeeded();
    write("third", "3", 7).succeeded();
    for day in 1..=3 {
        fs::remove_dir_all(format!("{output}/day={day}")).unwrap();
    }
    write("second", "2", 6).ended_with(4, "new request id");
    write("corrected", "1", 8).succeeded();
    write("wrong", "1", 5).ended_with(4, "new request id");
    write("third", "3", 7).ended_with(4, "new request id");
    assert_eq!(writer.totals(&output), ["1,8"]);
}

#[test]
fn a_late_retry_leaves_a_plain_export_into_an_emptied_folder_alone() {
    let writer = Writer::new();
    for (number, request_id) in ["", "--request-id corrected"].into_iter().enumerate() {
        let output = writer.server.path(&number.to_string());
        let write_wrong =
            || writer.write(&one_row("1", 5), &output, &format!("{REPLACE_DAYS} --request-id wrong"));
        write_wrong().succeeded();
        fs::remove_dir_all(format!("{output}/day=1")).unwrap();
        writer
            .write(&one_row("1", 8), &output, format!("--partition-by day {request_id}").trim())
            .succeeded();
        write_wrong().ended_with(4, "new request id");
        assert_eq!(writer.totals(&output), ["1,8"]);
    }
}

#[test]
fn explain_analyze_writes_its_output_wherever_the_statement_ends() {
    let writer = Writer::new();
    let ranked = "SELECT day, sum(n) AS n, rank() OVER (ORDER BY day) AS place FROM t GROUP BY day";
    for (number, sql) in [TOTALS, ranked, "SELECT * FROM t"].into_iter().enumerate() {
        let output = writer.server.path(&number.to_string());
        let stdout = writer.write(&format!("EXPLAIN ANALYZE {sql}"), &output, "").succeeded().stdout;
        assert_eq!(stdout.contains("Rows computed in the client: 1,"), sql == "SELECT * FROM t", "{stdout}");
        assert_eq!(writer.totals(&output), ["1,10"]);
    }
}

#[test]
fn ctrl_c_in_job_wait_also_waits_for_a_commit_that_has_been_sent() {
    let writer = Writer::new();
    let cluster = writer.server.cluster(1);
    let job = cluster.run(&["run", TOTALS, "--table", &writer.table, "--detach"]).succeeded().stdout;
    let wait = ["job", "wait", job.trim(), "--output", "s3://lake/t", "--output-format", "delta"];
    let (client, release) = writer.hold(is_delta_commit, || cluster.spawn(&wait));
    signal(client.pid(), Signal::INT);
    std::thread::sleep(Duration::from_secs(2));
    release.wait();
    client.wait().succeeded();
    assert_eq!(writer.totals("s3://lake/t"), ["1,10"]);
}

#[test]
fn clients_that_fill_an_emptied_folder_take_turns() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    for round in 0..10 {
        let start = |n| {
            let sql = format!("SELECT day, CAST({n} AS BIGINT) AS n FROM t");
            writer.start(&sql, &output, &format!("{REPLACE_DAYS} --request-id {round}-{n}"))
        };
        for client in [1, 2, 3, 1, 2, 3].map(start) {
            client.wait().succeeded();
        }
        assert_eq!(names_in(&output).len(), 3 * round + 4, "three receipts a round, and the partition");
        fs::remove_dir_all(format!("{output}/day=1")).unwrap();
    }
}

#[test]
fn the_name_of_an_instant_has_an_offset_unless_the_folder_has_none() {
    let writer = Writer::new();
    let write = |output: &str, hour: u32, n: u32, zone: &str| {
        let sql = format!("SELECT TIMESTAMPTZ '2027-01-15 {hour}:00:00+00:00' AS day, {n} AS n");
        writer.write(&sql, output, &format!("{REPLACE_DAYS} --time-zone {zone}"))
    };
    for (name, offset, zone) in [("new", "Z", "Asia/Tokyo"), ("old", "", "UTC")] {
        let output = writer.server.path(name);
        let folder = |hour, offset| format!("day=2027-01-15 {hour}%3A00%3A00{offset}");
        write(&output, 21, 1, "Asia/Tokyo").succeeded();
        fs::rename(format!("{output}/{}", folder(21, "Z")), format!("{output}/{}", folder(21, offset)))
            .unwrap();
        if offset.is_empty() {
            write(&output, 21, 100, "Asia/Tokyo").ended_with(2, "without an offset");
        }
        write(&output, 21, 2, zone).succeeded();
        write(&output, 22, 3, zone).succeeded();
        let names = Vec::from_iter(names_in(&output).into_iter().filter(|name| !name.starts_with('.')));
        assert_eq!(names, [folder(21, offset), folder(22, offset)]);
        assert_eq!(duckdb(&format!("SELECT sum(n) FROM '{output}/*/*.parquet'")), ["5"]);
    }
}

#[test]
fn a_local_time_replaces_the_partition_of_its_own_instant() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let write = |day: &str, n: u32| {
        let flags = format!("{REPLACE_DAYS} --time-zone Europe/Oslo");
        writer.write(&format!("SELECT {day} AS day, {n} AS n"), &output, &flags)
    };
    write("TIMESTAMPTZ '2027-03-01 10:00:00+01:00'", 1).succeeded();
    write("TIMESTAMPTZ '2027-03-01 11:00:00+01:00'", 20).succeeded();
    write("CAST('2027-03-01 10:00:00' AS TIMESTAMP_NTZ)", 300).succeeded();
    write("DATE '2027-03-01'", 4000).ended_with(2, "does not name a value of type Date32");
    assert_eq!(duckdb(&format!("SELECT sum(n) FROM '{output}/*/*.parquet'")), ["320"]);
}

#[test]
fn a_commit_in_doubt_is_called_safe_to_repeat_only_with_a_request_id() {
    let writer = Writer::new();
    writer.server.proxy.set(|head| match is_delta_commit(head) {
        true => Fault::error("400 Bad Request", "Odd"),
        false => Fault::None,
    });
    let write = |flags| writer.write("SELECT * FROM t", "s3://lake/t", flags);
    assert!(!write("--output-format delta").ended_with(4, "rows twice").stderr.contains("is safe"));
    write("--output-format delta --request-id night").ended_with(4, "Repeating it is safe");
}

#[test]
fn table_get_does_not_append_to_a_delta_table() {
    let writer = Writer::new();
    let cluster = writer.server.cluster(1);
    cluster.run(&["table", "put", "t", &writer.server.path("t.csv")]).succeeded();
    for output in [&*writer.server.path("delta"), "s3://lake/delta"] {
        writer.write("SELECT * FROM t", output, "--output-format delta").succeeded();
        cluster.run(&["table", "get", "t", output]).ended_with(2, "is not empty");
        assert_eq!(writer.totals(output), ["1,10"]);
    }
}

#[test]
fn a_delta_table_may_have_a_percent_escape_in_its_path() {
    let writer = Writer::new();
    for root in [&*writer.server.path("lake"), "s3://lake"] {
        for (name, n) in [("a b", 1), ("a%20b", 2), ("a%2Fb", 3)] {
            let output = format!("{root}/{name}/t");
            for _ in 0..2 {
                writer
                    .write(&format!("SELECT 1 AS day, {n} AS n"), &output, "--output-format delta")
                    .succeeded();
            }
            assert_eq!(writer.totals(&output), [format!("1,{}", 2 * n)]);
        }
    }
}

#[test]
fn the_lengths_of_a_delta_tables_strings_are_enforced() {
    let writer = Writer::new();
    let output = writer.server.path("delta");
    let write = |code: &str, name: &str, flags| {
        writer.write(&format!("SELECT '{code}' AS code, '{name}' AS name"), &output, flags)
    };
    write("a", "old", "--output-format delta --partition-by code").succeeded();
    let commit = format!("{output}/_delta_log/{:020}.json", 0);
    let mut log = fs::read_to_string(&commit).unwrap();
    for declared in ["char(2)", "varchar(3)"] {
        let metadata = format!(r#"\"metadata\":{{\"__CHAR_VARCHAR_TYPE_STRING\":\"{declared}\"}}"#);
        log = log.replacen(r#"\"metadata\":{}"#, &metadata, 1);
    }
    fs::write(commit, log).unwrap();

    write("abc", "new", "").ended_with(1, "too long for the table's CHAR(2)");
    write("a", "four", "").ended_with(1, "too long for the table's VARCHAR(3)");
    write("a", "øøø  ", "--replace-partitions").succeeded();
    let sql = "SELECT code || name || '.' AS text FROM t";
    let read = writer.start_over(&format!("t={output}"), sql, &["--format", "csv"]).wait();
    assert_eq!(read.succeeded().stdout, "text\na øøø.\n");
}

#[test]
fn a_double_gains_no_digits_in_a_delta_tables_decimal() {
    let writer = Writer::new();
    let output = writer.server.path("delta");
    let write =
        |n: &str| writer.write(&format!("SELECT 1 AS day, {n} AS n"), &output, "--output-format delta");
    write("CAST(0 AS DECIMAL(38, 18))").succeeded();
    write("123456789.125e0").succeeded();
    write("1234.56e0").succeeded();
    assert_eq!(writer.totals(&output), ["1,123458023.685000000000000000"]);
    write("1e-19").ended_with(1, "would be rounded");
    write("1e20").ended_with(1, "out of its range");
    write("CAST('NaN' AS DOUBLE)").ended_with(1, "out of its range");
}

#[test]
fn a_partition_of_a_remote_year_leaves_a_delta_table_readable() {
    let writer = Writer::new();
    for kind in ["DATE", "TIMESTAMP"] {
        let output = writer.server.path(kind);
        let write = |day: &str| {
            let sql = format!("SELECT CAST({day} AS {kind}) AS day, 1 AS n");
            writer.write(&sql, &output, "--output-format delta --partition-by day")
        };
        write("DATE '9999-12-31'").succeeded();
        write("DATE '0001-01-01' - 366").succeeded();
        let outcomes = ["DATE '9999-12-31' + 1", "DATE '0001-01-01' - 367"].map(write);
        assert_eq!(writer.totals(&output).len(), 2);
        outcomes.into_iter().for_each(|outcome| drop(outcome.ended_with(2, "from 0 to 9999")));
    }
}

#[test]
fn a_retry_from_before_a_delta_table_was_deleted_leaves_newer_partitions_alone() {
    let writer = Writer::new();
    // `rm -r out/*` removes the data too. The newer rows are replaced in one case, and added to in the other.
    for (name, deleted, mode) in [("all", "", "--replace-partitions"), ("log", "_delta_log", "")] {
        let output = writer.server.path(name);
        let write = |id: &str, day: &str, n: u32| {
            writer.write(&one_row(day, n), &output, &format!("{DELTA_BY_DAY} {mode} --request-id {id}"))
        };
        write("old", "1", 100).succeeded();
        write("other", "2", 200).succeeded();
        // This is what release 0.2.0 leaves, or a client that is killed after its commit.
        for receipt in names_in(&output).iter().filter(|name| name.starts_with('.')) {
            fs::remove_dir(format!("{output}/{receipt}")).unwrap();
        }
        write("old", "1", 100).ended_with(0, "nothing is written again");
        write("third", "3", 300).succeeded();
        for name in names_in(&output).iter().filter(|it| !it.starts_with('.') && it.starts_with(deleted)) {
            fs::remove_dir_all(format!("{output}/{name}")).unwrap();
        }

        write("new", "1", 7).succeeded();
        write("old", "1", 100).ended_with(4, "may be newer");
        assert_eq!(writer.totals(&output), ["1,7"]);
        // Only its receipt is gone, so it counts as a new request.
        write("other", "2", 200).succeeded();
        write("other", "2", 200).ended_with(0, "nothing is written again");
        write("newer", "3", 8).succeeded();
        write("third", "3", 300).ended_with(4, "may be newer");
        assert_eq!(writer.totals(&output), ["1,7", "2,200", "3,8"]);
    }
}

#[test]
fn a_retry_from_before_a_delta_log_in_s3_was_deleted_leaves_newer_partitions_alone() {
    let writer = Writer::new();
    let on_disk = writer.server.path("buckets/lake/t");
    let write = |day: &str, n: u32| {
        let flags = format!("{DELTA_BY_DAY} --replace-partitions --request-id {n}");
        writer.write(&one_row(day, n), "s3://lake/t", &flags)
    };
    let delete_log = || fs::remove_dir_all(format!("{on_disk}/_delta_log")).unwrap();
    write("1", 100).succeeded();
    write("2", 200).succeeded();
    delete_log();
    write("1", 7).succeeded();

    // Neither a VACUUM nor an outage makes the retry look new.
    let vacuum = "import deltalake, os, sys\n\
        table = deltalake.DeltaTable(sys.argv[1])\n\
        removed = table.vacuum(0, dry_run=True, enforce_retention_duration=False, full=True)\n\
        print(table.to_pyarrow_table()['n'].to_pylist(), *removed, flush=True)\n\
        os._exit(0)";
    let found = python(vacuum, &[&on_disk]);
    assert!(found.starts_with("[7]") && found.contains(".parquet") && !found.contains(RECEIPTS), "{found}");
    write("1", 100).ended_with(4, "may be newer");
    writer.server.proxy.set(|head| match head.contains(RECEIPTS) {
        true => Fault::error("503 Slow Down", "SlowDown"),
        false => Fault::None,
    });
    write("1", 100).ended_with(4, "is not available");
    writer.server.proxy.set(|_| Fault::None);
    write("2", 200).ended_with(4, "may be newer");
    assert_eq!(writer.totals("s3://lake/t"), ["1,7"]);
}

#[test]
fn a_delta_commit_in_s3_needs_no_right_to_write_its_receipt_and_a_retry_adds_one_that_failed() {
    let writer = Writer::new();
    let write = |n: u32| {
        let flags = format!("{DELTA_BY_DAY} --replace-partitions --request-id {n}");
        writer.write(&one_row("1", n), "s3://lake/t", &flags)
    };
    let fail = |method: &'static str, status, code| {
        writer.server.proxy.set(move |head| match head.starts_with(method) && head.contains(RECEIPTS) {
            true => Fault::error(status, code),
            false => Fault::None,
        })
    };
    // A receipt that cannot be listed may be there.
    fail("", "403 Forbidden", "AccessDenied");
    write(1).ended_with(4, RECEIPTS);
    fail("PUT", "403 Forbidden", "AccessDenied");
    write(2).succeeded();
    write(2).ended_with(0, "nothing is written again");
    fail("PUT", "503 Slow Down", "SlowDown");
    write(3).ended_with(4, "is not available");
    writer.server.proxy.set(|_| Fault::None);
    write(3).ended_with(0, "nothing is written again");

    fs::remove_dir_all(writer.server.path("buckets/lake/t/_delta_log")).unwrap();
    write(4).succeeded();
    write(3).ended_with(4, "may be newer");
    assert_eq!(writer.totals("s3://lake/t"), ["1,4"]);
}

#[test]
fn no_request_of_a_deleted_delta_table_runs_again() {
    let writer = Writer::new();
    for (name, mode) in [("added", ""), ("days", "--partition-by day --replace-partitions")] {
        let output = writer.server.path(name);
        let flags = format!("--output-format delta {mode}");
        let write = |n: u32| writer.write(&one_row("1", n), &output, &format!("{flags} --request-id {n}"));
        let delete = |is_hidden: bool| {
            for name in names_in(&output).iter().filter(|name| name.starts_with('.') == is_hidden) {
                fs::remove_dir_all(format!("{output}/{name}")).unwrap();
            }
        };
        write(1).succeeded();
        delete(true);
        write(10).succeeded();
        // This retry adds the receipt that is missing.
        write(1).ended_with(0, "nothing is written again");
        delete(false);
        for _ in 0..2 {
            write(1).ended_with(4, "may be newer");
            write(10).ended_with(4, "may be newer");
            write(7).succeeded();
        }
        assert_eq!(writer.totals(&output), ["1,7"]);
    }
}

#[test]
fn a_retry_from_when_a_folder_was_a_delta_table_leaves_newer_partitions_alone() {
    let writer = Writer::new();
    let output = writer.server.path("out");
    let write = |n: u32, flags: &str| {
        writer.write(&one_row("1", n), &output, &format!("--partition-by day --replace-partitions {flags}"))
    };
    write(100, "--output-format delta --request-id old").succeeded();
    for name in names_in(&output).iter().filter(|name| !name.starts_with('.')) {
        fs::remove_dir_all(format!("{output}/{name}")).unwrap();
    }
    write(7, "--output-format parquet --request-id new").succeeded();
    assert_ne!(write(100, "--request-id old").code, Some(0));
    assert_eq!(writer.totals(&output), ["1,7"]);
}

#[test]
fn a_delta_tables_timestamps_are_converted_in_the_sessions_zone() {
    let cluster = Cluster::start(1);
    // The clocks skip the second time, and repeat the third.
    let times = "at\n2027-01-01 00:00:00\n2027-03-14 02:30:00\n2027-11-07 01:30:00\n";
    fs::write(cluster.path("t.csv"), times).unwrap();
    let output = cluster.path("delta");
    let run = |input: &str, sql: &str, flags: &[&str]| {
        let table = format!("t={input}");
        let arguments = ["run", sql, "--table", &table, "--time-zone", "America/Los_Angeles"];
        cluster.run(&[&arguments, flags].concat()).succeeded().stdout
    };
    let write = |columns: &str, flags: &[&str]| {
        run(&cluster.path("t.csv"), &format!("SELECT {columns}, count(*) AS n FROM t GROUP BY t.at"), flags)
    };
    let cast = "t.at::TIMESTAMPTZ AS instant, t.at::TIMESTAMPTZ::TIMESTAMP_NTZ AS wall";
    write(cast, &["--output", &output, "--output-format", "delta"]);
    let not_cast = "t.at AS instant, t.at::TIMESTAMPTZ AS wall";
    write(not_cast, &["--output", &output]);
    let job = write(not_cast, &["--detach"]);
    cluster.run(&["job", "wait", job.trim(), "--output", &output]).succeeded();
    let copies = run(&output, "SELECT sum(n) AS copies FROM t GROUP BY instant, wall", &["--format", "csv"]);
    assert_eq!(copies, "copies\n3\n3\n3\n");
}

#[test]
fn job_wait_converts_the_local_times_of_a_job_in_utc() {
    let cluster = Cluster::start(1);
    fs::write(cluster.path("t.csv"), "at\n2027-01-01 00:00:00\n").unwrap();
    let table = format!("t={}", cluster.path("t.csv"));
    let output = cluster.path("delta");
    let create = "SELECT '2027-01-01'::TIMESTAMPTZ AS day, 1::BIGINT AS n";
    cluster.run(&["run", create, "--output", &output, "--output-format", "delta"]).succeeded();
    let sql = "SELECT t.at AS day, count(*) AS n FROM t GROUP BY t.at";
    let job = cluster.run(&["run", sql, "--table", &table, "--detach"]).succeeded().stdout;
    cluster.run(&["job", "wait", job.trim(), "--output", &output]).succeeded();
    let totals = cluster.run(&["run", TOTALS, "--table", &format!("t={output}"), "--format", "csv"]);
    assert_eq!(totals.succeeded().stdout, "day,n\n2027-01-01T00:00:00Z,2\n");
}

#[test]
fn outside_utc_a_delta_partition_whose_zone_is_unknown_is_neither_replaced_nor_doubled() {
    let writer = Writer::new();
    let output = writer.server.path("delta");
    let write = |midnight: &str, n: u32, flags: &str| {
        writer.write(&format!("SELECT '{midnight}'::TIMESTAMPTZ AS day, {n} AS n"), &output, flags)
    };
    write("2027-01-15", 1, "--output-format delta --partition-by day").succeeded();
    // This is what Spark may log for midnight, in any zone.
    let commit = format!("{output}/_delta_log/{:020}.json", 0);
    let log =
        fs::read_to_string(&commit).unwrap().replace("2027-01-15T00:00:00.000000Z", "2027-01-15 00:00:00");
    fs::write(&commit, log).unwrap();

    let in_oslo = "--replace-partitions --time-zone Europe/Oslo";
    write("2027-01-15", 2, in_oslo).ended_with(2, "in which time zone");
    write("2027-01-16", 3, in_oslo).ended_with(2, "in which time zone");
    write("2027-01-16", 3, "").ended_with(2, "in which time zone");
    let in_utc = "--replace-partitions --time-zone Etc/UTC";
    write("2027-01-15", 4, in_utc).ended_with(2, "in which time zone");
    let stated = format!("t={output}#writer_zone=UTC");
    writer.start_over(&stated, "INSERT OVERWRITE t SELECT * FROM t", &[]).wait().succeeded();
    write("2027-01-16", 3, in_oslo).succeeded();
    write("2027-01-15", 4, in_utc).succeeded();
    assert_eq!(writer.totals(&output), ["2027-01-15T00:00:00Z,4", "2027-01-15T23:00:00Z,3"]);
}

#[test]
fn an_empty_table_does_not_hide_that_a_request_id_is_reused_for_other_input() {
    let cluster = Cluster::start(1);
    let [t, empty, output] = ["t.csv", "empty", "out"].map(|name| cluster.path(name));
    let create = "SELECT 1 AS day, 1 AS n WHERE false";
    cluster
        .run(&["run", create, "--output", &empty, "--output-format", "delta", "--partition-by", "day"])
        .succeeded();
    let sql =
        "SELECT t.day, sum(t.n) AS n FROM t LEFT JOIN e ON t.day = e.day WHERE e.day IS NULL GROUP BY t.day";
    let tables = [format!("t={t}"), format!("e={empty}")];
    let request = ["run", sql, "--table", &tables[0], "--table", &tables[1], "--request-id", "night"];
    let run = |flags: &[&str]| cluster.run(&[&request, flags].concat());
    let to_output = ["--output", &output, "--output-format", "delta"];
    fs::write(&t, "day,n\n1,10\n").unwrap();
    run(&to_output).succeeded();
    run(&to_output).ended_with(0, "nothing is written again");
    cluster.run(&["job", "wait", "--request-id", "night", "--output", &output]).succeeded();

    fs::write(&t, "day,n\n2,200\n").unwrap();
    run(&[]).ended_with(2, "read other files");
    Running::start(command(&request).args(to_output).args(["--workers", "1", "--cores", "1"]))
        .wait()
        .ended_with(2, "a different request");
    fs::remove_file(&t).unwrap();
    fs::remove_dir_all(&empty).unwrap();
    run(&to_output).ended_with(0, "nothing is written again");
}

#[test]
fn the_receipt_of_an_emptied_folder_does_not_count_as_its_contents() {
    let cluster = Cluster::start(1);
    let folder = cluster.path("out");
    cluster
        .run(&["run", "SELECT 1 AS day, 10 AS n", "--output", &folder, "--request-id", "first"])
        .succeeded();
    let table = format!("t={folder}");
    let second = || cluster.run(&["run", TOTALS, "--table", &table, "--request-id", "second"]);
    second().succeeded();
    fs::remove_file(format!("{folder}/{}", names_in(&folder).pop().unwrap())).unwrap();
    second().ended_with(0, "nothing new runs");
    cluster.run(&["run", "SELECT 1 AS n", "--output", &folder, "--output-format", "delta"]).succeeded();
}

#[test]
fn a_retry_gets_its_job_if_only_hidden_files_are_left_of_its_input() {
    let cluster = Cluster::start(1);
    let folder = cluster.path("in");
    fs::create_dir(&folder).unwrap();
    fs::write(format!("{folder}/.day.csv.crc"), "crc").unwrap();
    for path in [folder.clone(), format!("{folder}/*.csv")] {
        let table = format!("t={path}");
        let run =
            || cluster.run(&["run", TOTALS, "--table", &table, "--request-id", &path, "--format", "csv"]);
        let file = format!("{folder}/day.csv");
        fs::write(&file, "day,n\n1,10\n").unwrap();
        run().succeeded();
        fs::write(&file, "day,amount\n2,200\n").unwrap();
        run().ended_with(2, "already belongs to job");
        fs::remove_file(&file).unwrap();
        assert_eq!(run().succeeded().stdout, "day,n\n1,10\n");
    }
}

#[test]
fn the_umask_of_the_workers_does_not_hide_an_export() {
    let root = scratch();
    let path = |name: &str| root.path().join(name).to_str().unwrap().to_owned();
    let run = |umask: &str, arguments: &[&str]| {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &format!("umask {umask} && exec \"$@\""), "-", env!("CARGO_BIN_EXE_tidewater")]);
        Running::start(shell.args(arguments)).wait()
    };
    let cluster = Cluster::start(1);
    cluster.run(&["cluster", "down"]).succeeded();
    run("077", &["cluster", "up", "--cluster", &cluster.folder()]).succeeded();
    let table = crate::export::write_input(&path("in.parquet"), 600_000);
    let sql = "SELECT DISTINCT n, word, day, city FROM t";
    let export = ["run", sql, "--table", &table, "--output", &path("out"), "--cluster", &cluster.folder()];
    run("022", &export).succeeded();
    for file in fs::read_dir(path("out")).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().mode() & 0o777, 0o644);
    }
}

#[test]
fn the_retry_of_a_write_below_the_folder_that_the_query_reads_succeeds() {
    let writer = Writer::new();
    for lake in [&*writer.server.path("lake"), "s3://lake/all"] {
        let add = |part: u32| writer.write("SELECT * FROM t", &format!("{lake}/part={part}"), "").succeeded();
        let flags = ["--output", &format!("{lake}/part=2"), "--request-id", "night"];
        let copy = || writer.start_over(&format!("t={lake}"), TOTALS, &flags).wait();
        add(1);
        copy().succeeded();
        copy().ended_with(0, "nothing new runs");
        assert_eq!(writer.totals(lake), ["1,20"]);
        add(3);
        copy().ended_with(2, "a different request");
    }
}
