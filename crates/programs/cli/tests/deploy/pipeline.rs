//! The example pipeline, step by step as its README gives it.

use std::path::Path;
use std::process::Command;

use crate::common::{Cluster, Running, check_workers, eventually, python_path};
use crate::{BINARY, in_repository, validate};

#[test]
fn the_pipeline_gives_duckdbs_totals_and_reruns_one_day_after_late_data() {
    validate("shellcheck", &[], "examples/pipeline/pipeline.sh");
    let cluster = Cluster::start(3);
    let lake = cluster.path("lake");
    let sample = |verb: &str, more: &[&str]| {
        let script = in_repository("examples/pipeline/sample_lake.py");
        Running::start(Command::new(python_path()).arg(script).args([verb, &lake]).args(more)).wait()
    };
    let job_ids = || -> Vec<String> {
        let jobs = cluster.run_json(&["job", "list"]);
        jobs.as_array().unwrap().iter().map(|job| job["id"].as_str().unwrap().into()).collect()
    };
    let input_rows_of_run = |first_day: &str, last_day: &str| {
        let earlier = job_ids().len();
        let mut pipeline = Command::new(in_repository("examples/pipeline/pipeline.sh"));
        pipeline.args([&lake, first_day, last_day]).env("TIDEWATER_CLUSTER", cluster.folder());
        pipeline.env("PATH", format!("{}:/usr/bin:/bin", Path::new(BINARY).parent().unwrap().display()));
        Running::start(&mut pipeline).wait().succeeded();
        let input_rows =
            |id: &String| cluster.run_json(&["job", "show", id])["input"]["rows"].as_u64().unwrap();
        job_ids()[earlier..].iter().map(input_rows).sum::<u64>()
    };

    sample("create", &[]).succeeded();
    let all_rows = input_rows_of_run("2027-01-01", "2027-01-03");
    assert!(all_rows > 600_000, "the workers read only {all_rows} rows");
    sample("check", &[]).succeeded();

    sample("late", &["2027-01-02"]).succeeded();
    assert_eq!(
        sample("check", &[]).ended_with(1, "").stdout,
        "The totals differ from DuckDB's on 2027-01-02.\n"
    );
    assert!(input_rows_of_run("2027-01-02", "2027-01-02") < all_rows / 2);
    sample("check", &[]).succeeded();

    let table = format!("totals={lake}/totals");
    let days = cluster.run(&[
        "run",
        "SELECT count(DISTINCT day) AS days FROM totals",
        "--table",
        &table,
        "--format",
        "csv",
    ]);
    assert_eq!(days.succeeded().stdout, "days\n3\n");

    sample("withdraw", &["2027-01-02"]).succeeded();
    input_rows_of_run("2027-01-02", "2027-01-02");
    sample("check", &[]).succeeded();
    check_workers(&cluster);
}

#[test]
fn the_whole_night_gives_duckdbs_tables_although_its_leader_is_lost_and_it_runs_twice() {
    validate("shellcheck", &[], "examples/pipeline/night.sh");
    let cluster = Cluster::start(4);
    let lake = cluster.path("lake");
    let sample = |arguments: &[&str]| {
        let script = in_repository("examples/pipeline/sample_lake.py");
        Running::start(Command::new(python_path()).arg(script).args(arguments)).wait().succeeded()
    };
    let mut night = Command::new(in_repository("examples/pipeline/night.sh"));
    night.args([&lake, "2027-01-03"]).env("TIDEWATER_CLUSTER", cluster.folder());
    night.env("PATH", format!("{}:/usr/bin:/bin", Path::new(BINARY).parent().unwrap().display()));

    sample(&["create", &lake]);
    sample(&["evening", &lake, "2027-01-03"]);
    let leader = cluster.leader();
    let mut running = Running::start(&mut night);
    // The refund has two jobs, and the fourth job of the merge rewrites the files.
    eventually("the merge", || (cluster.count_in_logs("job running") >= 6).then_some(()));
    leader.kill();
    assert!(!running.has_ended());
    running.wait().succeeded();
    Running::start(&mut night).wait().succeeded();
    sample(&["morning", &lake]);
}
