//! The nightly script, by itself and under its two schedulers.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, kill_process_group};
use serde_json::Value;

use crate::common::{Cluster, Running, Signal, duckdb, eventually, tidewater};
use crate::{BINARY, ROWS, expected_digest, in_repository, read, rollup, validate};

const DAY: &str = "2027-01-01";

/// A cluster, with one day's scans beside it.
struct NightlySetup {
    cluster: Cluster,
    day: String,
}

impl NightlySetup {
    fn new(day: &str) -> Self {
        let night = Self { cluster: Cluster::start(3), day: day.into() };
        let scans = night.cluster.path(&format!("day={day}"));
        tidewater(&["scans", "write", &scans, "--rows", ROWS, "--rows-per-file", "100000"]).succeeded();
        fs::write(night.cluster.path("tidewater.toml"), format!("cluster = '{}'", night.cluster.folder()))
            .unwrap();
        night.set_sql(&rollup());
        night
    }

    fn set_sql(&self, sql: &str) {
        fs::write(self.cluster.path("rollup.sql"), sql).unwrap();
    }

    fn start(&self, program: impl AsRef<Path>, arguments: &[&str]) -> Running {
        let (binaries, examples) = (Path::new(BINARY).parent().unwrap(), in_repository("examples"));
        let mut command = Command::new(program.as_ref());
        command.args(arguments).process_group(0).env_clear();
        command.env("PATH", format!("{}:{}:/usr/bin:/bin", binaries.display(), examples.display()));
        command.env("AIRFLOW__CORE__DAGS_FOLDER", examples).env("AIRFLOW__CORE__LOAD_EXAMPLES", "false");
        for (variable, name) in [
            ("TIDEWATER_CONFIG", "tidewater.toml"),
            ("ROLLUP_SQL", "rollup.sql"),
            ("ROLLUP_SCANS", ""),
            ("ROLLUP_TOTALS", "totals"),
            ("AIRFLOW_HOME", "airflow"),
        ] {
            command.env(variable, self.cluster.path(name));
        }
        Running::start(&mut command)
    }

    fn script(&self) -> Running {
        self.start("nightly.sh", &[&self.day])
    }

    fn states(&self) -> Vec<Value> {
        self.cluster
            .run_json(&["job", "list"])
            .as_array()
            .unwrap()
            .iter()
            .map(|job| job["state"].clone())
            .collect()
    }

    /// Adds a file to the day's scans, runs the rollup again, and checks that both copies of the totals count it.
    fn check_rerun_after_a_late_file(&self, rerun: impl Fn()) {
        let folder = self.cluster.path(&format!("day={}", self.day));
        let all_scans = |files: &str| duckdb(&format!("SELECT max(scans) FROM '{files}/*.parquet'")).concat();
        let exported = self.cluster.path(&format!("totals/day={}", self.day));
        let before = all_scans(&exported);
        duckdb(&format!(
            "COPY (FROM read_parquet('{folder}/*.parquet', hive_partitioning = false) LIMIT 1000) TO '{folder}/late.parquet'"
        ));
        rerun();
        assert_ne!(all_scans(&exported), before);
        let saved = self.cluster.path("saved");
        self.cluster
            .run(&["table", "get", &format!("totals_{}", self.day.replace('-', "_")), &saved])
            .succeeded();
        assert_eq!(all_scans(&saved), all_scans(&exported));
    }

    fn check_totals(&self) {
        let (table, expected) = (format!("totals_{}", self.day.replace('-', "_")), expected_digest());
        assert_eq!(self.cluster.run(&["scans", "digest", &table]).succeeded().stdout, expected);
        let files = self.cluster.path(&format!("totals/day={}/*.parquet", self.day));
        let rows = duckdb(&format!("SELECT count(*) FROM '{files}'")).concat();
        assert!(expected.starts_with(&format!("{rows} rows")), "{rows} rows were exported, for {expected}");
    }
}

#[test]
fn the_script_is_killed_at_every_stage_and_the_job_runs_once() {
    validate("shellcheck", &[], "examples/nightly.sh");
    let night = NightlySetup::new(DAY);
    let kill = |script: Running| {
        let _ = kill_process_group(Pid::from_raw(script.pid() as i32).unwrap(), Signal::KILL);
        script.wait()
    };
    let script = night.script();
    eventually("the job", || night.states().pop());
    kill(script);
    // Each run lives a little longer than the previous one, until one finishes.
    let mut life = Duration::from_millis(1);
    eventually("a run to end", || {
        let script = night.script();
        life += life / 4;
        std::thread::sleep(life);
        kill(script).code.map(|code| assert_eq!(code, 0))
    });
    night.script().wait().succeeded();
    assert_eq!(night.states(), ["succeeded"]);
    night.check_totals();
}

#[test]
fn each_exit_code_is_passed_on_and_only_a_failed_job_is_run_again() {
    let night = NightlySetup::new(DAY);
    night.set_sql("SELECT count(no_such_column) FROM scans");
    night.script().wait().ended_with(2, "no_such_column");
    night.set_sql("SELECT sum(1 / (length(depot) - length(depot))) FROM scans");
    night.script().wait().ended_with(1, "zero");
    night.set_sql(&rollup());
    night.cluster.run(&["cluster", "down"]).succeeded();
    night.script().wait().ended_with(4, "no majority");
    night.cluster.up();
    night.script().wait().succeeded();
    night.script().wait().succeeded();
    assert_eq!(night.states(), ["failed", "succeeded"]);
    night.check_totals();
}

#[test]
fn a_rerun_after_late_files_gives_new_totals_and_a_wrong_query_leaves_them() {
    let night = NightlySetup::new(DAY);
    night.script().wait().succeeded();
    night.check_rerun_after_a_late_file(|| {
        night.script().wait().succeeded();
        night.script().wait().succeeded();
        night.set_sql("SELECT count(no_such_column) FROM scans");
        night.script().wait().ended_with(2, "no_such_column");
    });
    assert_eq!(night.states(), ["succeeded", "succeeded"]);
    assert_eq!(fs::read_dir(night.cluster.path("totals")).unwrap().count(), 1);
}

#[test]
fn the_command_in_the_crontab_rolls_up_yesterday() {
    let yesterday = Running::start(Command::new("date").args(["--date", "yesterday", "+%F"]).env_clear());
    let night = NightlySetup::new(yesterday.wait().stdout.trim());
    let crontab = read("examples/nightly.cron");
    // The command follows five fields for the time and one for the user.
    let line = crontab.lines().last().unwrap().splitn(7, ' ').last().unwrap();
    assert!(!line.replace("\\%", "").contains('%'), "to cron, a bare % ends the command");
    let line = line.replace("\\%", "%").replace("/run/lock/", &night.cluster.path(""));
    night.start("sh", &["-c", &line]).wait().succeeded();
    night.check_totals();
}

#[test]
fn airflow_runs_the_dag_and_does_not_retry_a_wrong_query() {
    let night = NightlySetup::new(DAY);
    let python = in_repository("target/airflow-venv/bin/python");
    assert!(python.exists(), "this test needs Airflow: run `cargo xtask setup`");
    let airflow = |words: &[&str]| night.start(&python, &[&["-B", "-m", "airflow"], words].concat()).wait();
    let run_the_dag = || airflow(&["dags", "test", "tidewater_nightly", "2027-01-02T01:00:00"]);
    airflow(&["db", "migrate"]).succeeded();
    night.set_sql("SELECT count(no_such_column) FROM scans");
    let wrong = run_the_dag().ended_with(1, "");
    assert!((wrong.stdout + &wrong.stderr).contains("a retry cannot help"));
    night.set_sql(&rollup());
    run_the_dag().succeeded();
    night.check_totals();
    night.check_rerun_after_a_late_file(|| drop(run_the_dag().succeeded()));
}

#[test]
fn the_dag_takes_yesterday_in_the_zone_of_its_schedule() {
    let night = NightlySetup::new("2027-07-01");
    let python = in_repository("target/airflow-venv/bin/python");
    let airflow =
        ["AIRFLOW__CORE__DEFAULT_TIMEZONE=Europe/Oslo", python.to_str().unwrap(), "-B", "-m", "airflow"];
    for words in [&["db", "migrate"][..], &["dags", "test", "tidewater_nightly", "2027-07-02T01:00:00+02:00"]]
    {
        night.start("env", &[&airflow, words].concat()).wait().succeeded();
    }
    night.check_totals();
}

/// `airflow dags test` applies no limits, so this checks what the scheduler is told.
#[test]
fn the_dag_runs_one_script_at_a_time() {
    let night = NightlySetup::new(DAY);
    let check = "import runpy, sys\n\
        dag = runpy.run_path(sys.argv[1])['tidewater_nightly']()\n\
        assert dag.get_task('rollup').max_active_tis_per_dag == 1";
    let dag = in_repository("examples/nightly_dag.py");
    let python = in_repository("target/airflow-venv/bin/python");
    night.start(python, &["-B", "-c", check, dag.to_str().unwrap()]).wait().succeeded();
}

/// Airflow ends a task that is out of time by raising an exception in it, here while it waits for the script.
#[test]
fn a_task_that_times_out_leaves_no_process_behind() {
    let night = NightlySetup::new(DAY);
    let check = r#"
import os, pathlib, runpy, subprocess, sys, time
dag = runpy.run_path(sys.argv[1])["tidewater_nightly"]()
os.chdir(sys.argv[2])
os.environ["PATH"] = f"{os.getcwd()}:{os.environ['PATH']}"
os.mkfifo("alive")
alive = os.open("alive", os.O_RDONLY | os.O_NONBLOCK)
child = "import time; open('started', 'w'); time.sleep(60); print('survived')"
script = pathlib.Path("nightly.sh")
script.write_text(f'#!/bin/sh\n"{sys.executable}" -c "{child}" >alive\nexit 0\n')
script.chmod(0o755)

def time_out(script, timeout=None, wait=subprocess.Popen.wait):
    subprocess.Popen.wait = wait
    while not os.path.exists("started"):
        time.sleep(0.01)
    raise TimeoutError

subprocess.Popen.wait = time_out
try:
    dag.get_task("rollup").python_callable(logical_date=dag.start_date, dag=dag)
    sys.exit("the timeout was swallowed")
except TimeoutError:
    os.set_blocking(alive, True)
    assert os.read(alive, 100) == b"", "the child survived"
"#;
    let dag = in_repository("examples/nightly_dag.py");
    let python = in_repository("target/airflow-venv/bin/python");
    night
        .start(python, &["-B", "-c", check, dag.to_str().unwrap(), &night.cluster.path("")])
        .wait()
        .succeeded();
}

#[test]
fn the_dag_keeps_its_timetable_if_airflow_makes_data_intervals() {
    let night = NightlySetup::new(DAY);
    let check = "import runpy, sys, airflow.sdk\n\
        timetable = runpy.run_path(sys.argv[1])['tidewater_nightly']().timetable\n\
        assert isinstance(timetable, airflow.sdk.CronTriggerTimetable), timetable\n\
        assert str(timetable.timezone) == 'Europe/Oslo', timetable";
    let settings = [
        "AIRFLOW__SCHEDULER__CREATE_CRON_DATA_INTERVALS=true",
        "AIRFLOW__CORE__DEFAULT_TIMEZONE=Europe/Oslo",
    ];
    let dag = in_repository("examples/nightly_dag.py");
    let python = in_repository("target/airflow-venv/bin/python");
    let command = [python.to_str().unwrap(), "-B", "-c", check, dag.to_str().unwrap()];
    night.start("env", &[&settings[..], &command].concat()).wait().succeeded();
}
