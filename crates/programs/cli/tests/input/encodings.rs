//! The compact forms that the planner chooses from a sample give exact answers for rows that the sample missed.

use crate::common::{Cluster, duckdb};

/// Far more than are sampled. They are one row group, of which the sample is the start.
const ROWS: usize = 400_000;

/// Compares each query with DuckDB, over a table of these columns. They may use the row's number `i`, a random
/// `h` that many rows share, and `is_odd`, which holds for some rows that the sample does not reach.
fn check(columns: &str, queries: &[&str]) {
    let cluster = Cluster::start(2);
    let input = cluster.path("t.parquet");
    let rows = format!(
        "SELECT i, (hash(i % 90000) >> 1)::BIGINT AS h, i > 300000 AND i % 7 = 0 AS is_odd FROM range({ROWS}) AS t(i)"
    );
    duckdb(&format!(
        "COPY (SELECT {columns} FROM ({rows})) TO '{input}' (ROW_GROUP_SIZE {ROWS}, COMPRESSION zstd)"
    ));
    for (number, query) in queries.iter().enumerate() {
        let output = cluster.path(&number.to_string());
        let table = format!("t={input}");
        cluster
            .run(&["run", query, "--table", &table, "--compress", "true", "--output", &output])
            .succeeded();
        let actual = format!("FROM '{output}/*.parquet'");
        let differences =
            format!("(({query}) EXCEPT ALL {actual}) UNION ALL ({actual} EXCEPT ALL ({query}))");
        let found = duckdb(&format!("CREATE VIEW t AS FROM '{input}'; {differences} LIMIT 5"));
        assert_eq!(found, [""; 0], "{query}");
    }
}

/// The values are multiples of 2^-20, so that DuckDB's sums are exact too.
#[test]
fn a_double_is_one_distinct_value_whatever_else_its_batch_holds() {
    check(
        "i % 5 AS k, (CASE WHEN is_odd THEN h % 9973 / 1048576 WHEN h % 9 > 0 THEN h % 999 / 16 END)::DOUBLE AS x",
        &["SELECT k, sum(x) AS a, sum(DISTINCT x) AS b, count(DISTINCT x) AS c FROM t GROUP BY k"],
    );
}

#[test]
fn strings_that_miss_their_pattern_stay_distinct_from_those_that_match() {
    let with_oddities = |usual: &str| {
        format!(
            "CASE WHEN h % 50 = 0 THEN NULL WHEN h % 50 = 1 THEN 'unknown' WHEN NOT is_odd THEN {usual}
             ELSE [upper({usual}), {usual} || '0', {usual}[2:], '', {usual}[:-2] || 'g', {usual}[:-2] || ':'][1 + i % 6] END"
        )
    };
    let id = with_oddities("(md5(h::VARCHAR)::UUID::VARCHAR)");
    let code = with_oddities("printf('c-%09d', h % 50000)");
    let columns = format!("{id} AS id, {code} AS code");
    check(
        &columns,
        &[
            "SELECT id, code, count(*) AS n FROM t GROUP BY id, code",
            "SELECT code, count(DISTINCT id) AS n FROM t GROUP BY ROLLUP (code)",
            "SELECT id, count(DISTINCT code) AS n FROM t GROUP BY id ORDER BY id NULLS FIRST LIMIT 50000",
        ],
    );
}

#[test]
fn min_and_max_compare_strings_in_the_dictionary_with_those_outside_it() {
    check(
        "h % 40000 AS k, md5(i::VARCHAR) AS rare,
         CASE WHEN h % 3 = 0 THEN NULL WHEN is_odd THEN ['', 'a', 'd', 'é'][1 + i % 4] ELSE ['e', 'b', 'c'][1 + i % 11 % 3] END AS s",
        &[
            "SELECT k, min(s) AS a, max(s) AS b, min(rare) AS c, max(rare) AS d FROM t GROUP BY k",
            "SELECT k % 9000 AS j, min(s) AS a, max(s) AS b, count(DISTINCT s) AS c FROM t GROUP BY j",
            "SELECT min(s) AS a, max(s) AS b FROM t WHERE k < 0",
        ],
    );
}

#[test]
fn conditions_on_dictionaries_and_simple_cases_respect_nulls() {
    check(
        "i % 11 AS k, CASE WHEN h % 7 > 0 THEN 's' || h % 5 END AS few, CASE WHEN h % 9 > 0 THEN 's' || h % 300 END AS several,
         's' || h % 20000 AS many, md5(i::VARCHAR) AS plain, CASE WHEN i % 3 > 0 THEN (i % 99)::INT END AS n,
         (i % 50 / 4)::DOUBLE AS x, (i % 70)::DECIMAL(20, 2) AS d",
        &[
            "SELECT k, sum(CASE WHEN few = 's1' THEN x ELSE 0 END) AS a, count(CASE WHEN few <> 's1' THEN 1 ELSE n END) AS b,
                    sum(CASE WHEN several >= 's2' THEN n ELSE NULL END) AS c, sum(CASE WHEN many < 's5' THEN d ELSE 1 END) AS e,
                    count(*) FILTER (WHERE several NOT IN ('s1', 's299')) AS f, min(CASE WHEN plain > '8' THEN 7 ELSE k END) AS g
             FROM t GROUP BY k",
            "SELECT few = 's1' AS a, NOT several IN ('s1', 's70') AS b, few IN ('s2', NULL) AS c, count(*) AS n
             FROM t WHERE many > 's3' OR few = 's1' GROUP BY a, b, c",
        ],
    );
}
