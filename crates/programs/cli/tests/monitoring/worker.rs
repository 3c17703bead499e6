//! Tests a worker's health probes, and the logs.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::Value;

use crate::common::{
    Cluster, Gateway, Running, Signal, eventually, node, own_network, scratch, signal, tidewater,
};

/// Returns the response, or an empty string if nothing answers.
fn ask(address: &str, request: &[u8]) -> String {
    let mut answer = String::new();
    if let Ok(mut stream) = TcpStream::connect(address) {
        let _ = stream.write_all(request).and_then(|()| stream.read_to_string(&mut answer));
    }
    answer
}

#[test]
fn a_worker_is_ready_only_while_it_can_vote_for_a_leader() {
    let host = own_network() + "2";
    let (folder, health) = (scratch(), format!("{host}:20010"));
    let found = |port: u16, arguments: &[&str]| {
        let mut node = node(folder.path().join(port.to_string()), &format!("{host}:{port}"));
        Running::start(
            node.args(["--open", "--peers", &format!("{host}:20001,{host}:20002")]).args(arguments),
        )
    };
    let answers = |path: &str, status: &str, words: &str| {
        eventually(&format!("{path} to give {status} {words}"), || {
            let answer = ask(&health, format!("GET {path} HTTP/1.1\r\nHost: worker\r\n\r\n").as_bytes());
            (answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(words)).then_some(())
        })
    };

    let mut first = found(20001, &["--health", &health]);
    answers("/healthz", "200", "ok");
    answers("/readyz", "503", "has not joined");
    let second = found(20002, &[]);
    tidewater(&["cluster", "init", "--cluster", &format!("{host}:20001")]).succeeded();
    answers("/readyz", "200", "ok");

    let _silent: Vec<_> = (0..100).map(|_| TcpStream::connect(&health).unwrap()).collect();
    for garbage in [&[0xff; 100_000][..], &[b'a'; 100_000], b"\n"] {
        assert!(!ask(&health, garbage).contains("200"));
    }
    answers("/metrics", "404", "only GET /healthz");
    answers("/readyz", "200", "ok");

    signal(second.pid(), Signal::STOP);
    answers("/readyz", "503", "no leader");
    answers("/healthz", "200", "ok");
    assert!(!first.has_ended());
}

/// Each whole line must be an object.
fn lines(log: &str) -> Vec<Value> {
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).expect(line)).collect()
}

#[test]
fn a_job_can_be_followed_through_the_logs_by_its_id() {
    let environment = vec![("TIDEWATER_LOG_FORMAT", "json".into()), ("TIDEWATER_LOG", "debug".into())];
    let cluster = Cluster::with_environment(3, "64MiB", environment);
    let gateway = Gateway::start(&cluster, &["--log-level", "info"]);
    eventually("the gateway to find the leader", || gateway.log().contains("a leader answers").then_some(()));

    fs::write(cluster.path("t.csv"), "a\n0\n1\n").unwrap();
    let table = format!("t={}", cluster.path("t.csv"));
    let submit = |sql| cluster.run(&["run", sql, "--table", &table, "--detach"]).succeeded().stdout;
    let (good, bad) = (submit("SELECT sum(a) FROM t"), submit("SELECT sum(1 / a) FROM t"));

    let workers = || -> Vec<Value> {
        let logs = fs::read_dir(cluster.path("cluster/logs")).unwrap();
        logs.flat_map(|log| lines(&fs::read_to_string(log.unwrap().path()).unwrap())).collect()
    };
    let tells = |log: &dyn Fn() -> Vec<Value>, job: &str, level: &str, message: &str| {
        let says =
            |line: &Value| line["job"] == job.trim() && line["level"] == level && line["message"] == message;
        assert!(eventually(message, || log().into_iter().find(says))["timestamp"].is_string());
    };
    tells(&workers, &good, "INFO", "job accepted");
    tells(&workers, &good, "INFO", "job running");
    tells(&workers, &good, "DEBUG", "an attempt succeeded");
    tells(&workers, &bad, "WARN", "an attempt failed");
    for log in [&workers as &dyn Fn() -> _, &|| lines(&gateway.log())] {
        tells(log, &good, "INFO", "job succeeded");
        tells(log, &bad, "WARN", "job failed");
    }
    for line in workers().into_iter().chain(lines(&gateway.log())) {
        let concerns_a_job = ["job", "attempt"].iter().any(|word| line["message"].to_string().contains(word));
        assert!(!concerns_a_job || line["job"].is_string(), "{line}");
    }
    assert!(lines(&gateway.log()).iter().all(|line| line["level"] != "DEBUG"));
}

#[test]
fn a_misspelt_level_is_refused() {
    tidewater(&["node", "--data", "unused", "--memory", "64MiB", "--log-level", "wanr"])
        .ended_with(2, "give error, warn, info or debug");
}
