//! A write keeps the type and the shape of a column that it only passes on, or is refused.

use crate::common::{Cluster, duckdb};
use crate::server::Server;

const ID: &str = "1571effb-facd-42a3-90e9-0af522e9b6c2";

#[test]
fn a_uuid_and_json_are_written_as_they_were_read() {
    let cluster = Cluster::start(1);
    let input = cluster.path("in.parquet");
    duckdb(&format!("COPY (SELECT '{ID}'::UUID AS id, '[1]'::JSON AS doc, 1 AS day) TO '{input}'"));
    let table = format!("t={input}");
    let run = |sql: &str, flags: &[&str]| cluster.run(&[&["run", sql, "--table", &table], flags].concat());
    let check = |folder: &str| {
        let files = format!("read_parquet('{folder}/**/*.parquet', union_by_name = true)");
        let found = duckdb(&format!("SELECT DISTINCT typeof(id), id, typeof(doc) FROM {files}"));
        assert_eq!(found, [format!("UUID,{ID},JSON")], "{folder}");
    };
    let queries = [
        "SELECT * FROM t",
        "SELECT id, max(doc) AS doc, day FROM t GROUP BY id, day",
        "SELECT id, doc, day FROM t GROUP BY GROUPING SETS ((id, doc, day), (id, doc))",
        "WITH u AS (SELECT id AS k, doc, day FROM t) SELECT k AS id, doc, day FROM u UNION ALL SELECT * FROM t",
        "SELECT id, first_value(a.doc) OVER (ORDER BY a.day) AS doc, b.day FROM t a FULL JOIN t b USING (id)",
    ];
    for (number, sql) in queries.into_iter().enumerate() {
        let [flat, days, got] = ["flat", "days", "got"].map(|name| cluster.path(&format!("{name}{number}")));
        run(sql, &["--output", &flat]).succeeded();
        for _ in 0..2 {
            run(
                sql,
                &["--output", &days, "--partition-by=day", "--replace-partitions", "--output-format=parquet"],
            )
            .succeeded();
        }
        run(sql, &["--save", "saved"]).succeeded();
        run(&format!("INSERT INTO saved {sql}"), &[]).succeeded();
        cluster.run(&["table", "get", "saved", &got]).succeeded();
        [flat, days, got].iter().for_each(|folder| check(folder));
    }
    let [put, delta] = ["put", "delta"].map(|name| cluster.path(name));
    cluster.run(&["table", "put", "put", &cluster.path("days0")]).succeeded();
    run("SELECT * FROM put", &["--output", &put]).succeeded();
    check(&put);

    let to_delta = ["--output", &delta, "--output-format=delta"];
    run("SELECT * FROM t", &to_delta).ended_with(2, "has no type for the UUID");
    run("SELECT CAST(id AS BINARY) AS id, CAST(doc AS STRING) AS doc FROM t", &to_delta).succeeded();
}

#[test]
fn a_struct_is_flattened_only_by_a_query_that_names_its_fields() {
    let cluster = Cluster::start(1);
    let [input, output] = ["in", "out"].map(|name| cluster.path(name));
    duckdb(&format!(
        "COPY (SELECT {{'city': 'Oslo'}} AS address, 1 AS day) TO '{input}' (FORMAT parquet, PARTITION_BY day)"
    ));
    let table = format!("t={input}");
    let run = |sql: &str, flags: &[&str]| cluster.run(&[&["run", sql, "--table", &table], flags].concat());
    let named = "SELECT address.city AS \"address.city\", day FROM t";
    let replace = ["--output", &input, "--partition-by=day", "--replace-partitions"];
    run("SELECT 'Bodo' AS address, 2 AS day", &replace).ended_with(2, "address");
    run("SELECT DISTINCT * FROM t", &["--output", &output]).succeeded();
    assert_eq!(
        duckdb(&format!("SELECT typeof(address), address.city FROM '{output}/*.parquet'")),
        ["STRUCT(city VARCHAR),Oslo"]
    );
    run("SELECT * FROM (SELECT * FROM t)", &["--save", "saved"]).succeeded();
    run("CREATE TABLE created AS SELECT t.* FROM t", &[]).succeeded();
    cluster.run(&["table", "put", "put", &input]).succeeded();
    run(named, &["--save", "flat"]).succeeded();
    for (table, first) in
        [("saved", "address"), ("created", "address"), ("put", "address"), ("flat", "address.city")]
    {
        let printed = run(&format!("SELECT * FROM {table}"), &["--format=csv"]).succeeded().stdout;
        assert_eq!(printed.lines().next(), Some(&*format!("{first},day")));
    }
}

#[test]
fn a_float_is_not_rounded_to_fit_a_column_of_half_floats() {
    let (server, cluster) = (Server::start(), Cluster::start(1));
    let input = cluster.path("in.parquet");
    server.python(&format!(
        "import pyarrow as pa, pyarrow.parquet as pq; pq.write_table(pa.table({{'x': pa.array([1.5]).cast(pa.float16())}}), '{input}')"
    ));
    cluster.run(&["table", "put", "halves", &input]).succeeded();
    cluster.run(&["run", "INSERT INTO halves VALUES (0.25), (NULL)"]).succeeded();
    cluster.run(&["run", "INSERT INTO halves VALUES (2049)"]).ended_with(1, "would be rounded");
}

#[test]
fn durations_and_times_keep_their_units() {
    let (server, cluster) = (Server::start(), Cluster::start(1));
    let pyarrow =
        |code: String| server.python(&format!("import pyarrow as pa, pyarrow.parquet as pq\n{code}"));
    for unit in ["ms", "s"] {
        let columns =
            format!("'d': pa.array([1500], pa.duration('{unit}')), 'clock': pa.array([1], pa.time32('ms'))");
        pyarrow(format!("pq.write_table(pa.table({{{columns}, 'day': [1]}}), '{}')", cluster.path(unit)));
    }
    let run = |input: &str, sql: &str, flags: &[&str]| {
        cluster.run(&[&["run", sql, "--table", &format!("t={}", cluster.path(input))], flags].concat())
    };
    let [flat, days, got, delta] = ["flat", "days", "got", "delta"].map(|name| cluster.path(name));
    let replace =
        ["--output", &days, "--partition-by=day", "--replace-partitions", "--output-format=parquet"];
    run("ms", "SELECT * FROM t", &["--output", &flat]).succeeded();
    run("ms", "SELECT DISTINCT * FROM t", &replace).succeeded();
    run("ms", "SELECT d + 0 AS d, clock, day FROM t", &replace).succeeded();
    run("s", "SELECT * FROM t", &replace).ended_with(2, "with the unit Millisecond");
    run("ms", "SELECT DISTINCT * FROM t", &["--save", "saved"]).succeeded();
    run("ms", "INSERT INTO saved SELECT d, TIME '01:02:03.0004', day FROM t", &[])
        .ended_with(1, "would be rounded");
    cluster.run(&["table", "get", "saved", &got]).succeeded();
    for name in ["flat", "days", "got"] {
        let types = format!("pq.read_table('{}').schema.types[:2]", cluster.path(name));
        pyarrow(format!("assert {types} == [pa.duration('ms'), pa.time32('ms')], {types}"));
        assert_eq!(run(name, "SELECT sum(d) AS d FROM t", &["--format=csv"]).succeeded().stdout, "d\n1500\n");
    }
    run("ms", "INSERT INTO saved SELECT * FROM t", &[]).succeeded();
    run("s", "INSERT INTO saved SELECT * FROM t", &[]).ended_with(2, "with the unit Millisecond");
    let to_delta = ["--output", &delta, "--output-format=delta"];
    run("ms", "SELECT d FROM t", &to_delta).ended_with(2, "Cast it to BIGINT");
    run("ms", "SELECT CAST(d AS BIGINT) AS d FROM t", &to_delta).succeeded();
}
