//! `table put`, `get`, `list` and `drop`.

use std::fs;

use serde_json::json;

use crate::common::{Cluster, Running, Signal, duckdb, eventually};
use crate::{TOTALS, names_in, trips};

const ROWS: &str = "SELECT i AS n, 'name ' || i % 97 AS name, DATE '2027-01-01' + (i % 9)::INT AS day, i % 40 AS part \
    FROM range(50000) AS t(i)";

#[track_caller]
fn check_round_trip(cluster: &Cluster, name: &str) {
    let output = cluster.path(&format!("{name}-fetched"));
    cluster.run(&["table", "get", name, &output]).succeeded();
    let got = format!("FROM '{output}/*.parquet'");
    let differences =
        format!("SELECT count(*) FROM (({ROWS} EXCEPT ALL {got}) UNION ALL ({got} EXCEPT ALL {ROWS}))");
    assert_eq!(duckdb(&differences), ["0"]);
}

#[test]
fn tables_come_back_as_they_went_in() {
    let cluster = Cluster::start(4);
    let many = "(FORMAT parquet, PARTITION_BY part, WRITE_PARTITION_COLUMNS true)";
    for (name, file, options) in
        [("one", "one.parquet", ""), ("many", "many", many), ("text", "text.csv", "")]
    {
        duckdb(&format!("COPY ({ROWS}) TO '{}' {options}", cluster.path(file)));
        assert_eq!(cluster.run_json(&["table", "put", name, &cluster.path(file)])["rows"], 50_000);
        check_round_trip(&cluster, name);
    }
    assert_eq!(
        cluster.run_json(&["table", "show", "text", "--rows", "1"]),
        json!([{"n": 0, "name": "name 0", "day": "2027-01-01", "part": 0}])
    );
    cluster.run(&["table", "get", "one", &cluster.path("many")]).ended_with(2, "is not empty");
    cluster.run(&["table", "drop", "many"]).succeeded();
    cluster.run(&["table", "drop", "many"]).ended_with(2, "no table \"many\"");
    cluster.run(&["run", "SELECT count(*) FROM many"]).ended_with(2, "no table \"many\"");
    let tables = cluster.run_json(&["table", "list"]);
    let listed =
        tables.as_array().unwrap().iter().map(|table| json!([table["name"], table["rows"], table["copies"]]));
    assert_eq!(listed.collect::<Vec<_>>(), [json!(["one", 50_000, 3]), json!(["text", 50_000, 3])]);
}

#[test]
fn corrupt_input_replaces_nothing() {
    let cluster = Cluster::start(3);
    let (valid, torn, ragged) =
        (cluster.path("a.parquet"), cluster.path("torn.parquet"), cluster.path("ragged.csv"));
    duckdb(&format!("COPY ({ROWS}) TO '{valid}'"));
    cluster.run(&["table", "put", "t", &valid]).succeeded();

    // The footer is intact, so only reading the pages detects this.
    let mut bytes = fs::read(&valid).unwrap();
    bytes[4..200].fill(0xff);
    fs::write(&torn, bytes).unwrap();
    cluster.run(&["table", "put", "t", &torn]).ended_with(1, "torn.parquet");
    fs::write(&ragged, format!("a,b\n{}1,2,3\n", "1,2\n".repeat(2_000_000))).unwrap();
    cluster.run(&["table", "put", "t", &ragged]).ended_with(1, "ragged.csv");
    check_round_trip(&cluster, "t");

    cluster.run(&["table", "get", "missing", &cluster.path("nothing")]).ended_with(2, "no table \"missing\"");
    assert_eq!(
        names_in(cluster.path("")),
        ["a.parquet", "cluster", "ragged.csv", "t-fetched", "torn.parquet"]
    );
}

#[test]
fn put_and_get_go_round_a_worker_that_has_only_just_frozen() {
    let cluster = Cluster::start(3);
    let input = cluster.path("a.parquet");
    duckdb(&format!("COPY ({ROWS}) TO '{input}'"));
    cluster.run(&["table", "put", "before", &input]).succeeded();
    cluster.workers().iter().find(|worker| !worker.leader).unwrap().signal(Signal::STOP);
    let put = cluster.spawn(&["table", "put", "after", &input]);
    check_round_trip(&cluster, "before");
    put.wait().succeeded();
    check_round_trip(&cluster, "after");
}

#[test]
fn the_files_of_replaced_tables_are_collected() {
    let cluster = Cluster::start(4);
    let table = trips(cluster.path(""));
    for _ in 0..12 {
        cluster.run(&["run", TOTALS, "--table", &table, "--save", "totals"]).succeeded();
    }
    let saved = cluster.run_json(&["table", "list"])[0]["files"].as_u64().unwrap() as usize;
    let folders: Vec<_> = cluster.workers().iter().map(|worker| worker.data_dir.join("files")).collect();
    let on_disk = || folders.iter().map(|folder| names_in(folder).len()).sum::<usize>();
    eventually("only the last version's copies to be left", || (on_disk() == 3 * saved).then_some(()));
}

#[test]
fn a_column_of_the_null_type_takes_inserts() {
    let cluster = Cluster::start(3);
    let write = "import pyarrow as pa, pyarrow.parquet as pq\n\
        pq.write_table(pa.table({'k': [1], 'note': [None]}), 'nulls.parquet')";
    Running::start(&mut cluster.python("commands", write)).wait().succeeded();
    cluster.run(&["table", "put", "t", &cluster.path("nulls.parquet")]).succeeded();
    cluster.run(&["run", "INSERT INTO t (k) VALUES (2); INSERT INTO t VALUES (3, 7)"]).succeeded();
    assert_eq!(
        cluster.run(&["run", "SELECT k, note FROM t ORDER BY k", "--format=json"]).json(),
        json!([{"k": 1, "note": null}, {"k": 2, "note": null}, {"k": 3, "note": 7}])
    );
    assert_eq!(
        cluster.run(&["run", "SELECT max(note) AS n FROM t", "--format=json"]).json(),
        json!([{"n": 7}])
    );
}

#[test]
fn the_files_of_a_table_have_the_same_types_after_an_insert() {
    let cluster = Cluster::start(1);
    let python = |code: &str| {
        let code = format!("import datetime, glob, pyarrow as pa, pyarrow.parquet as pq\n{code}");
        Running::start(&mut cluster.python("commands", &code)).wait().succeeded();
    };
    for (name, uploaded, inserted, expected) in [
        ("nulls", "pa.nulls(1)", "7", "[None, 7]"),
        ("halves", "pa.array([1.5], pa.float16())", "2048", "[1.5, 2048]"),
        ("pairs", "pa.array([b'ab'], pa.binary(2))", "X'6364'", "[b'ab', b'cd']"),
        (
            "int96",
            "[datetime.datetime(2027, 1, 1)]",
            "TIMESTAMP '2999-01-01 00:00:00'",
            "[datetime.datetime(year, 1, 1) for year in [2027, 2999]]",
        ),
    ] {
        python(&format!(
            "pq.write_table(pa.table({{'v': {uploaded}}}), 'in.parquet', use_deprecated_int96_timestamps=True)"
        ));
        cluster.run(&["table", "put", name, &cluster.path("in.parquet")]).succeeded();
        cluster.run(&["run", &format!("INSERT INTO {name} VALUES ({inserted})")]).succeeded();
        cluster.run(&["table", "get", name, &cluster.path(name)]).succeeded();
        python(&format!("assert (found := pq.read_table('{name}')['v'].to_pylist()) == {expected}, found"));
    }
    cluster.run(&["run", "INSERT INTO halves VALUES (2049)"]).ended_with(1, "would be rounded");
    cluster.run(&["run", "INSERT INTO pairs VALUES (X'616263')"]).ended_with(1, "length");

    python("pq.write_table(pa.table({'v': pa.array(['{}'], pa.json_())}), 'in.parquet')");
    cluster.run(&["table", "put", "texts", &cluster.path("in.parquet")]).succeeded();
    cluster.run(&["run", "INSERT INTO texts VALUES ('x')"]).ended_with(1, "not valid JSON");
    cluster.run(&["run", "INSERT INTO texts VALUES ('[]')"]).succeeded();
    cluster.run(&["table", "get", "texts", &cluster.path("texts")]).succeeded();
    python("import duckdb; assert duckdb.sql(\"FROM 'texts/*.parquet'\").fetchall() == [('{}',), ('[]',)]");

    // Files that agree are still copied.
    python("pq.write_table(pa.table({'v': [1]}), 'in.parquet')");
    cluster.run(&["table", "put", "plain", &cluster.path("in.parquet")]).succeeded();
    cluster.run(&["run", "INSERT INTO plain VALUES (2)"]).succeeded();
    cluster.run(&["table", "get", "plain", &cluster.path("plain")]).succeeded();
    python("assert open(min(glob.glob('plain/*.parquet')), 'rb').read() == open('in.parquet', 'rb').read()");
}

#[test]
fn the_name_of_the_temporary_folder_adds_no_column_to_a_table() {
    let cluster = Cluster::start(1);
    let temporary = cluster.path("job=7");
    std::fs::create_dir(&temporary).unwrap();
    let mut create = cluster.command(&["run", "CREATE TABLE t AS SELECT 1 AS k"]);
    Running::start(create.env("TMPDIR", temporary)).wait().succeeded();
    assert_eq!(cluster.run(&["run", "SELECT * FROM t", "--format=json"]).json(), json!([{"k": 1}]));
}

#[test]
fn a_table_that_came_from_structs_can_be_read_from_its_files_after_an_insert() {
    let cluster = Cluster::start(1);
    let write = "import pyarrow as pa, pyarrow.parquet as pq\n\
        pq.write_table(pa.table({'s': [{'x': 1}]}), 'structs.parquet')";
    Running::start(&mut cluster.python("commands", write)).wait().succeeded();
    let input = format!("input={}", cluster.path("structs.parquet"));
    cluster.run(&["run", "SELECT s.x AS \"s.x\" FROM input", "--table", &input, "--save", "t"]).succeeded();
    cluster.run(&["run", "INSERT INTO t VALUES (2)"]).succeeded();
    cluster.run(&["table", "get", "t", &cluster.path("files")]).succeeded();
    cluster.run(&["table", "put", "u", &cluster.path("files")]).succeeded();
    assert_eq!(
        cluster.run(&["run", "SELECT s.x AS x FROM u ORDER BY x", "--format=json"]).json(),
        json!([{"x": 1}, {"x": 2}])
    );
}

#[test]
fn refusing_a_table_that_is_given_by_a_url_shows_no_password() {
    let cluster = Cluster::start(1);
    for (path, sql) in [
        ("t=db.t#catalog=http://ann:hush@127.0.0.1:1", "DROP TABLE t"),
        ("t=@s3://ann:hush@lake/list.json", "SELECT * FROM t"),
    ] {
        cluster.run(&["run", sql, "--table", path]).ended_with(2, "://***@");
    }
}

#[test]
fn every_spelling_of_a_name_is_one_version_of_the_table() {
    let cluster = Cluster::start(3);
    let replace = |version: usize| format!("CREATE OR REPLACE TABLE events AS SELECT {version} AS version;");
    cluster.run(&["run", &replace(0)]).succeeded();
    let spelling = |capitals: usize| {
        let letters = "events".char_indices();
        String::from_iter(
            letters.map(|(at, it)| if capitals >> at & 1 == 1 { it.to_ascii_uppercase() } else { it }),
        )
    };
    let branches =
        Vec::from_iter((0..32).map(|capitals| format!("SELECT version FROM {}", spelling(capitals))));
    let mut writer = cluster.spawn(&["run", &String::from_iter((1..100).map(replace))]);
    while !writer.has_ended() {
        let rows = cluster.run(&["run", &branches.join(" UNION ALL "), "--format=json"]).json();
        assert!(rows.as_array().unwrap().iter().all(|row| *row == rows[0]), "{rows}");
    }
    writer.wait().succeeded();
}

#[test]
fn a_script_that_ends_by_setting_the_zone_has_no_result_to_save() {
    let cluster = Cluster::start(1);
    let script = "SELECT 1 AS n; SET TIME ZONE '+02:00'";
    cluster.run(&["run", script]).succeeded();
    cluster.run(&["run", script, "--save", "t"]).ended_with(2, "has no result");
    cluster.run(&["run", script, "--output", &cluster.path("out")]).ended_with(2, "has no result");
}
