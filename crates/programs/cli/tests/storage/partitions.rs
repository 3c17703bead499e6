//! Hive-style partition columns, and the pruning of files and row groups.

use std::fs;
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::json;

use crate::common::{Cluster, duckdb, python};
use crate::proxy::Fault;
use crate::server::Server;
use crate::{answer, reference};

#[test]
fn folders_are_typed_columns_that_prune_files_here_in_s3_and_in_a_table() {
    let server = Server::start();
    server.python(
        r#"
rows = duckdb.sql("""SELECT i AS n, DATE '2026-12-30' + (i % 4)::INT AS day,
    ['Tromsø', 'a/b=c d%', NULL][1 + i % 3] AS city FROM range(1200) t(i)""").to_arrow_table()
pq.write_table(rows, 'flat.parquet')
pq.write_to_dataset(rows, 'in', partition_cols=['day', 'city'])
pathlib.Path('in/_SUCCESS').touch()
duckdb.sql("COPY rows TO 'csv' (FORMAT csv, PARTITION_BY (day, city))")
upload('in'); upload('csv')"#,
    );
    let cluster = server.cluster(2);
    cluster.run(&["table", "put", "t", &server.path("in")]).succeeded();
    let (local, flat) = (format!("t={}", server.path("in")), format!("'{}'", server.path("flat.parquet")));
    for (filter, pruned) in [
        ("true", 0),
        ("day = '2027-01-01' AND n > 5", 9),
        ("year(day) = 2026 AND city LIKE 'a/%'", 10),
        ("city IS NULL OR day < DATE '2026-12-31'", 6),
        ("city <> 'Tromsø' OR n = 3", 0),
    ] {
        let sql = format!("SELECT day + 1, city, count(*), sum(n) FROM t WHERE {filter} GROUP BY day, city");
        let wanted = reference(&flat, &sql);
        for table in [&local, "t=s3://lake/in", "t=s3://lake/csv", "t=s3://lake/in/day=202*/*/*.parquet"] {
            let (rows, report) = answer(&cluster, &sql, &["--table", table]);
            assert_eq!(
                (&rows, &report["input"]["pruned"]["files"]),
                (&wanted, &json!(pruned)),
                "{table}: {sql}"
            );
        }
        assert_eq!(answer(&cluster, &sql, &[]).0, wanted, "{sql}");
    }
    let nothing = "SELECT count(*), max(day) FROM t WHERE day > '2030-01-01'";
    assert_eq!(answer(&cluster, nothing, &["--table", &local]).0, ["0,"]);

    let requests = Arc::new(Mutex::new(String::new()));
    let recorded = requests.clone();
    server.proxy.set(move |head| {
        // The schema is merged from all footers. These files are so small that each read of one gets all of it.
        recorded.lock().extend(head.lines().next().filter(|line| line.starts_with("GET")));
        Fault::None
    });
    let sql = "EXPLAIN ANALYZE SELECT count(*) FROM t WHERE day = '2027-01-02' AND n < 0";
    let text = cluster.run(&["run", sql, "--table", "t=s3://lake/in"]).succeeded().stdout;
    for words in
        ["prunes 9 of 12 files", "by their statistics of n.", "9 files (", "3 row groups by statistics"]
    {
        assert!(text.contains(words), "{text}");
    }
    let reads_of = |day| requests.lock().matches(day).count();
    assert_eq!(reads_of("2027-01-01"), 3, "a pruned file is read only by the client, for its footer");
    assert!(reads_of("2027-01-02") > 3);

    // Only the job knows the day here. CSV has no statistics, so its folders must do the pruning.
    let days = "(VALUES (DATE '2027-01-02'), (NULL)) AS days(day)";
    for source in
        [format!("t WHERE day = (SELECT max(day) FROM {days})"), format!("t JOIN {days} USING (day)")]
    {
        let (rows, report) =
            answer(&cluster, &format!("SELECT sum(n) FROM {source}"), &["--table", "t=s3://lake/csv"]);
        assert_eq!(rows, ["180300"], "{source}");
        assert_eq!(report["input"]["rows"], 300, "{source}");
    }
}

#[test]
fn a_folder_wins_over_a_column_of_its_name_in_the_file() {
    let cluster = Cluster::start(1);
    fs::create_dir_all(cluster.path("in/k=1/_m=7")).unwrap();
    fs::write(cluster.path("in/k=1/_m=7/a.csv"), "k\n2\n").unwrap();
    let table = format!("t={}", cluster.path("in"));
    assert_eq!(answer(&cluster, "SELECT DISTINCT * FROM t WHERE k = 1", &["--table", &table]).0, ["1,7"]);
}

#[test]
fn the_usual_filters_prune_the_row_groups_of_the_usual_writers() {
    let cluster = Cluster::start(1);
    let script = r#"
import duckdb, os, sys, pyarrow.parquet as pq
os.chdir(sys.argv[1])
rows = duckdb.sql("""SELECT i::INT AS n, (i / 100)::DECIMAL(20, 2) AS money, i / 2 AS ratio, printf('%05d', i) AS word,
    TIMESTAMP '2027-01-01' + to_minutes(i) AS moment, CASE WHEN i >= 2048 THEN 1 END AS late, i < 9 AS early
    FROM range(8192) t(i)""")
pq.write_table(rows.to_arrow_table(), 'pyarrow.parquet', row_group_size=2048)
pq.write_table(rows.to_arrow_table(), 'indexed.parquet', row_group_size=2048, write_page_index=True)
rows.write_parquet('duckdb.parquet', row_group_size=2048)
"#;
    python(script, &[&cluster.path("")]);
    let filters = "n = 7; n IN (1, 2); NOT (n > 9.5 AND n <> 3); money BETWEEN 1 AND 2; ratio < 3; word <= '00009'; \
        moment < '2027-01-01 06:00'; CAST(moment AS DATE) = '2027-01-01'; late IS NULL; early";
    for file in ["pyarrow.parquet", "indexed.parquet", "duckdb.parquet#statistics=trust"] {
        for filter in filters.split("; ") {
            let (sql, table) =
                (format!("SELECT count(*) FROM t WHERE {filter}"), format!("t={}", cluster.path(file)));
            let input = &answer(&cluster, &sql, &["--table", &table]).1["input"];
            assert_eq!([&input["rows"], &input["pruned"]["row_groups"]], [2048, 3], "{file}: {filter}");
        }
    }
}

/// Each case writes statistics that would hide a matching row from a reader who believed them.
#[test]
fn statistics_that_are_in_doubt_prune_nothing() {
    let cluster = Cluster::start(1);
    let script = r#"
import os, sys, struct, pyarrow as pa, pyarrow.parquet as pq
os.chdir(sys.argv[1])
def write(name, values, kind, *changes):
    pq.write_table(pa.table({'x': pa.array(values, kind)}), name, store_schema=False)
    data = open(name, 'rb').read()
    start = len(data) - 8 - struct.unpack('<I', data[-8:-4])[0]
    footer = data[start:-8]
    for old, new in changes:
        assert old in footer, (name, old, footer)
        footer = footer.replace(old, new)
    open(name, 'wb').write(data[:start] + footer + struct.pack('<I', len(footer)) + b'PAR1')
def bound(old, new): return struct.pack('<i', old), struct.pack('<i', new)
lie, orders = bound(7777, 5555), b'\x19\x1c\x1c\x00\x00'
write('believed', [1111, 7777], pa.int32(), lie)
write('unordered', [1111, 7777], pa.int32(), lie, (orders + b'\x00', b'\x00'))
write('unknown_order', [1111, 7777], pa.int32(), lie, (orders, b'\x19\x1c\x9c\x00\x00'))
write('old_writer', [1111, 7777], pa.int32(), lie, (b'parquet-cpp-arrow v', b'parquet-cpp version'))
write('crossed', [1111, 7777], pa.int32(), bound(1111, 9999))
write('too_wide', [1111, 7777], pa.int16(), bound(7777, 65536 + 5555))
write('unsigned', [1111, 2**32 - 1], pa.uint32())
write('nan', [1111, float('nan')], pa.float64())
write('long', ['a', 'a' * 200 + 'z'], pa.string())
write('bytes', ['a', 'é'], pa.string())
write('null', [1111, None], pa.int32())
"#;
    python(script, &[&cluster.path("")]);
    let count = |file: &str, filter: &str| {
        let sql = format!("SELECT count(*) FROM t WHERE {filter}");
        let count_with =
            |options| answer(&cluster, &sql, &["--table", &format!("t={}{options}", cluster.path(file))]).0;
        assert_eq!(count_with(""), ["1"], "{file}");
        count_with("#statistics=trust")
    };
    assert_eq!(count("believed", "x > 6000"), ["0"], "the lie must be one that a reader could fall for");
    for file in ["unordered", "unknown_order", "old_writer", "too_wide", "unsigned", "nan"] {
        assert_eq!(count(file, "x > 6000"), ["1"], "{file}");
    }
    for (file, filter) in
        [("crossed", "x < 6000"), ("long", "x > 'aa'"), ("bytes", "x > 'z'"), ("null", "x IS NULL")]
    {
        assert_eq!(count(file, filter), ["1"], "{file}");
    }
}

#[test]
fn a_folder_does_not_turn_a_number_or_a_uuid_into_text() {
    const ID: &str = "1571effb-facd-42a3-90e9-0af522e9b6c2";
    let cluster = Cluster::start(1);
    let query = |name: &str, folders: &[(&str, &str)], sql: &str| {
        for (value, columns) in folders {
            let folder = cluster.path(&format!("{name}/k={value}"));
            fs::create_dir_all(&folder).unwrap();
            duckdb(&format!("COPY (SELECT 1 AS n, {columns}) TO '{folder}/a.parquet'"));
        }
        answer(&cluster, sql, &["--table", &format!("t={}", cluster.path(name))]).0
    };
    let sql = "SELECT max(k), count(k) FROM t";
    assert_eq!(
        query("nulls", &[("9", "9 AS k"), ("10", "10 AS k"), ("NULL", "NULL::INT AS k")], sql),
        ["10,2"]
    );
    assert_eq!(query("bare", &["9", "10", "NULL"].map(|value| (value, "")), sql), ["10,2"]);
    let decimals = ["0E-8", "-1.2E-7", "9.00000000", "10.00000000"].map(|value| (value, ""));
    assert_eq!(query("decimals", &decimals, "SELECT max(k), sum(k) FROM t"), ["10.00000000,18.99999988"]);
    let sql = format!("SELECT count(*) FROM t WHERE k = X'{}'", ID.replace('-', ""));
    assert_eq!(query("ids", &[(ID, &format!("'{ID}'::UUID AS k"))], &sql), ["1"]);
}
