//! Jobs that join dimension tables, read several inputs and aggregate twice: their recovery and their memory.

use std::fs;

use serde_json::Value;

use crate::common::{Cluster, Outcome, Signal, check_workers, duckdb, eventually, read_json, tidewater};

/// Removes the scans that two tables share, joins before and after that, and rolls up.
const PIPELINE: &str = "
    SELECT region, count(*) AS scans, count(DISTINCT shipment_id) AS shipments, CAST(sum(grams) AS BIGINT) AS grams
    FROM (SELECT DISTINCT shipment_id, scanned_at, depot, grams
          FROM (SELECT * FROM scans UNION ALL SELECT * FROM late) AS s JOIN weights ON weight_g = weights.id) AS s
    LEFT JOIN depots ON depot = depots.name
    GROUP BY region ORDER BY region";
const TABLES: [&str; 4] = ["scans", "late", "weights", "depots"];

/// The links are slow enough that each exchange lasts longer than a report is old, however fast the machine is.
fn slow_cluster() -> Cluster {
    Cluster::with_options(&["--workers", "5", "--memory", "64MiB", "--network-rate", "15MB"], Vec::new())
}

/// Stores the tables of [`PIPELINE`] in the cluster, and returns DuckDB's answer.
fn store_tables(cluster: &Cluster) -> Vec<String> {
    let scans = cluster.path("scans");
    tidewater(&["scans", "write", &scans, "--rows", "6000000", "--rows-per-file", "250000"]).succeeded();
    let queries = [
        ("late", format!("FROM '{scans}/*.parquet' WHERE shipment_id % 8 = 0")),
        ("weights", "SELECT i::INT AS id, i * 3 AS grams FROM range(100, 40000) AS r(i)".into()),
        (
            "depots",
            "SELECT printf('DEP-%04d', i) AS name, 'region ' || i % 7 AS region FROM range(1900) AS r(i)"
                .into(),
        ),
    ];
    for (name, query) in queries {
        fs::create_dir(cluster.path(name)).unwrap();
        duckdb(&format!("COPY ({query}) TO '{}/0.parquet'", cluster.path(name)));
    }
    for name in TABLES {
        cluster.run(&["table", "put", name, &cluster.path(name)]).succeeded();
    }
    let views = TABLES.map(|name| format!("{name} AS (FROM '{}/*.parquet')", cluster.path(name)));
    duckdb(&format!("WITH {} {PIPELINE}", views.join(", ")))
}

fn stage<'a>(report: &'a Value, name: &str) -> Option<&'a Value> {
    report["stages"].as_array()?.iter().find(|stage| stage["name"] == name)
}

/// Submits a query, and returns its id as soon as this stage has started.
fn submit_until_stage(cluster: &Cluster, sql: &str, name: &str) -> String {
    let job = cluster.run(&["run", sql, "--save", "totals", "--detach"]).succeeded().stdout.trim().to_owned();
    eventually("the stage to start", || {
        let report = cluster.run_json(&["job", "show", &job]);
        assert!(["queued", "running"].map(Value::from).contains(&report["state"]), "{report}");
        stage(&report, name).filter(|stage| stage["running"] != 0 || stage["done"] != 0).map(drop)
    });
    job
}

/// Waits for a job, and checks its result. Returns its report.
#[track_caller]
fn check_result(cluster: &Cluster, job: &str, expected: &[String]) -> Value {
    let is_over = |report: &Value| report["state"] == "succeeded" || report["state"] == "failed";
    let report =
        eventually("the job to end", || Some(cluster.run_json(&["job", "show", job])).filter(is_over));
    assert_eq!(report["state"], "succeeded", "{report}");
    let folder = cluster.path(job);
    cluster.run(&["table", "get", "totals", &folder]).succeeded();
    assert_eq!(duckdb(&format!("FROM '{folder}/*.parquet' ORDER BY region")), expected);
    report
}

#[test]
fn a_pipeline_is_exact_whichever_stage_loses_a_worker() {
    let cluster = slow_cluster();
    let expected = store_tables(&cluster);
    for (name, kills_leader) in [("map", false), ("group", true), ("distinct 2", false)] {
        let victim = cluster.workers().into_iter().find(|worker| worker.leader == kills_leader).unwrap();
        let job = submit_until_stage(&cluster, PIPELINE, name);
        victim.kill();
        let report = check_result(&cluster, &job, &expected);
        assert!(stage(&report, "group 2").is_some(), "{report}");
        let lost = report["redone"]["lost_workers"].as_array().unwrap();
        assert!(kills_leader || lost.contains(&victim.id.into()), "{report}");
        cluster.up();
        check_workers(&cluster);
    }
}

#[test]
fn a_graph_of_a_window_a_shared_stage_and_a_shuffle_join_is_exact_whichever_loses_a_worker() {
    const GRAPH: &str = "
        SELECT * FROM (
            WITH firsts AS (SELECT shipment_id, scanned_at, rank() OVER (PARTITION BY shipment_id ORDER BY scanned_at) AS place
                            FROM scans WHERE shipment_id % 2 = 0)
            SELECT place AS region, count(*) AS scans, CAST(sum(weight_g) AS BIGINT) AS grams
            FROM scans JOIN firsts USING (shipment_id, scanned_at)
            WHERE place < (SELECT max(place) FROM firsts) GROUP BY place
        ) ORDER BY region";
    let cluster = slow_cluster();
    store_tables(&cluster);
    let expected = duckdb(&format!("WITH scans AS (FROM '{}/*.parquet') {GRAPH}", cluster.path("scans")));
    for (name, kills_leader) in [("window", false), ("join", true)] {
        let victim = cluster.workers().into_iter().find(|worker| worker.leader == kills_leader).unwrap();
        let job = submit_until_stage(&cluster, GRAPH, name);
        victim.kill();
        check_result(&cluster, &job, &expected);
        cluster.up();
        check_workers(&cluster);
    }
}

#[test]
fn recomputed_tasks_join_the_version_of_a_dimension_that_the_job_began_with() {
    let cluster = slow_cluster();
    let expected = store_tables(&cluster);
    let victim = cluster.workers().into_iter().find(|worker| !worker.leader).unwrap();
    let job = submit_until_stage(&cluster, PIPELINE, "map");
    // This worker's tasks are redone only once it has been silent for a while, and so after both changes.
    victim.signal(Signal::STOP);
    cluster.run(&["table", "drop", "weights"]).succeeded();
    cluster.run(&["table", "put", "depots", &cluster.path("weights")]).succeeded();
    victim.kill();
    let report = check_result(&cluster, &job, &expected);
    assert_eq!(report["redone"]["lost_workers"][0], victim.id, "{report}");
}

/// Joins a million facts to a dimension with this many rows, each of which has a string of about 40 bytes.
fn join_customers(cluster: &Cluster, rows: u64) -> Outcome {
    join_customers_with(cluster, rows, "count(DISTINCT name)", &["--format", "csv"])
}

fn join_customers_with(cluster: &Cluster, rows: u64, names: &str, flags: &[&str]) -> Outcome {
    let [facts, customers] = ["facts.parquet", "customers.parquet"].map(|name| cluster.path(name));
    duckdb(&format!(
        "COPY (SELECT i % 500000 AS id, md5(i::VARCHAR) || md5(id::VARCHAR) AS note FROM range(1000000) AS r(i)) TO '{facts}'"
    ));
    duckdb(&format!(
        "COPY (SELECT i AS id, 'name of ' || md5(i::VARCHAR) AS name FROM range({rows}) AS r(i)) TO '{customers}'"
    ));
    let sql = format!("SELECT count(*) AS n, {names} AS names FROM facts JOIN customers USING (id)");
    let tables = [format!("facts={facts}"), format!("customers={customers}")];
    cluster.run(&[&["run", &sql, "--table", &tables[0], "--table", &tables[1]], flags].concat())
}

#[test]
fn a_dimension_of_any_size_is_joined_within_the_cap() {
    let cluster = Cluster::start(2);
    assert_eq!(join_customers(&cluster, 130_000).succeeded().stdout, "n,names\n260000,130000\n");
    assert_eq!(join_customers(&cluster, 500_000).succeeded().stdout, "n,names\n1000000,500000\n");
    check_workers(&cluster);
}

#[test]
fn a_dimension_that_fits_only_once_can_have_a_second_key_that_may_overflow() {
    let cluster = Cluster::start(1);
    let path = cluster.path("days.parquet");
    duckdb(&format!("COPY (SELECT i AS id, i % 7 AS day FROM range(280000) AS r(i)) TO '{path}'"));
    let table = format!("days={path}");
    let count = |key: &str| {
        let sql = format!("SELECT count(*) AS n FROM days a JOIN days b ON a.id = b.id AND {key}");
        cluster.run(&["run", &sql, "--table", &table, "--format", "csv"])
    };
    assert_eq!(count("a.day * 2 = b.day * 2").succeeded().stdout, "n\n280000\n");
    count("7 % a.day = 7 % b.day").ended_with(1, "Divide by zero");
}

/// Every job's plan takes memory from all tasks, and a plan includes the comments in its SQL.
#[test]
fn a_crowd_of_jobs_does_not_take_the_memory_that_an_accepted_job_needs() {
    let cluster =
        Cluster::with_options(&["--workers", "2", "--memory", "64MiB", "--network-rate", "2MB"], Vec::new());
    let scans = cluster.path("scans");
    tidewater(&["scans", "write", &scans, "--rows", "2000000"]).succeeded();
    let table = format!("scans={scans}");
    let submit = |sql: &str| [(); 32].map(|()| cluster.spawn(&["run", sql, "--table", &table, "--detach"]));
    let sql = "SELECT count(DISTINCT shipment_id) FROM scans";

    // These keep the join queued until the crowd has arrived.
    let running = submit(sql).map(|client| client.wait().succeeded().stdout);
    let join = join_customers_with(&cluster, 160_000, "max(name)", &["--detach"]).succeeded().stdout;
    let mut crowd = submit(&format!("{sql} -- {}", "x".repeat(120_000)));
    for client in &mut crowd {
        eventually("a client to be accepted, or to wait for room", || {
            (client.has_ended() || client.has_said("The queue is full")).then_some(())
        });
    }
    for job in running {
        cluster.run(&["job", "cancel", job.trim()]);
    }
    cluster.run(&["job", "wait", join.trim()]).succeeded();
    let report = cluster.run_json(&["job", "show", join.trim()]);
    let stages = report["stages"].as_array().unwrap();
    assert!(stages.iter().all(|stage| stage["name"] != "join"), "the dimension is broadcast: {stages:?}");
    assert!(stages[0]["spilled_bytes"].as_u64().unwrap() < 1 << 20, "the join had to spill: {stages:?}");
    for client in crowd {
        client.wait().succeeded();
    }
    check_workers(&cluster);
}

/// Nearly every time of a scan is unique, so the hub's 30% of them span many sort tasks.
#[test]
fn percentiles_of_a_hot_group_are_exact_when_a_worker_is_lost_during_their_sort() {
    const PERCENTILES: &str = "
        SELECT depot, count(*) AS scans, CAST(2 * median(weight_g) AS BIGINT) AS twice_median,
               percentile_disc(0.25) WITHIN GROUP (ORDER BY shipment_id) AS shipment,
               CAST(percentile_disc(0.75) WITHIN GROUP (ORDER BY scanned_at) AS TIMESTAMP) AS late
        FROM scans GROUP BY ROLLUP (depot)";
    let cluster = Cluster::start(5);
    let scans = cluster.path("scans");
    tidewater(&["scans", "write", &scans, "--rows", "1500000", "--rows-per-file", "250000"]).succeeded();
    let victim = cluster.workers().into_iter().find(|worker| !worker.leader).unwrap();
    let output = cluster.path("percentiles");
    let running =
        cluster.spawn(&["run", PERCENTILES, "--table", &format!("scans={scans}"), "--output", &output]);
    let job = eventually("the sort to start", || {
        let job = cluster.run_json(&["job", "list"])[0]["id"].as_str()?.to_owned();
        let report = cluster.run_json(&["job", "show", &job]);
        stage(&report, "order").filter(|stage| stage["running"].as_u64() > Some(0)).map(|_| job)
    });
    victim.kill();
    running.wait().succeeded();

    let report = cluster.run_json(&["job", "show", &job]);
    assert!(stage(&report, "order").unwrap()["tasks"].as_u64() > Some(4), "{report}");
    let expected = format!("WITH scans AS (FROM '{scans}/*.parquet') {PERCENTILES} ORDER BY depot");
    assert_eq!(duckdb(&format!("FROM '{output}/*.parquet' ORDER BY depot")), duckdb(&expected));
    cluster.up();
    check_workers(&cluster);
}

#[test]
fn a_statement_that_stops_in_an_earlier_job_reports_the_id_of_its_final_job() {
    let cluster = Cluster::start(1);
    let (input, report) = (cluster.path("t.parquet"), cluster.path("report.json"));
    let run = |first: u32| {
        duckdb(&format!("COPY (FROM range({first}, 9) t(n)) TO '{input}'"));
        let (sql, table) = ("SELECT count(*) FROM t LIMIT (SELECT max(1 // n) FROM t)", format!("t={input}"));
        let outcome =
            cluster.run(&["run", sql, "--table", &table, "--request-id", "one", "--report", &report]);
        (outcome, read_json(&report)["id"].clone())
    };
    let (failure, reported_id) = run(0);
    failure.ended_with(1, "zero");
    let (success, final_id) = run(1);
    success.succeeded();
    assert_eq!(reported_id, final_id);
    let jobs = cluster.run_json(&["job", "list"]);
    let mut jobs = jobs.as_array().unwrap().iter();
    let step = jobs.find(|job| job["id"] != final_id && job["job_state"] == "succeeded").unwrap();
    cluster
        .run(&["job", "wait", step["id"].as_str().unwrap(), "--output", &cluster.path("out")])
        .ended_with(2, "only a step");
}

#[test]
fn a_statement_may_have_hundreds_of_stages() {
    let cluster = Cluster::with_options(&["--workers", "3", "--memory", "256MiB"], Vec::new());
    let path = cluster.path("t.parquet");
    duckdb(&format!("COPY (SELECT i FROM range(1000) AS r(i)) TO '{path}'"));
    let counts = Vec::from_iter((0..300).map(|n| format!("(SELECT count(*) FROM t WHERE i < {n}) AS c{n}")));
    let sql = format!("SELECT {}", counts.join(", "));
    let printed = cluster.run(&["run", &sql, "--table", &format!("t={path}"), "--format", "csv"]).succeeded();
    let expected = Vec::from_iter((0..300).map(|n| n.to_string())).join(",");
    assert_eq!(printed.stdout.lines().nth(1), Some(&*expected));
}
