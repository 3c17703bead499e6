//! The example project of the dbt adapter.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::common::{Cluster, Running, duckdb, in_repository, names_in, tidewater};

fn dbt(cluster: &Cluster, project: &Path, words: &[&str]) {
    let mut command = Command::new(in_repository("target/dbt-venv/bin/python"));
    command.arg("-B").arg(in_repository("target/dbt-venv/bin/dbt")).args(words).current_dir(project);
    command
        .env("PYTHONPATH", std::env::join_paths(["python", "dbt-adapter"].map(in_repository)).unwrap())
        .env("PATH", Path::new(env!("CARGO_BIN_EXE_tidewater")).parent().unwrap())
        .envs([("SCANS", &cluster.path("scans")), ("TIDEWATER_CLUSTER", &cluster.folder())])
        .envs(["DBT_TARGET_PATH", "DBT_LOG_PATH"].map(|name| (name, cluster.path("dbt"))))
        .env("DO_NOT_TRACK", "1");
    Running::start(&mut command).wait().succeeded();
}

#[test]
fn a_profile_can_have_the_spark_dialect() {
    let cluster = Cluster::start(2);
    let project = std::path::PathBuf::from(cluster.path("project"));
    let profile = format!("type: tidewater, cluster: '{}', schema: s, dialect: spark", cluster.folder());
    let incremental = "{{ config(materialized='incremental', unique_key='id') }} SELECT *, \
        {{ dbt.datediff(\"'2024-01-31'\", \"'2024-02-01'\", 'month') }} AS months FROM {{ ref('labels') }}";
    for (file, text) in [
        ("dbt_project.yml", "{name: p, profile: p}"),
        ("profiles.yml", &format!("p: {{target: t, outputs: {{t: {{{profile}}}}}}}")),
        ("seeds/notes.csv", "id,note\n1,a\\tb\n2,\n"),
        ("models/labels.sql", r#"SELECT id, concat(note, "\u00e9") AS label FROM {{ ref('notes') }}"#),
        ("models/kept.sql", incremental),
    ] {
        fs::create_dir_all(project.join(file).parent().unwrap()).unwrap();
        fs::write(project.join(file), text).unwrap();
    }
    dbt(&cluster, &project, &["build"]);
    dbt(&cluster, &project, &["run", "--select", "kept"]);
    let printed =
        cluster.run(&["run", "SELECT * FROM s.kept ORDER BY id", "--format", "csv"]).succeeded().stdout;
    assert_eq!(printed, "id,label,months\n1,a\\tbé,1\n2,,1\n");
}

#[test]
fn dbt_builds_the_example_and_then_merges_a_late_file() {
    let cluster = Cluster::with_memory(3, "256MiB");
    let (scans, late) = (cluster.path("scans"), cluster.path("late.parquet"));
    tidewater(&["scans", "write", &scans, "--rows", "500000", "--rows-per-file", "200000"]).succeeded();
    let last = format!("{scans}/{}", names_in(&scans).pop().unwrap());
    fs::rename(&last, &late).unwrap();
    let dbt = |words: &[&str]| dbt(&cluster, &in_repository("examples/dbt"), words);
    let check = || {
        let ours =
            "SELECT hour(hour), CAST(sum(scans) AS BIGINT) FROM reports.hourly_totals GROUP BY 1 ORDER BY 1";
        let printed = cluster.run(&["run", ours, "--format", "csv"]).succeeded().stdout;
        let expected =
            format!("SELECT hour(scanned_at), count(*) FROM '{scans}/*.parquet' GROUP BY 1 ORDER BY 1");
        assert_eq!(Vec::from_iter(printed.lines().skip(1)), duckdb(&expected));
    };
    dbt(&["build"]);
    check();
    fs::rename(&late, &last).unwrap();
    dbt(&["build"]);
    check();
    dbt(&["docs", "generate"]);
    assert!(fs::read_to_string(cluster.path("dbt/catalog.json")).unwrap().contains("shipments"));
}
