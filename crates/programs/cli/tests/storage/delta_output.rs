//! Writing to Delta tables. The `deltalake` package creates some of them, and reads them all.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use crate::answer;
use crate::common::{Cluster, Running, command, eventually, python};
use crate::export::write_input;
use crate::proxy::Fault;
use crate::server::Server;

const ROWS: &str = "SELECT DISTINCT n, word, day, city FROM t";

/// Returns the table's version, and how many rows differ from those of a DuckDB query.
pub fn compare(table: &str, expected: &str) -> String {
    let script = "import sys, deltalake, duckdb, os\n\
        table = deltalake.DeltaTable(sys.argv[1])\n\
        rows = table.to_pyarrow_table()\n\
        got, want = 'SELECT n, word, day, city FROM rows', sys.argv[2]\n\
        wrong = duckdb.sql(f'({got} EXCEPT ALL ({want})) UNION ALL (({want}) EXCEPT ALL {got})').fetchall()\n\
        print(f'version {table.version()}, {len(wrong)} wrong', end='', flush=True)\n\
        os._exit(0)";
    python(script, &[table, expected])
}

/// Has `deltalake` write the rows of a DuckDB query.
fn create(table: &str, query: &str, options: &str) {
    let script = format!(
        "import sys, deltalake, duckdb, pyarrow\n\
        deltalake.write_deltalake(sys.argv[1], pyarrow.table(duckdb.sql(sys.argv[2])), {options})"
    );
    python(&script, &[table, query]);
}

#[test]
fn a_table_is_created_appended_to_and_has_partitions_replaced_once_for_each_request() {
    let cluster = Cluster::start(3);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 600_000);
    let output = cluster.path("a lake/totals 100%");
    let run = |rows: &str, id: &str, flags: &str| {
        let sql = format!("{ROWS} WHERE {rows}");
        let flags: Vec<_> = flags.split_whitespace().collect();
        cluster.run(
            &[&["run", &sql, "--table", &table, "--output", &output, "--request-id", id], &flags[..]]
                .concat(),
        )
    };
    for _ in 0..2 {
        run("n >= 1000", "create", "--output-format delta --partition-by day --partition-by city")
            .succeeded();
        run("n < 1000", "append", "").succeeded();
    }
    assert_eq!(compare(&output, &format!("FROM '{input}'")), "version 1, 0 wrong");

    run("day = '2027-01-02' AND n < 100", "rerun", "--replace-partitions").succeeded();
    run("n < 1000", "append", "").succeeded();
    run("n < 0", "nothing", "--replace-partitions").succeeded();
    let expected = format!("FROM '{input}' WHERE day <> '2027-01-02' OR n < 100");
    assert_eq!(compare(&output, &expected), "version 3, 0 wrong");

    let sql = "SELECT day, city, count(*), sum(n) FROM t WHERE day <> '2027-01-02' OR n < 100 GROUP BY ALL";
    let written = format!("t={output}");
    assert_eq!(
        answer(&cluster, sql, &["--table", &written]).0,
        answer(&cluster, sql, &["--table", &table]).0
    );

    // A new cluster does not know the request ids, so the table's log must.
    let elsewhere = |rows: &str| {
        let sql = format!("{ROWS} WHERE {rows}");
        let run =
            ["run", &sql, "--table", &table, "--output", &output, "--request-id", "append", "--workers", "1"];
        Running::start(&mut command(&run)).wait()
    };
    elsewhere("n < 1000").succeeded();
    elsewhere("n < 5").ended_with(2, "a different request");
    assert_eq!(compare(&output, &expected), "version 3, 0 wrong");
}

#[test]
fn concurrent_writers_each_get_one_commit() {
    let cluster = Cluster::start(2);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 600);
    let output = cluster.path("totals");
    let writers = [0, 0, 1, 1, 2, 2, 3, 3].map(|part| {
        let (sql, id) = (format!("{ROWS} WHERE n % 4 = {part}"), format!("part-{part}"));
        cluster.spawn(&[
            "run",
            &sql,
            "--table",
            &table,
            "--output",
            &output,
            "--output-format",
            "delta",
            "--request-id",
            &id,
        ])
    });
    writers.into_iter().for_each(|writer| drop(writer.wait().succeeded()));
    assert_eq!(compare(&output, &format!("FROM '{input}'")), "version 3, 0 wrong");
}

#[test]
fn another_writers_table_keeps_its_types_and_what_does_not_fit_it_is_refused() {
    let cluster = Cluster::start(1);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 600);
    let output = cluster.path("totals");
    let typed = format!("SELECT city, day::TIMESTAMP AS day, word, n::SMALLINT AS n FROM '{input}'");
    create(&output, &typed, "partition_by=['day']");
    let run = |sql: &str, output: &str, flags: &[&str]| {
        cluster.run(&[&["run", sql, "--table", &table, "--output", output], flags].concat())
    };
    let select = |n: &str| {
        format!("SELECT DISTINCT {n} AS N, word, CAST(day AS TIMESTAMP) AS day, city FROM t WHERE n = 4")
    };

    run(&select("n + 100000"), &output, &[]).ended_with(1, "column \"n\" cannot be written as Int16");
    run(&select("n + 0.5"), &output, &[]).ended_with(1, "would be rounded");
    run(&select("word"), &output, &[]).ended_with(2, "Cast it");
    run(&select("n AS other, n"), &output, &[]).ended_with(2, "no column \"other\"");
    run("SELECT DISTINCT n FROM t", &output, &[]).ended_with(2, "which the result must have");
    run(&select("n"), &output, &["--partition-by", "city"]).ended_with(2, "is partitioned by (day)");
    run(&select("n"), &output, &["--replace-partitions"]).succeeded();
    assert_eq!(
        compare(&output, &format!("FROM '{input}' WHERE day <> '2027-01-02' OR n = 4")),
        "version 1, 0 wrong"
    );

    let locked = cluster.path("append-only");
    create(&locked, &typed, "configuration={'delta.appendOnly': 'true'}");
    run(&select("n"), &locked, &["--replace-partitions"]).ended_with(2, "append-only");
    python(
        "import sys, deltalake; deltalake.DeltaTable(sys.argv[1]).alter.add_constraint({'small': 'n < 9999'})",
        &[&locked],
    );
    run(&select("n"), &locked, &[]).ended_with(2, "onstraint");
    run(ROWS, &cluster.path(""), &["--output-format", "delta"]).ended_with(2, "is not a Delta table");
}

#[test]
fn a_commit_in_s3_is_made_once_through_lost_answers_and_killed_clients() {
    let server = Server::start();
    let cluster = server.cluster(3);
    let input = server.path("in.parquet");
    let table = write_input(&input, 600_000);
    let on_disk = server.path("buckets/lake/totals");
    let start = |rows: &str, id: &str, flag: &str| {
        let sql = format!("{ROWS} WHERE {rows}");
        let run = ["run", &sql, "--table", &table, "--output", "s3://lake/totals", "--partition-by", "day"];
        cluster.spawn(&[&run[..], &["--request-id", id, flag]].concat())
    };
    let on_commit = |fault: Fault| {
        let commits = Arc::new(AtomicUsize::new(0));
        let counted = commits.clone();
        server.proxy.set(move |head| match head.starts_with("PUT") && head.contains("_delta_log") {
            true if counted.fetch_add(1, SeqCst) == 0 => fault.clone(),
            _ => Fault::None,
        });
        commits
    };
    let kill_at_commit = |rows, id, flag| {
        let commits = on_commit(Fault::Ignore);
        let _client = start(rows, id, flag);
        eventually("the commit", || (commits.load(SeqCst) > 0).then_some(()));
    };

    kill_at_commit("true", "create", "--output-format=delta");
    on_commit(Fault::DropResponse);
    start("true", "create", "--output-format=delta").wait().succeeded();
    let all = format!("FROM '{input}'");
    assert_eq!(compare(&on_disk, &all), "version 0, 0 wrong");

    kill_at_commit("n = 4", "rerun", "--replace-partitions");
    assert_eq!(compare(&on_disk, &all), "version 0, 0 wrong");
    server.proxy.set(|head| match head.starts_with("PUT") && head.contains("_delta_log") {
        true => Fault::error("400 Bad Request", "Odd"),
        false => Fault::None,
    });
    start("n = 4", "rerun", "--replace-partitions").wait().ended_with(4, "Repeating it is safe");
    on_commit(Fault::DropResponse);
    for _ in 0..2 {
        start("n = 4", "rerun", "--replace-partitions").wait().succeeded();
    }
    assert_eq!(compare(&on_disk, &format!("{all} WHERE day <> '2027-01-02' OR n = 4")), "version 1, 0 wrong");
}
