//! Whole statements and scripts of the Spark dialect. The SQL crate's tests compare its scalar expressions with Spark's.

use crate::common::{Cluster, Running};
use crate::lake::run_with_spark;

#[test]
fn statements_of_the_spark_dialect_give_the_answers_of_spark() {
    run_with_spark(
        &Cluster::start(2),
        "import spark_dialect; spark_dialect.check()",
        Running::wait_for_comparisons,
    );
}

#[track_caller]
fn csv(cluster: &Cluster, dialect: &str, sql: &str) -> String {
    let outcome = cluster.run(&["run", sql, "--dialect", dialect, "--format", "csv"]).succeeded();
    outcome.stdout.lines().skip(1).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_view_keeps_the_dialect_that_it_was_made_in() {
    let cluster = Cluster::start(2);
    let query = r"SELECT concat(s, '\t') AS v, CAST(s AS INT) / 0e0 AS n FROM (VALUES ('1'), (NULL)) AS t(s) ORDER BY s LIMIT 1";
    csv(&cluster, "tidewater", &format!("CREATE VIEW own AS {query}"));
    let query = query.replace("ORDER BY s", "ORDER BY s DESC");
    csv(&cluster, "spark", &format!("SET spark.sql.ansi.enabled=false; CREATE VIEW lenient AS {query}"));
    csv(&cluster, "spark", &format!("CREATE VIEW strict AS {query}"));
    for dialect in ["tidewater", "spark"] {
        assert_eq!(
            csv(&cluster, dialect, "SELECT * FROM own UNION ALL SELECT * FROM lenient ORDER BY n NULLS LAST"),
            "1\\t,inf 1\t,"
        );
        assert_eq!(csv(&cluster, dialect, "DESCRIBE own"), "v,STRING n,DOUBLE");
        let failure = cluster.run(&["run", "SELECT n FROM strict", "--dialect", dialect]);
        assert!(failure.stderr.contains("zero"), "{}", failure.stderr);
    }
    let both = "SELECT concat(v, NULL) FROM lenient";
    assert_eq!([csv(&cluster, "tidewater", both), csv(&cluster, "spark", both)], ["1\t", ""]);
}

#[test]
fn a_view_is_read_in_another_time_zone_only_if_that_makes_no_difference() {
    let cluster = Cluster::start(2);
    let in_zone = |zone: &str, sql: &str| format!("SET TIME ZONE '{zone}'; {sql}");
    csv(&cluster, "spark", "CREATE TABLE t AS SELECT 1 AS n, '2024-01-01 23:00:00' AS s, timestamp(0) AS at");
    let dependent = [
        "SELECT hour(at) AS v FROM t",
        "SELECT n AS v FROM t WHERE at < '1970-01-01 05:00:00'",
        "SELECT unix_timestamp(s) AS v FROM t",
        "SELECT from_unixtime(n) AS v FROM t",
        "SELECT hour(timestamp(0)) AS v",
        "SELECT if(hour(at) = 9, at, NULL) AS v FROM t",
        "SELECT at AS v FROM t UNION ALL SELECT DATE '2024-01-01'",
        "SELECT id AS v FROM range(20) WHERE id = (SELECT hour(at) FROM t)",
    ];
    for (own, other) in [("Asia/Tokyo", "UTC"), ("UTC", "Asia/Tokyo")] {
        let create =
            |query| csv(&cluster, "spark", &in_zone(own, &format!("CREATE OR REPLACE VIEW w AS {query}")));
        for query in dependent {
            create(query);
            let count =
                |from: &str| csv(&cluster, "spark", &in_zone(own, &format!("SELECT max(v) FROM {from}")));
            assert_eq!(count("w"), count(&format!("({query})")));
            for dialect in ["--dialect=spark", "--dialect=tidewater"] {
                let refusal = cluster.run(&["run", &in_zone(other, "SELECT * FROM w"), dialect]);
                assert!(
                    refusal.stderr.contains(&format!("made in the time zone {own}")),
                    "{query}: {}",
                    refusal.stderr
                );
            }
        }
        let read = |sql| csv(&cluster, "tidewater", &in_zone(other, sql));
        assert_eq!(read("DESCRIBE w"), "v,BIGINT");
        assert_eq!(read("SELECT column_name FROM information_schema.columns WHERE table_name = 'w'"), "v");
        create(
            "SELECT t.*, upper(s) AS u, date_add(DATE '2024-01-01', n) AS d FROM t JOIN range(3) ON n = id WHERE n > 0",
        );
        assert_eq!(
            read("SELECT hour(at), d FROM w"),
            if other == "UTC" { "0,2024-01-02" } else { "9,2024-01-02" }
        );
    }
}

/// The expected values are those of Spark 4.1.
#[test]
fn zeros_and_long_decimals_are_those_of_spark() {
    let cluster = Cluster::start(2);
    let thirds = format!("0.{}", "3".repeat(33));
    let values = format!(
        "SELECT -0e0 * id AS z, 0e0 * id AS p, CAST(concat('{thirds}', '35555', repeat('0', id)) AS DECIMAL(38, 38)) AS d FROM range(1, 2)"
    );
    for (expression, expected) in [
        ("signum(z), sign(float(z)), sign(p), sign(z - 2)", "-0.0,-0.0,0.0,-1.0".into()),
        ("greatest(z, p), greatest(p, z), least(z, p), least(p, z)", "-0.0,0.0,-0.0,0.0".into()),
        (
            "greatest(NULL, float(z), -1F), least(double('NaN'), z, 1), greatest(z, double('NaN'))",
            "-0.0,-0.0,NaN".into(),
        ),
        (
            "array_max(array(z, NULL, -1, p)), array_min(array(1, z, p)), greatest(array(z), array(p))[0]",
            "-0.0,-0.0,-0.0".into(),
        ),
        ("atan2(z, 1), atan2(p, z)", "0.0,0.0".into()),
        ("-d, abs(d)", format!("-{thirds}40000,{thirds}35555")),
        (&format!("negative({thirds}25000), -({thirds}35000)"), format!("-{thirds}20000,-{thirds}40000")),
        (&format!("-{thirds}35555, abs(-{thirds}35555)"), format!("-{thirds}35555,{thirds}40000")),
        (&format!("unix_micros(timestamp(1.{}))", "9".repeat(36)), "2000000".into()),
    ] {
        assert_eq!(
            csv(&cluster, "spark", &format!("SELECT {expression} FROM ({values})")),
            expected,
            "{expression}"
        );
    }
}

#[track_caller]
fn assert_refused(cluster: &Cluster, sql: &str, words: &str) {
    let refusal = cluster.run(&["run", sql, "--dialect=spark"]);
    assert!(refusal.stderr.contains(words), "{sql}: {}", refusal.stderr);
}

/// The expected values are those of Spark 4.1.
#[test]
fn the_keys_of_using_come_first_in_a_star() {
    let cluster = Cluster::start(2);
    let tables = "WITH a AS (SELECT 7 AS x, 1 AS k, 2 AS l), b AS (SELECT 8 AS y, 2 AS l, 1 AS k), c AS (SELECT 9 AS z, 2 AS l)";
    for (query, expected) in [
        ("a.*, b.* FROM a JOIN b USING (k)", "1,7,2,1,8,2"),
        ("a.*, b.* FROM a FULL JOIN b USING (l, k)", "2,1,7,2,1,8"),
        ("b.* FROM a NATURAL LEFT JOIN b", "1,2,8"),
        ("*, a.* FROM a LEFT SEMI JOIN b USING (l)", "2,7,1,2,7,1"),
        ("* FROM a LEFT ANTI JOIN (SELECT 5 AS k) USING (k)", "1,7,2"),
        ("a.* FROM a JOIN (SELECT 1 AS k) USING (k) JOIN c USING (l)", "2,1,7"),
        ("a.* FROM a RIGHT JOIN (SELECT 1 AS k) USING (k) JOIN c USING (l)", "1,2,7"),
        ("a.* FROM a JOIN b USING (k, l) RIGHT JOIN c USING (l)", "2,1,7"),
        ("*, b.* FROM a JOIN b USING (k, l) JOIN c USING (l)", "2,1,7,8,9,1,2,8"),
    ] {
        assert_eq!(csv(&cluster, "spark", &format!("{tables} SELECT {query}")), expected, "{query}");
    }
    assert_refused(&cluster, &format!("{tables} SELECT * FROM c, a JOIN b USING (k)"), "after a comma");
}

#[test]
fn a_folder_stores_no_null_for_a_value_that_does_not_fit() {
    let cluster = Cluster::start(2);
    let create =
        format!("CREATE TABLE t (n INT, d DECIMAL(3, 1), a ARRAY<INT>) LOCATION '{}'", cluster.path("t"));
    csv(&cluster, "spark", &create);
    let insert = |row| format!("SET spark.sql.ansi.enabled=false; INSERT OVERWRITE t SELECT {row}");
    csv(&cluster, "spark", &insert("int('x'), 1.25, NULL"));
    csv(&cluster, "spark", "CREATE VIEW strict AS SELECT 12345.6 AS d");
    for row in ["1, 12345.6, NULL", "'abc', 1, NULL", "1, 1, array('abc')", "1, d, NULL FROM strict"] {
        assert_refused(&cluster, &insert(row), "error: ");
        assert_eq!(csv(&cluster, "spark", "SELECT n, d FROM t"), ",1.3");
    }
}

#[test]
fn a_table_without_a_location_remembers_its_partition_columns() {
    let cluster = Cluster::start(2);
    assert_refused(
        &cluster,
        "CREATE TABLE t USING delta PARTITIONED BY (p) AS SELECT '' AS p, 1 AS n",
        "cannot be empty",
    );
    for (format, first) in [("parquet", "''"), ("delta", "string(NULL)")] {
        let script = format!(
            "CREATE OR REPLACE TABLE t USING {format} PARTITIONED BY (P) TBLPROPERTIES ('a' = 'b') AS SELECT 1 AS n, {first} AS p; \
             INSERT INTO t VALUES (2, ''), (3, 'x'); INSERT INTO t PARTITION (p) SELECT 4, ''"
        );
        csv(&cluster, "spark", &script);
        assert_eq!(csv(&cluster, "spark", "SELECT n FROM t WHERE p IS NULL ORDER BY n"), "1 2 4");
        let overwrite = "SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE t PARTITION (p) SELECT 5, ''";
        csv(&cluster, "spark", overwrite);
        assert_eq!(csv(&cluster, "spark", "SELECT n, p IS NULL FROM t ORDER BY n"), "3,false 5,true");
        match format {
            "delta" => _ = csv(&cluster, "spark", "ALTER TABLE t ADD COLUMNS (y INT)"),
            _ => assert_refused(
                &cluster,
                "ALTER TABLE t ADD COLUMNS (y INT)",
                "before the table's partition columns",
            ),
        }
    }
}

#[test]
fn a_view_keeps_the_columns_that_its_star_stood_for() {
    let cluster = Cluster::start(2);
    let views = "CREATE VIEW v AS SELECT * FROM t; CREATE VIEW w (a, b) AS SELECT t.* FROM t; CREATE VIEW twice AS SELECT *, x FROM t";
    csv(&cluster, "spark", &format!("CREATE TABLE t AS SELECT 1 AS x, 2 AS x_1; {views}"));
    assert_eq!(csv(&cluster, "spark", "SELECT * FROM twice"), "1,2,1");
    csv(&cluster, "spark", "CREATE OR REPLACE TABLE t AS SELECT 5 AS z, 4 AS x_1, 3 AS x");
    assert_eq!(csv(&cluster, "spark", "SELECT * FROM v, w"), "3,4,3,4");
    let temporary = "CREATE TEMP VIEW a AS SELECT 1 AS x, 2 AS y; CREATE TEMP VIEW b AS SELECT * FROM a; \
                     CREATE OR REPLACE TEMP VIEW a AS SELECT 3 AS y, 4 AS x; SELECT * FROM b";
    assert_eq!(csv(&cluster, "spark", temporary), "4,3");
}

#[test]
fn a_comment_that_is_made_outside_utc_changes_no_type() {
    let cluster = Cluster::start(2);
    let query = "SELECT CAST(at AT TIME ZONE 'Asia/Tokyo' AS STRING), at FROM t";
    csv(&cluster, "tidewater", "CREATE TABLE t (at TIMESTAMP); INSERT INTO t VALUES ('2027-01-01 12:00:00')");
    let before = csv(&cluster, "tidewater", query);
    csv(
        &cluster,
        "tidewater",
        "SET TIME ZONE 'Europe/Oslo'; COMMENT ON TABLE t IS 'x'; ALTER TABLE t ADD COLUMN n INT",
    );
    assert_eq!(csv(&cluster, "tidewater", query), before);
}

#[test]
fn a_request_id_is_bound_to_the_dialect_its_settings_and_its_variables() {
    let cluster = Cluster::start(2);
    let run = |flags: &[&str]| {
        cluster.run(
            &[&["run", "SELECT concat('${a}', NULL) AS v", "--save=t", "--request-id=r"], flags].concat(),
        )
    };
    run(&["--dialect=spark", "--var=a=1"]).succeeded();
    run(&["--dialect=spark", "--var=a=1", "--var=spark.sql.shuffle.partitions=7"]).succeeded();
    let others: [&[&str]; 3] = [
        &[],
        &["--dialect=spark", "--var=a=2"],
        &["--dialect=spark", "--var=a=1", "--var=spark.sql.ansi.enabled=false"],
    ];
    for flags in others {
        let refusal = run(flags);
        assert!(refusal.stderr.contains("request id"), "{flags:?}: {}", refusal.stderr);
    }
}

#[test]
fn a_shell_keeps_what_its_statements_set() {
    let cluster = Cluster::start(2);
    let script = "CREATE DATABASE d; USE d; SET a=x;\nSET b=${a}y;\nCREATE TABLE t AS SELECT '\\';' AS s;\n\
        CREATE TEMPORARY VIEW v AS SELECT concat(s, \"${b}\") AS s FROM t;\nCREATE TABLE default.u AS SELECT * FROM v;\n";
    std::fs::write(cluster.path("input"), script).unwrap();
    let mut shell = cluster.command(&["shell", "--dialect=spark"]);
    assert!(shell.stdin(std::fs::File::open(cluster.path("input")).unwrap()).status().unwrap().success());
    assert_eq!(csv(&cluster, "tidewater", "SELECT * FROM u, d.t"), "';xy,';");
}

#[test]
fn what_could_change_an_answer_is_refused_before_anything_runs() {
    let cluster = Cluster::start(2);
    for (sql, words) in [
        ("SET spark.sql.legacy.sizeOfNull=true", "could change an answer"),
        ("SET spark.sql.caseSensitive=true", "can only be false"),
        ("SELECT '${day}'", "--var day=VALUE"),
        ("SET a=b; SELECT approx_count_distinct(1)", "approx_count_distinct is not supported"),
        ("SELECT strftime(now(), '%Y')", "strftime is not supported"),
        ("SELECT 1 IN (SELECT 2)", "as a value"),
        (
            "CREATE TEMP VIEW v AS SELECT hour(now()); SET TIME ZONE 'Asia/Tokyo'; SELECT * FROM V",
            "another time zone",
        ),
        ("SELECT grouping_id() FROM range(2) GROUP BY GROUPING SETS ((id), (ID))", "spelled alike"),
        ("CREATE TABLE d (v INT, a INT, b INT) USING delta PARTITIONED BY (a, b)", "no LOCATION or catalog"),
        ("ADD JAR x.jar", "ADD JAR is not supported"),
        ("ALTER TABLE t ADD PARTITION FIELD n", "ADD PARTITION FIELD is not supported"),
        ("CREATE DATABASE lake.eu LOCATION '/europe'", "attached catalog"),
        ("SELECT * FROM t WITH ('versionAsOf' = '1')", "versionAsOf"),
        ("DELETE FROM t WITH ('branch' = 'audit')", "branch"),
        ("SELECT 1 FROM t JOIN t u ON (t.n IN (SELECT 2)) IS NULL", "as a value"),
        ("UPDATE t SET n = int(n IN (SELECT 2))", "as a value"),
        ("SELECT DISTINCT ON (n) n FROM t", "DISTINCT ON"),
        ("SELECT n FROM t WHERE n = ANY (SELECT 1)", "ANY"),
        ("SELECT 'a' COLLATE utf8_lcase", "COLLATE"),
        ("SELECT 'a' RLIKE '(?=a)'", "look"),
        ("CREATE VIEW v AS SELECT * FROM t TABLESAMPLE (1 PERCENT)", "TABLESAMPLE"),
    ] {
        let refusal =
            cluster.run(&["run", &format!("CREATE TABLE t AS SELECT 1 AS n; {sql}"), "--dialect=spark"]);
        assert!(refusal.stderr.contains(words), "{sql}: {}", refusal.stderr);
    }
    assert_eq!(csv(&cluster, "spark", "SHOW TABLES"), "");
    for (sql, words) in [
        (
            "SELECT DATE '2024-01-01' + if(id = 0, INTERVAL 1 MONTH, INTERVAL 2 MONTH) FROM range(2)",
            "use date_add",
        ),
        (
            "SELECT DATE '2024-01-01' + if(id = 0, INTERVAL 1 DAY, INTERVAL 2 DAY) FROM range(2)",
            "use date_add",
        ),
        (
            "SELECT DATE '2024-01-01' + i FROM VALUES (INTERVAL 1 DAY), (INTERVAL 2 DAY) AS v(i)",
            "use date_add",
        ),
        (
            "SELECT try_cast(concat('2024-01-01 10:00:0', id, ' PST') AS TIMESTAMP) FROM range(2)",
            "Cannot cast",
        ),
        ("SELECT try_to_timestamp(concat('10:00:0', id, 'Z')) FROM range(2)", "Cannot cast"),
        ("SELECT regexp_replace(concat('😀', id), 'x*', '-') FROM range(2)", "divide an emoji"),
        ("SELECT try_cast(concat('0x1p', id) AS DOUBLE) FROM range(2)", "Cannot cast"),
        (r#"SELECT get_json_object(concat("{'a':", id, '}'), '$.a') FROM range(2)"#, "single quotes"),
        ("SELECT try_cast(array('10:00:00') AS ARRAY<TIMESTAMP>)", "for each element"),
        ("SELECT timestamp(concat('2024-01-01 10:00:0', id, ' PST')) FROM range(2)", "Cannot cast"),
    ] {
        let refusal = cluster.run(&["run", sql, "--dialect=spark", "--var=spark.sql.ansi.enabled=false"]);
        assert!(refusal.stderr.contains(words), "{sql}: {}", refusal.stderr);
    }
}

/// The expected values are those of Spark 4.1.
#[test]
fn intervals_keys_and_percentiles_have_the_meaning_of_spark() {
    let cluster = Cluster::start(2);
    for (sql, expected) in [
        ("SELECT DATE '2024-01-31' + INTERVAL 1 year -1 month", "2024-12-31"),
        (
            "SELECT string(DATE '2024-01-31' + INTERVAL -1 day + 2 hours -1.5 seconds)",
            "2024-01-30 01:59:58.5",
        ),
        ("SELECT string(DATE '2024-01-31' + INTERVAL 0 hours)", "2024-01-31 00:00:00"),
        ("SELECT string(DATE '2024-01-31' + INTERVAL 1 DAY * id) FROM range(1, 2)", "2024-02-01 00:00:00"),
        (
            "SET TIME ZONE 'America/New_York'; \
             SELECT extract(hour FROM TIMESTAMP '2024-03-10 12:00:00' - TIMESTAMP '2024-03-10 00:00:00')",
            "12",
        ),
        ("SELECT int(percentile_approx(n, 0.5)) FROM VALUES ('9'), ('10'), ('100') AS v(n)", "10"),
        ("SELECT id, -id FROM range(3) ORDER BY 2L, id LIMIT 1", "0,0"),
        (r#"SELECT get_json_object('{"a":"it\'s"}', '$.a')"#, "it's"),
        (
            "SELECT (SELECT max(g) FROM (SELECT grouping_id() AS g FROM range(2) GROUP BY CUBE(id, -id))) \
             FROM range(2) GROUP BY ROLLUP(id) LIMIT 1",
            "3",
        ),
    ] {
        assert_eq!(csv(&cluster, "spark", sql), expected, "{sql}");
    }
}

#[test]
fn a_hive_table_keeps_the_partitions_that_an_overwrite_has_no_rows_for() {
    let cluster = Cluster::start(2);
    let folder = cluster.path("hive/t");
    let script = format!(
        "CREATE EXTERNAL TABLE t (n INT) PARTITIONED BY (month INT) STORED AS PARQUET LOCATION '{folder}'; \
         INSERT OVERWRITE TABLE t PARTITION (month) VALUES (1, 1), (2, 2), (3, 3); \
         INSERT OVERWRITE TABLE t PARTITION (month) VALUES (20, 2)"
    );
    csv(&cluster, "spark", &script);
    std::fs::rename(format!("{folder}/month=1"), format!("{folder}/month=01")).unwrap();
    csv(
        &cluster,
        "spark",
        "INSERT OVERWRITE t PARTITION (month = 1) SELECT sum(n) FROM t; MSCK REPAIR TABLE t",
    );
    assert_eq!(csv(&cluster, "tidewater", "SELECT * FROM t ORDER BY month"), "24,1 20,2 3,3");
}

#[test]
fn a_dynamic_overwrite_keeps_the_partitions_of_a_column_that_it_does_not_name() {
    let cluster = Cluster::start(2);
    let in_lake = format!("delta LOCATION '{}'", cluster.path("d"));
    for (table, format) in [("own", "parquet"), ("delta", &in_lake)] {
        let create = format!(
            "CREATE TABLE {table} (v INT, a STRING, b INT) USING {format} PARTITIONED BY (a, b); \
             INSERT INTO {table} VALUES (1, 'x', 1), (2, 'x', 2), (3, 'y', 1)"
        );
        csv(&cluster, "spark", &create);
        let overwrite =
            format!("SET spark.sql.sources.partitionOverwriteMode=dynamic; INSERT OVERWRITE {table}");
        for rest in ["PARTITION (a = 'x') VALUES (9, 1)", "PARTITION (a = 'y', b = 1) SELECT 9 WHERE false"] {
            let refusal = cluster.run(&["run", &format!("{overwrite} {rest}"), "--dialect=spark"]);
            assert!(refusal.stderr.contains("a column without a value"), "{rest}: {}", refusal.stderr);
        }
        csv(&cluster, "spark", &format!("{overwrite} PARTITION (a = 'x', b) VALUES (9, 1)"));
        assert_eq!(csv(&cluster, "spark", &format!("SELECT v FROM {table} ORDER BY v")), "2 3 9");
    }
}

#[test]
fn an_overwrite_that_fails_or_is_refused_leaves_the_folder_as_it_was() {
    let cluster = Cluster::start(2);
    let folder = cluster.path("out");
    csv(
        &cluster,
        "spark",
        &format!("CREATE TABLE t (n INT) LOCATION '{folder}/t'; INSERT INTO t VALUES (1)"),
    );
    for (sql, words) in [
        ("INSERT OVERWRITE t SELECT n / 0 FROM t".into(), "zero"),
        ("INSERT OVERWRITE t SELECT 2, 3".into(), "needs 1 columns"),
        ("INSERT INTO t VALUES (2)".into(), "not empty"),
        (format!("INSERT OVERWRITE DIRECTORY '{folder}/t' USING text SELECT 2"), "one column of strings"),
        (
            format!("INSERT OVERWRITE DIRECTORY '{folder}' USING csv SELECT 2"),
            "t is a folder, and no partition",
        ),
    ] {
        let refusal = cluster.run(&["run", &sql, "--dialect=spark"]);
        assert!(refusal.stderr.contains(words), "{sql}: {}", refusal.stderr);
        assert_eq!(csv(&cluster, "spark", "SELECT n FROM t"), "1");
        assert_eq!(crate::common::names_in(&folder), ["t"]);
    }
}

#[test]
fn a_check_lists_what_each_script_needs() {
    let folder = tempfile::tempdir().unwrap();
    let good = "CREATE TEMPORARY VIEW v AS SELECT * FROM ${source} WHERE day = '${day}';\nINSERT INTO totals SELECT * FROM v";
    std::fs::write(folder.path().join("good.sql"), good).unwrap();
    std::fs::write(
        folder.path().join("bad.hql"),
        "-- A comment\nADD JAR x;\n\nSELECT geocode(reflect(ip)) FROM t",
    )
    .unwrap();
    let outcome = crate::common::tidewater(&["check", folder.path().to_str().unwrap()]);
    assert!(outcome.stderr.contains("1 script would be refused"), "{}", outcome.stderr);
    for words in [
        "line 2: the statement ADD JAR is not supported",
        "line 4: the function geocode is not supported",
        "line 4: the function reflect is not supported",
        "good.sql: accepted\n  needs the variables day, source\n  needs the tables $source, totals\n",
    ] {
        assert!(outcome.stdout.contains(words), "{}", outcome.stdout);
    }
}
