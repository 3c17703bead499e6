//! Input that could give a wrong answer gives the right one, or is refused, through the command line.

use std::fs;

use serde_json::json;

use crate::common::{Cluster, Running, duckdb, python, tidewater};

const FAILED: i32 = 1;
const INVALID: i32 = 2;
const COUNT: &str = "SELECT count(*) FROM t";

#[test]
fn unsupported_input_is_refused_by_a_query_and_by_an_upload() {
    let cluster = Cluster::start(1);
    let script = r#"
import duckdb, os, sys, pyarrow as pa, pyarrow.feather, pyarrow.orc, pyarrow.parquet as pq
os.chdir(sys.argv[1])
rows = pa.table({'k': ['a', 'b'], 'n': [1, 2]})
for folder in ['delta/_delta_log', 'delta/day=1', 'mixed']: os.makedirs(folder)
open('delta/_delta_log/00000000000000000000.json', 'w').write('{}')
pq.write_table(rows, 'delta/day=1/a.parquet')
for name, options in [('json.csv', 'FORMAT json'), ('array.csv', 'FORMAT json, ARRAY true'), 
                       ('bare.csv', 'HEADER false'), ('mixed/a.csv', 'FORMAT csv'),
                      ('mixed/b.txt', 'FORMAT csv')]:
    duckdb.sql(f"COPY rows TO '{name}' ({options})")
pa.orc.write_table(rows, 'orc')
pa.feather.write_feather(rows, 'arrow')
open('wide.csv', 'w', encoding='utf-32').write('k,n\na,1\n')
"#;
    python(script, &[&cluster.path("")]);
    for (name, words) in [
        ("delta", "the Delta table"),
        ("delta/day=1", "is a Delta Lake table"),
        ("json.csv", "it is JSON"),
        ("array.csv", "it is JSON"),
        ("bare.csv", "no header"),
        ("mixed", "b.txt is not Parquet"),
        ("orc", "it is ORC"),
        ("arrow", "it is an Arrow IPC file"),
        ("wide.csv", "nor text in UTF-8"),
    ] {
        let path = cluster.path(name);
        cluster.run(&["run", COUNT, "--table", &format!("t={path}")]).ended_with(INVALID, words);
        cluster.run(&["table", "put", "t", &path]).ended_with(INVALID, words);
    }
    assert_eq!(cluster.run_json(&["table", "list"]), json!([]));
    assert_eq!(cluster.run_json(&["job", "list"]), json!([]));
}

/// DuckDB is told each column's type, because its own inference rounds some of these values.
#[test]
fn csv_values_survive_a_job_and_an_upload() {
    let cluster = Cluster::start(2);
    let columns = [
        ("tracking", "DECIMAL(38, 0)", "'94001118992233445' || (100000 + i)"),
        ("amount", "DECIMAL(38, 2)", "'12345678901234567.' || (10 + i % 90)"),
        ("ratio", "DOUBLE", "printf('%.17g', i / 7)"),
        ("code", "VARCHAR", "repeat('0', i % 3) || '7'"),
        ("phone", "VARCHAR", "repeat('+', i % 2) || '4712345678'"),
        ("country", "VARCHAR", "'NO'"),
        ("moment", "TIMESTAMP_NS", "'1969-12-31 23:59:59.' || (123456000 + i)"),
        ("clock", "TIME_NS", "'01:02:03.' || (123456000 + i)"),
        ("valid_to", "TIMESTAMP", "'9999-12-31 23:59:59.' || (100000 + i)"),
    ];
    let input = cluster.path("in.csv");
    let values = columns.map(|(name, _, value)| format!("{value} AS {name}")).join(", ");
    duckdb(&format!("COPY (SELECT {values} FROM range(60000) AS t(i)) TO '{input}'"));
    let types = columns.map(|(name, data_type, _)| format!("{name}: '{data_type}'")).join(", ");
    let load = format!("CREATE TABLE expected AS FROM read_csv('{input}', columns = {{{types}}})");
    let expected = "SELECT COLUMNS(*)::VARCHAR FROM expected";

    cluster.run(&["table", "put", "t", &input]).succeeded();
    let table = format!("t={input}");
    for (name, flags) in [("from_path", &["--table", &table][..]), ("from_table", &[])] {
        let output = cluster.path(name);
        cluster.run(&[&["run", "SELECT DISTINCT * FROM t", "--output", &output], flags].concat()).succeeded();
        let actual = format!("SELECT COLUMNS(*)::VARCHAR FROM '{output}/*.parquet'");
        let differences =
            format!("({expected} EXCEPT ALL {actual}) UNION ALL ({actual} EXCEPT ALL {expected})");
        assert_eq!(duckdb(&format!("{load}; FROM ({differences}) LIMIT 3")), [""; 0], "{name}");
    }
}

#[test]
fn a_late_csv_value_that_would_change_fails_the_job() {
    let cluster = Cluster::start(1);
    let path = cluster.path("late.csv");
    fs::write(&path, format!("code\n{}007\n", "7\n".repeat(1_000_000))).unwrap();
    let path = format!("{path}#sample_rows=40000");
    let words = "late.csv: line 1000002: column \"code\": \"007\"";
    let sql = "SELECT code, count(*) FROM t GROUP BY code";
    cluster.run(&["run", sql, "--table", &format!("t={path}")]).ended_with(FAILED, words);
    cluster.run(&["table", "put", "t", &path]).ended_with(FAILED, words);
}

#[test]
fn a_relative_glob_reads_each_file_once() {
    let cluster = Cluster::start(1);
    fs::create_dir_all(cluster.path("in/day=1")).unwrap();
    for name in ["in/a.csv", "in/day=1/a.csv"] {
        fs::write(cluster.path(name), "n\n1\n").unwrap();
    }
    for path in [".", "*", "**", "**/*", "./**/*.csv", "../i?/**/a.csv"] {
        let table = format!("t={path}");
        let mut command = cluster.command(&["run", COUNT, "--format", "csv", "--table", &table]);
        let outcome = Running::start(command.current_dir(cluster.path("in"))).wait();
        assert_eq!(outcome.succeeded().stdout, "count(*)\n2\n", "{path}");
    }
}

#[test]
fn a_table_name_means_exactly_one_table() {
    let cluster = Cluster::start(1);
    let path = cluster.path("a.csv");
    fs::write(&path, "n\n1\n").unwrap();
    let first = format!("t={path}");
    cluster.run(&["run", COUNT, "--table", &first, "--request-id", "once"]).succeeded();
    for second in ["t=day2", "T=day2"] {
        let tables = ["--table", &first, "--table", second];
        tidewater(&[&["run", COUNT], &tables[..]].concat()).ended_with(INVALID, "is given twice");
        cluster
            .run(&[&["run", COUNT, "--request-id", "once"], &tables[..]].concat())
            .ended_with(INVALID, "twice");
        cluster.run(&[&["serve"], &tables[..]].concat()).ended_with(INVALID, "is given twice");
    }
    cluster.run(&["table", "put", "Totals", &path]).succeeded();
    cluster.run(&["table", "put", "totals", &path]).ended_with(INVALID, "would be stored as");
    cluster.run(&["run", "DROP TABLE TOTALS"]).succeeded();
    for name in ["Totals", "totals"] {
        cluster.run(&["run", &format!("SELECT count(*) FROM {name}")]).ended_with(INVALID, "no table");
    }
}
