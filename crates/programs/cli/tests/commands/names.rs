//! Schemas, views, macros, remembered and temporary tables, and `information_schema`.

use std::fs;

use crate::common::{Cluster, Outcome, Running, command, tidewater};

fn run(cluster: &Cluster, sql: &str) -> Outcome {
    cluster.run(&["run", sql, "--format", "csv"])
}

fn rows(cluster: &Cluster, sql: &str) -> String {
    Vec::from_iter(run(cluster, sql).succeeded().stdout.lines().skip(1)).join(" ")
}

fn with_table() -> Cluster {
    let cluster = Cluster::start(3);
    rows(&cluster, "CREATE TABLE t AS SELECT * FROM (VALUES (1, 'a'), (2, 'b'), (3, 'b')) AS v(n, k)");
    cluster
}

#[test]
fn a_view_reads_its_own_tables_as_they_are_now() {
    let cluster = with_table();
    rows(
        &cluster,
        "CREATE VIEW Sums(key, total) AS SELECT k, /* é; */ sum(n) FROM t -- all\n GROUP BY k -- end",
    );
    rows(&cluster, "CREATE VIEW big AS WITH s AS (SELECT * FROM sums) SELECT * FROM s WHERE total > 2;");
    assert_eq!(
        rows(&cluster, "WITH t AS (SELECT 9 AS n, 'z' AS k) SELECT 'é', big.* FROM\n\"big\""),
        "é,b,5"
    );
    rows(&cluster, "INSERT INTO t SELECT total, 'a' FROM big");
    assert_eq!(rows(&cluster, "SELECT b.total FROM big b JOIN BIG USING (key) ORDER BY 1"), "5 6");
    assert_eq!(rows(&cluster, "DESCRIBE big"), "key,STRING total,\"DECIMAL(38, 0)\"");
    run(&cluster, "CREATE OR REPLACE VIEW sums AS SELECT * FROM big").ended_with(2, "would read itself");
    run(&cluster, "CREATE VIEW v AS SELECT nothing FROM t").ended_with(2, "nothing");
    run(&cluster, "CREATE VIEW SUMS AS SELECT 1").ended_with(2, "exists already");
    rows(&cluster, "CREATE VIEW IF NOT EXISTS sums AS SELECT 1; DROP VIEW sums; DROP VIEW IF EXISTS sums");
    run(&cluster, "SELECT * FROM big").ended_with(2, "sums");
}

#[test]
fn nothing_but_drop_table_loses_a_tables_rows() {
    let cluster = with_table();
    rows(&cluster, "CREATE VIEW v AS SELECT 1 AS n; CREATE TABLE u AS SELECT 1 AS n");
    for sql in [
        "CREATE OR REPLACE VIEW T AS SELECT 1",
        "DROP VIEW t",
        "ALTER TABLE u RENAME TO T",
        "ALTER VIEW v RENAME TO t",
        "CREATE OR REPLACE TEMPORARY TABLE t AS SELECT 1",
        "CREATE OR REPLACE TABLE v AS SELECT 1",
        "INSERT INTO v VALUES (1)",
        "DROP TABLE v",
        "DROP SCHEMA public CASCADE",
        "CREATE TEMPORARY TABLE w AS SELECT 1; CREATE OR REPLACE TABLE w AS SELECT 2",
    ] {
        run(&cluster, sql).ended_with(2, "");
    }
    cluster.run(&["run", "SELECT 1", "--save", "tidewater_temporary_x.t"]).ended_with(2, "reserved");
    assert_ne!(cluster.run(&["run", "SELECT 2 AS n", "--save", "V"]).code, Some(0));
    assert_eq!(rows(&cluster, "SELECT count(*), min(v.n) FROM t, v"), "3,1");
}

#[test]
fn schemas_keep_tables_apart_and_outlast_a_restart() {
    let cluster = with_table();
    run(&cluster, "CREATE TABLE s.t AS SELECT 7 AS n").ended_with(2, "CREATE SCHEMA");
    rows(&cluster, "CREATE SCHEMA s; CREATE TABLE S.u AS SELECT 7 AS n; ALTER TABLE s.u RENAME TO t");
    rows(&cluster, "INSERT INTO tidewater.s.t VALUES (8); CREATE VIEW s.v AS SELECT sum(n) AS it FROM s.t");
    rows(&cluster, "UPDATE s.t SET n = t.n + 1 WHERE n < (SELECT it - 7 FROM s.v)");
    cluster.run(&["cluster", "down"]).succeeded();
    cluster.up();
    assert_eq!(rows(&cluster, "SELECT it, (SELECT sum(n) FROM t) FROM s.v"), "16,6");
    let tables = "SELECT table_schema, table_name, table_type FROM information_schema.tables ORDER BY 1, 2";
    assert_eq!(rows(&cluster, tables), "public,t,BASE TABLE s,t,BASE TABLE s,v,VIEW");
    rows(&cluster, "CREATE VIEW c AS SELECT * FROM information_schema.columns");
    let columns = "SELECT column_name, ordinal_position, data_type FROM c WHERE table_name = 'v'";
    assert_eq!(rows(&cluster, columns), "it,1,\"DECIMAL(38, 0)\"");
    run(&cluster, "DROP SCHEMA s").ended_with(2, "CASCADE");
    assert_eq!(rows(&cluster, "DROP SCHEMA s CASCADE; SHOW TABLES"), "c t");
}

#[test]
fn a_change_refuses_a_generator_even_in_a_macro() {
    let cluster = with_table();
    rows(&cluster, "CREATE MACRO each_of(a) AS explode_outer(a)");
    for sql in [
        "UPDATE t SET n = unnest([1, 2]) WHERE k = 'a'",
        "UPDATE t SET n = 1 + each_of([1, 2])",
        "MERGE INTO t USING (SELECT 9 AS m) s ON n = m WHEN NOT MATCHED THEN INSERT (n) VALUES (EXPLODE([1, 2]))",
    ] {
        run(&cluster, sql).ended_with(2, "compute it in a subquery");
    }
    rows(&cluster, "UPDATE t SET n = (SELECT unnest([7])) WHERE n IN (SELECT unnest([1, 2]))");
    assert_eq!(rows(&cluster, "SELECT n FROM t ORDER BY n"), "3 7 7");
}

#[test]
fn a_macro_is_never_taken_for_a_position_or_a_variable() {
    let cluster = with_table();
    rows(&cluster, "CREATE MACRO one() AS 1; CREATE MACRO same(x) AS x");
    assert_eq!(rows(&cluster, "SELECT n FROM t ORDER BY same(one()), n DESC"), "3 2 1");
    assert_eq!(rows(&cluster, "SELECT count(*), one() FROM t GROUP BY one()"), "3,1");
    run(&cluster, "CREATE MACRO f(a, v) AS transform(a, x -> v)").ended_with(2, "a lambda in a macro");
    for name in ["unnest", "struct", "NOT", "rollup", "cube", "distinct", "exists", "interval"] {
        run(&cluster, &format!("CREATE MACRO {name}(x) AS x")).ended_with(2, "built-in");
    }
    run(&cluster, "CREATE MACRO zone(x) AS x + 1").succeeded();
    assert_eq!(rows(&cluster, "SELECT zone(1)"), "2");
}

#[test]
fn a_macro_keeps_the_precedence_and_the_scope_of_its_arguments() {
    let cluster = with_table();
    rows(&cluster, "CREATE MACRO scaled(n, k) AS n * k + 1; CREATE MACRO twice(x) AS scaled(x, 2) - 1");
    rows(&cluster, "CREATE MACRO hub() AS 'n, (k'");
    let sql = "SELECT 2 * Scaled(n + 1, coalesce(NULL, n)), twice(twice(n) -- c\n), hub() FROM t WHERE n = 2";
    assert_eq!(rows(&cluster, sql), "14,8,\"n, (k\"");
    assert_eq!(rows(&cluster, "SELECT twice(4)"), "8");
    run(&cluster, "SELECT twice(1, 2)").ended_with(2, "takes (x)");
    run(&cluster, "CREATE MACRO f(x) AS x + n").ended_with(2, "not a parameter");
    run(&cluster, "CREATE MACRO f(x) AS x) + (x").ended_with(2, "one expression");
    run(&cluster, "CREATE MACRO sum(x) AS x").ended_with(2, "built-in");
    run(&cluster, "CREATE MACRO f(x) AS f(x); SELECT f(1)").ended_with(2, "");
    run(&cluster, "DROP MACRO twice; SELECT twice(1)").ended_with(2, "twice");
}

#[test]
fn a_remembered_table_needs_no_flag_and_keeps_its_files_when_it_is_dropped() {
    let cluster = Cluster::start(3);
    let path = cluster.path("lake");
    cluster.run(&["run", "SELECT 1 AS n", "--output", &path, "--output-format", "delta"]).succeeded();
    let mut remember = cluster.command(&["run", "CREATE TABLE d USING delta LOCATION 'lake'"]);
    Running::start(remember.current_dir(cluster.path(""))).wait().succeeded();
    for _ in 0..2 {
        cluster.run(&["run", "INSERT INTO d VALUES (2), (3)", "--request-id", "once"]).succeeded();
    }
    cluster.run(&["run", "DELETE FROM d", "--detach"]).ended_with(2, "lake table");
    rows(&cluster, "DELETE FROM d WHERE n = 1");
    assert_eq!(rows(&cluster, "SELECT sum(n) FROM D"), "5");
    run(&cluster, "CREATE TABLE e LOCATION '/no/such/folder'").ended_with(2, "/no/such/folder");
    run(&cluster, "DROP TABLE d; SELECT * FROM d").ended_with(2, "no table");
    assert_eq!(rows(&cluster, &format!("SELECT count(*) FROM '{path}'")), "2");
}

#[test]
fn a_temporary_table_lasts_for_its_script_with_or_without_a_cluster() {
    let cluster = Cluster::start(3);
    let script = "CREATE TEMPORARY TABLE x AS SELECT 1 AS n; INSERT INTO X VALUES (2);
                  CREATE TEMP VIEW y AS SELECT sum(n) AS s FROM x; SELECT * FROM y";
    assert_eq!(rows(&cluster, script), "3");
    assert_eq!(cluster.run_json(&["table", "list"]), serde_json::json!([]));
    assert_eq!(tidewater(&["run", script, "--format", "csv", "--workers", "1"]).succeeded().stdout, "s\n3\n");
    fs::write(cluster.path("script"), script).unwrap();
    let with_script = |words: &[&str]| {
        let output = command(words).stdin(fs::File::open(cluster.path("script")).unwrap()).output().unwrap();
        assert!(
            output.status.success() && String::from_utf8_lossy(&output.stdout).contains(" 3 "),
            "{output:?}"
        );
    };
    with_script(&["run", "-f", "-", "--cluster", &cluster.folder()]);
    with_script(&["shell", "--workers", "1"]);
}
