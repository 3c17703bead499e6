//! Input from S3, with and without faults.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;

use crate::common::{Cluster, Running, check_workers, command, eventually, read_json, tidewater};
use crate::proxy::Fault;
use crate::server::{SECRET, Server, TOKEN};
use crate::{answer, reference};

const TOTALS: &str = "SELECT k, count(*), sum(n), count(DISTINCT word) FROM t GROUP BY k";

/// Writes three files of 100,000 rows to `in/`, both locally and in the bucket.
fn server_with_input() -> Server {
    let server = Server::start();
    server.python(
        r#"
os.mkdir('in')
for f in range(3):
    rows = f"SELECT i % 5 AS k, hash(i + {f}) % 1000000 AS n, md5((i % 9000)::VARCHAR) AS word FROM range(100000) t(i)"
    pq.write_table(duckdb.sql(rows).to_arrow_table(), f'in/{f}.parquet', compression='none', row_group_size=30000)
upload('in')"#,
    );
    server
}

fn totals(server: &Server, files: &str) -> Vec<String> {
    reference(&format!("'{}'", server.path(files)), TOTALS)
}

/// The client signs with no session token, so that the proxy can tell its requests from the workers'.
fn spawn_as_client(cluster: &Cluster, arguments: &[&str]) -> Running {
    Running::start(cluster.command(arguments).env_remove("AWS_SESSION_TOKEN"))
}

#[test]
fn an_object_a_folder_and_a_glob_are_read_as_parquet_or_csv() {
    let server = server_with_input();
    server.python(
        r#"
os.mkdir('csv')
for f in range(2): duckdb.sql(f"COPY (FROM 'in/{f}.parquet') TO 'csv/{f} +é.csv'")
upload('csv')
first = open('in/0.parquet', 'rb').read()
for key in ['in/_temporary/0/9.parquet', 'in/.9.parquet', 'in2/0.parquet', 'hive/000000_0']: put(key, first)
put('in/_SUCCESS', b''); put('in/README', b'Scans')"#,
    );
    let cluster = server.cluster(3);
    for (location, files) in [
        ("in/1.parquet", "in/1.parquet"),
        ("in", "in/*.parquet"),
        ("in/", "in/*.parquet"),
        ("in/*", "in/*.parquet"),
        ("i?/**/[02].parquet", "in/[02].parquet"),
        ("hive", "in/0.parquet"),
        ("csv", "csv/*.csv"),
    ] {
        let flags = ["--table", &format!("t=s3://lake/{location}"), "--split-size", "512KiB"];
        assert_eq!(answer(&cluster, TOTALS, &flags).0, totals(&server, files), "{location}");
    }
    cluster.run(&["table", "put", "t", "s3://lake/in"]).succeeded();
    assert_eq!(answer(&cluster, TOTALS, &[]).0, totals(&server, "in/*.parquet"));
    check_workers(&cluster);

    let mut alone =
        command(&["run", "SELECT count(*) FROM t", "--table", "t=s3://lake/in", "--workers", "1"]);
    alone.envs(server.environment()).env("AWS_ENDPOINT_URL_S3", server.plain_endpoint());
    assert!(Running::start(&mut alone).wait().succeeded().stdout.contains("300000"));
}

#[test]
fn a_worker_keeps_many_requests_in_flight_and_stays_within_its_cap() {
    let server = Server::start();
    tidewater(&["scans", "write", &server.path("scans"), "--rows", "4000000"]).succeeded();
    server.python("upload('scans')");
    let (cluster, in_flight, max_in_flight) =
        (server.cluster(1), Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (sizes, counted) = (Arc::new(Mutex::new(Vec::new())), max_in_flight.clone());
    let recorded = sizes.clone();
    server.proxy.set(move |head| {
        let range = head.lines().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
        if let Some((first, last)) = range.filter(|_| head.contains(TOKEN)) {
            recorded.lock().push(last.parse::<u64>().unwrap() - first.parse::<u64>().unwrap());
            counted.fetch_max(in_flight.fetch_add(1, SeqCst) + 1, SeqCst);
            // Until several have been seen together, each waits long enough for a loaded machine.
            std::thread::sleep(Duration::from_millis(if counted.load(SeqCst) < 4 { 500 } else { 30 }));
            in_flight.fetch_sub(1, SeqCst);
        }
        Fault::None
    });
    let rollup = tidewater(&["scans", "sql"]).succeeded().stdout;
    spawn_as_client(&cluster, &["run", &rollup, "--table", "scans=s3://lake/scans", "--save", "totals"])
        .wait()
        .succeeded();
    check_workers(&cluster);
    let digest = cluster.run(&["scans", "digest", "totals"]).succeeded().stdout;
    assert_eq!(digest, tidewater(&["scans", "expect", "--rows", "4000000"]).succeeded().stdout);
    let sizes = sizes.lock();
    assert!(sizes.iter().sum::<u64>() / sizes.len() as u64 > 512 << 10, "{sizes:?}");
    assert!(max_in_flight.load(SeqCst) >= 4, "{max_in_flight:?}");
}

#[test]
fn errors_stalls_and_cut_connections_do_not_change_the_answer() {
    let server = server_with_input();
    let (cluster, requests) = (server.cluster(3), Arc::new(AtomicUsize::new(0)));
    let [of_client, of_workers] = [(); 2].map(|()| AtomicUsize::new(0));
    let counted = requests.clone();
    server.proxy.set(move |head| {
        let is_worker = head.contains(TOKEN);
        counted.fetch_add(is_worker.into(), SeqCst);
        match (is_worker, if is_worker { &of_workers } else { &of_client }.fetch_add(1, SeqCst)) {
            (false, 0) => Fault::Truncate,
            (true, 5) => Fault::Ignore,
            (_, 9) => Fault::Stall,
            (_, number) => match number % 12 {
                1 => Fault::error("503 Service Unavailable", "SlowDown"),
                4 => Fault::error("500 Internal Server Error", "InternalError"),
                7 => Fault::Truncate,
                10 => Fault::DropResponse,
                _ => Fault::Delay(Duration::from_millis(10)),
            },
        }
    });
    let run = ["run", TOTALS, "--table", "t=s3://lake/in", "--split-size", "512KiB", "--save", "t"];
    spawn_as_client(&cluster, &run).wait().succeeded();
    assert!(requests.load(SeqCst) > 12, "some faults were not met");
    assert_eq!(answer(&cluster, "SELECT DISTINCT * FROM t", &[]).0, totals(&server, "in/*.parquet"));
    check_workers(&cluster);
}

#[test]
fn a_job_outlasts_an_outage_that_a_client_reports() {
    let server = server_with_input();
    let (cluster, is_down) = (server.cluster(2), Arc::new(AtomicBool::new(true)));
    let text = is_down.clone();
    server.proxy.set(move |head| match text.load(SeqCst) && head.contains(TOKEN) {
        true => Fault::error("503 Service Unavailable", "SlowDown"),
        false => Fault::None,
    });
    let run = ["run", TOTALS, "--table", "t=s3://lake/in", "--save", "t"];
    let job = spawn_as_client(&cluster, &run);
    cluster.run(&run).ended_with(1, "s3://lake/in is not available (503 Service Unavailable: SlowDown)");
    eventually("an attempt to run out of retries", || {
        let id = cluster.run_json(&["job", "list"])[0]["id"].as_str()?.to_owned();
        (cluster.run_json(&["job", "show", &id])["redone"]["tasks"].as_u64()? > 0).then_some(())
    });
    is_down.store(false, SeqCst);
    job.wait().succeeded();
    assert_eq!(answer(&cluster, "SELECT DISTINCT * FROM t", &[]).0, totals(&server, "in/*.parquet"));
}

#[test]
fn an_outage_is_not_held_against_the_workers() {
    let server = server_with_input();
    let (cluster, requests) = (server.cluster(2), AtomicUsize::new(0));
    // The library does not retry this error, so each one ends an attempt at once.
    server.proxy.set(move |head| match head.contains(TOKEN) && requests.fetch_add(1, SeqCst) < 12 {
        true => Fault::error("501 Not Implemented", "NotImplemented"),
        false => Fault::None,
    });
    let report = cluster.path("report.json");
    let run = ["run", TOTALS, "--table", "t=s3://lake/in", "--split-size", "512KiB", "--report", &report];
    spawn_as_client(&cluster, &run).wait().succeeded();
    let report = read_json(&report);
    assert!(report["redone"]["tasks"].as_u64() >= Some(6), "{report}");
    assert_eq!(report["redone"]["lost_workers"], serde_json::json!([]));
}

#[test]
fn an_object_that_is_replaced_or_removed_during_a_job_fails_it() {
    let server = server_with_input();
    let cluster = server.cluster(1);
    let same_size =
        "data = bytearray(open('in/1.parquet', 'rb').read()); data[5000] ^= 1; put('in/1.parquet', data)";
    for (change, words) in [
        (same_size, "s3://lake/in/1.parquet changed while the job was running"),
        ("put('in/1.parquet', b'PAR1')", "s3://lake/in/1.parquet changed while the job was running"),
        ("s3.delete_file('lake/in/1.parquet')", "s3://lake/in/1.parquet does not exist"),
    ] {
        server.python("upload('in')");
        let (reads, is_changed) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
        let (counted, text) = (reads.clone(), is_changed.clone());
        // The footer is read from the old version. The rest waits for the new one.
        server.proxy.set(move |head| {
            if head.contains(TOKEN) && head.contains("/1.parquet") && counted.fetch_add(1, SeqCst) > 0 {
                assert!(head.contains("if-match: "), "{head}");
                eventually("the change", || text.load(SeqCst).then_some(()));
            }
            Fault::None
        });
        let job = spawn_as_client(
            &cluster,
            &["run", TOTALS, "--table", "t=s3://lake/in", "--output", "s3://lake/out"],
        );
        eventually("a second read", || (reads.load(SeqCst) > 1).then_some(()));
        server.python(change);
        is_changed.store(true, SeqCst);
        job.wait().ended_with(1, words);
        assert!(server.names("out").is_empty());
    }
}

#[test]
fn a_worker_reads_only_under_the_prefixes_that_it_was_allowed() {
    let server = server_with_input();
    server.python("put('in2/0.parquet', open('in/0.parquet', 'rb').read())");
    let allowed = vec![("TIDEWATER_ALLOW_PATH", "s3://lake/in".into())];
    let cluster = Cluster::with_environment(1, "64MiB", [server.environment(), allowed].concat());
    cluster.run(&["run", TOTALS, "--table", "t=s3://lake/in"]).succeeded();
    cluster.run(&["run", TOTALS, "--table", "t=s3://lake/in2"]).ended_with(1, "--allow-path");
}

#[test]
fn wrong_names_and_credentials_are_refused_and_no_secret_is_told() {
    let server = server_with_input();
    let cluster = server.cluster(1);
    let report = cluster.path("report.json");
    let run = |location: &str| {
        cluster.command(&["run", TOTALS, "--table", &format!("t={location}"), "--report", &report])
    };
    let mut text = String::new();
    let mut check = |command: &mut std::process::Command, code, words| {
        let outcome = Running::start(command).wait().ended_with(code, words);
        text += &(outcome.stdout + &outcome.stderr + &fs::read_to_string(&report).unwrap());
    };
    check(&mut run("s3://pond/in"), 2, "NoSuchBucket");
    check(&mut run("s3://lake/nowhere"), 2, "no Parquet, CSV or JSON file is at s3://lake/nowhere");
    check(&mut run("s3://lake/in/../x"), 2, "is not like s3://bucket/key");
    check(&mut run("s3a://lake/in"), 2, "no other scheme");
    check(run("s3://lake/in").env("AWS_SECRET_ACCESS_KEY", "wrong"), 2, "SignatureDoesNotMatch");
    check(run("s3://lake/in").env_remove("AWS_SECRET_ACCESS_KEY"), 2, "AWS_SECRET_ACCESS_KEY");
    check(run("s3://lake/in").env("AWS_ENDPOINT_URL_S3", "minio:9000"), 2, "must start with https://");
    check(run("s3://lake/in").args(["--output", "s3://pond/out"]), 2, "NoSuchBucket");

    // S3 quotes the request that it refuses. Only the workers are refused here.
    server.proxy.set(|head| match head.contains(TOKEN) {
        true => {
            Fault::Respond("403 Forbidden", format!("<Error><Code>ExpiredToken</Code><A>{head}</A></Error>"))
        }
        false => Fault::None,
    });
    check(&mut run("s3://lake/in"), 2, "ExpiredToken");
    check(run("s3://lake/in").env_remove("AWS_SESSION_TOKEN"), 1, "ExpiredToken). Check AWS_ACCESS_KEY_ID");

    assert!(!text.contains(SECRET) && !text.contains(TOKEN), "{text}");
    let mut search = std::process::Command::new("grep");
    search.args(["-r", "-l", "-D", "skip", "-e", SECRET, "-e", TOKEN, &cluster.folder()]);
    assert_eq!(Running::start(&mut search).wait().stdout, "");
    let pid = cluster.leader().pid.unwrap();
    assert!(!fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains(SECRET));
}
