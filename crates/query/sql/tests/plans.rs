//! The shapes of optimized plans. Their answers are checked by the `.slt` files and the differential tests.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Field, Schema};
use tidewater_expr::relation::{NodeId, Relation, RelationalPlan};
use tidewater_expr::{PruningPredicate, schema_of};
use tidewater_sql::{PLANNING_STACK_BYTES, PlanningCatalog, StatementPlan, TableInfo};
use tidewater_types::ByteCount;

/// Each of the tables has the columns `k` and `v`, and a hundred times the rows of the next.
const TABLES: [&str; 3] = ["a", "b", "c"];

fn inspect<T: Send>(sql: &str, read: impl FnOnce(StatementPlan) -> T + Send) -> T {
    let table = |(name, rows): (&str, u64)| TableInfo {
        name: name.into(),
        schema: Schema::new(["k", "v"].map(|name| Field::new(name, DataType::Int64, true)).to_vec()).into(),
        size: ByteCount(0),
        rows: Some(rows),
        char_columns: Vec::new(),
        refused_columns: Vec::new(),
        guarding_columns: Vec::new(),
        spellings: Default::default(),
    };
    let tables = TABLES.into_iter().zip([10_000_000, 100_000, 1000]).map(table).collect();
    let plan =
        || read(StatementPlan::new(sql, PlanningCatalog { tables, ..PlanningCatalog::default() }).unwrap());
    let planner = std::thread::Builder::new().stack_size(PLANNING_STACK_BYTES);
    std::thread::scope(|scope| planner.spawn_scoped(scope, plan).unwrap().join().unwrap())
}

/// Leaves out projections. A `?` follows whatever is filtered, and a join has a `=` for each key.
fn shape(plan: &RelationalPlan, node: NodeId) -> String {
    let relation = &plan.nodes[node].relation;
    let inputs = Vec::from_iter(relation.inputs().into_iter().map(|input| shape(plan, input))).join(", ");
    let mark = |is_filtered: bool| if is_filtered { "?" } else { "" };
    let text = match relation {
        Relation::Scan { name, .. } => name.clone(),
        Relation::Values { .. } => "values".into(),
        Relation::Project { filter, .. } => inputs + mark(filter.is_some()),
        Relation::Join { spec, .. } => {
            format!(
                "{:?}{}{}({inputs})",
                spec.kind,
                "=".repeat(spec.keys.len()),
                mark(spec.condition.is_some())
            )
        }
        Relation::Aggregate { query, .. } => {
            format!("Aggregate({inputs}{}){}", mark(query.filter.is_some()), mark(query.having.is_some()))
        }
        Relation::Window { spec, .. } => {
            format!("{}({inputs})", spec.top.map_or("Window".into(), |it| format!("Top{}", it.limit)))
        }
        Relation::Sort { .. } => format!("Sort({inputs})"),
        Relation::Generate { .. } => format!("Generate({inputs})"),
        Relation::UnionAll { .. } => format!("Union({inputs})"),
    };
    if plan.reader_counts()[node] > 1 { format!("shared {text}") } else { text }
}

#[track_caller]
fn check(sql: &str, expected: &str) {
    assert_eq!(inspect(sql, |planned| shape(planned.plan(), planned.plan().root())), expected, "{sql}");
}

#[test]
fn an_aggregation_takes_the_clauses_around_it() {
    check(
        "SELECT n + 1 AS m FROM (SELECT k, sum(w) AS n FROM (SELECT k, v * 2 AS w FROM a) WHERE w > 0 GROUP BY k) \
         WHERE n > 5 ORDER BY m LIMIT 3",
        "Aggregate(a?)?",
    );
    check("SELECT * FROM (SELECT k, count(*) FROM a GROUP BY k) WHERE k = 1", "Aggregate(a?)");
    check("SELECT * FROM (SELECT k, count(*) FROM a GROUP BY ROLLUP (k)) WHERE k = 1", "Aggregate(a)?");
}

#[test]
fn a_chain_of_unions_removes_duplicates_once() {
    check("SELECT k FROM a UNION SELECT k FROM b UNION SELECT k FROM c", "Aggregate(Union(a, b, c))");
    check(
        "SELECT k FROM a UNION SELECT k FROM b UNION ALL SELECT k FROM c",
        "Union(Aggregate(Union(a, b)), c)",
    );
    check(&Vec::from_iter((0..300).map(|n| format!("SELECT {n}"))).join(" UNION "), "Aggregate(values)");
}

#[test]
fn joins_get_their_keys_and_their_order() {
    check("SELECT a.k FROM c, b, a WHERE a.k = b.k AND a.v = c.k AND c.v = 1", "Inner=(Inner=(a, c?), b)");
    check(
        "SELECT 1 FROM b, a WHERE a.k = b.k AND a.v = 1 AND b.v = 2 OR a.k = b.k AND a.v = 3",
        "Inner=?(a?, b)",
    );
    check("SELECT 1 FROM a JOIN b USING (k) WHERE k > 5", "Inner=(a?, b?)");
    check("SELECT 1 FROM a LEFT JOIN b USING (k) WHERE k > 5", "Left=(a?, b?)");
    check("SELECT 1 FROM a FULL JOIN b USING (k) WHERE b.v > 5", "Left=(b?, a)");
    check("SELECT 1 FROM a LEFT JOIN b USING (k) WHERE b.v > 5", "Inner=(a, b?)");
    check("SELECT 1 FROM a LEFT JOIN b USING (k) WHERE b.v IS NULL", "Left=(a, b)?");
}

#[test]
fn subqueries_become_joins_with_keys() {
    check("SELECT k FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND v = 1)", "Anti=(a, b?)");
    check("SELECT a.k FROM a, b WHERE b.v IN (SELECT k FROM c) AND a.k = b.k", "Inner=(a, Semi=(b, c))");
    check("SELECT k FROM a WHERE v NOT IN (SELECT v FROM b WHERE b.k = a.k)", "NullAwareMark==(a, b)?");
    check("SELECT (SELECT count(*) + a.v FROM b WHERE b.k = a.k) FROM a", "Left=(a, Aggregate(b))");
    check("SELECT (SELECT v FROM b WHERE b.k = a.k ORDER BY v LIMIT 1) FROM a", "Left=(a, Top1(b))");
    check("SELECT v > ALL (SELECT v FROM b WHERE b.k = a.k) FROM a", "Left=(a, Aggregate(b))");
    check(
        "SELECT (SELECT max(v) FROM b WHERE b.k < c.k) FROM c",
        "Left=(c, Aggregate(Inner?(b, Aggregate(c))))",
    );
}

#[test]
fn a_constant_subquery_reaches_the_scan() {
    check(
        "SELECT 1 FROM a JOIN b USING (k) WHERE a.v = (SELECT max(v) FROM c)",
        "Inner=(Single(a, Aggregate(c))?, b)",
    );
}

#[test]
fn a_subquery_that_planning_needs_is_a_prerequisite() {
    inspect("SELECT k FROM a LIMIT (SELECT max(v) FROM c)", |mut planned| {
        let prerequisite = planned.prerequisite().unwrap();
        assert_eq!(shape(prerequisite, prerequisite.root()), "Single(values, Aggregate(c))");
        planned.supply(&Int64Array::from(vec![7])).unwrap();
        assert!(planned.prerequisite().is_none());
        assert!(planned.plan().to_string().contains("limit 7"));
    });
}

#[test]
fn a_bound_on_a_rank_goes_into_its_window() {
    check("SELECT * FROM a QUALIFY row_number() OVER (PARTITION BY k ORDER BY v) = 1", "Top1(a)");
    check(
        "SELECT * FROM (SELECT k, rank() OVER (PARTITION BY k ORDER BY v) AS r FROM a) WHERE r < 4 AND k > 0",
        "Top3(a?)",
    );
    check(
        "SELECT * FROM (SELECT v, rank() OVER (PARTITION BY k ORDER BY v) AS r FROM a) WHERE v > 0",
        "Window(a)?",
    );
}

#[test]
fn windows_with_the_same_partitions_are_one() {
    check(
        "SELECT sum(v + 1) OVER (PARTITION BY k), rank() OVER (PARTITION BY k ORDER BY -v) FROM a",
        "Window(a)",
    );
    check(
        "SELECT rank() OVER (PARTITION BY k), rank() OVER (PARTITION BY k ORDER BY v) FROM a",
        "Window(Window(a))",
    );
}

#[test]
fn ties_end_with_the_last_column_that_is_read() {
    let scanned = |column: &str| {
        let sql = format!("SELECT {column} FROM a QUALIFY row_number() OVER (ORDER BY 1 + 1) = 1");
        inspect(&sql, |planned| planned.plan().table_reads()[0].columns.fields().len())
    };
    assert_eq!([scanned("k"), scanned("v")], [1, 2]);
}

#[test]
fn not_in_a_large_table_needs_no_broadcast() {
    check("SELECT v NOT IN (SELECT v FROM b) FROM a", "NullAwareMark=(a, b)");
    check("SELECT v NOT IN (SELECT v FROM a) FROM b", "Single(Single(Mark=(b, a), Sort(a)), Sort(a?))");
}

#[test]
fn a_costly_cte_is_computed_once() {
    check(
        "WITH t AS (SELECT k, sum(v) AS s FROM a GROUP BY k) SELECT * FROM t WHERE k = 1 UNION ALL SELECT * FROM t WHERE k = 2",
        "Union(shared Aggregate(a?)?, shared Aggregate(a?)?)",
    );
    check(
        "WITH t AS (SELECT k FROM a) SELECT * FROM t WHERE k = 1 UNION ALL SELECT * FROM t",
        "Union(a?, a)",
    );
}

#[test]
fn a_waiting_condition_prunes_both_sides() {
    let sql = "SELECT count(*) FROM a, b WHERE a.k = b.k AND CAST(a.v AS INT) > 5 AND CAST(b.v AS INT) > 5";
    check(sql, "Aggregate(Inner=?(a?, b?))");
    let plan = inspect(sql, |planned| planned.plan().clone());
    for node in &plan.nodes {
        if let Relation::Project { input, filter: Some(filter), .. } = &node.relation {
            let pruning = PruningPredicate::for_filter(schema_of(plan.columns(*input)), &filter.scalar);
            let bounds = |greatest| [None, Some(Arc::new(Int64Array::from(vec![0, greatest])) as ArrayRef)];
            assert!(!pruning.may_match(&bounds(5)));
            assert!(pruning.may_match(&bounds(6)));
        }
    }
}

#[test]
fn an_equality_that_can_fail_is_a_key() {
    check("SELECT 1 FROM a JOIN b ON a.k = b.k AND a.v + 1 = b.v", "Inner==(a, b)");
    check("SELECT 1 FROM a JOIN b ON a.k = b.k JOIN c ON 100 % a.v = c.k", "Inner=(Inner=(a, b), c)");
    let check_of_key = "shared Sort(Inner=(b, a?))";
    check(
        "SELECT 1 FROM a JOIN b ON a.k = b.k AND 100 % a.v = b.v",
        &format!("Inner==(Single(a, {check_of_key})?, Single(b, {check_of_key})?)"),
    );
}

#[test]
fn a_subquery_may_follow_many_branches_of_a_case() {
    let branches = String::from_iter((0..500).map(|k| format!("WHEN k = {k} THEN {k} ")));
    let sql = format!("SELECT sum(CASE {branches} WHEN k * 2 IN (SELECT v FROM b) THEN 1 END) FROM a");
    check(&sql, "Aggregate(NullAwareMark=(a, b))");
}

#[test]
fn dependent_keys_and_shifted_sums_are_computed_for_each_group() {
    let sizes = |sql: &str| {
        inspect(&format!("WITH t AS (SELECT TRY_CAST(v AS INT) AS x, k FROM a) {sql}"), |statement| {
            let plan = statement.plan();
            let Relation::Aggregate { query, .. } = &plan.nodes[plan.root()].relation else {
                panic!("{sql}")
            };
            (query.keys.len(), query.arguments.len())
        })
    };
    assert_eq!(
        sizes("SELECT k, k > 0, 'a', sum(x + 1), sum(2 + x), sum(x - 3) FROM t GROUP BY 1, 2, 3"),
        (1, 1)
    );
    // These can overflow.
    assert_eq!(sizes("SELECT k, k + 1, sum(k + 2), sum(k + 3) FROM t GROUP BY 1, 2"), (2, 2));
}

#[test]
fn a_boolean_key_matches_half_of_all_pairs() {
    check(
        "SELECT 1 FROM a, b, c WHERE a.k = b.k AND (b.v IS NULL) = (c.v IS NULL)",
        "Inner=(Inner=(a, b), c)",
    );
}

#[test]
fn a_join_that_drops_rows_comes_before_those_that_only_add_columns() {
    check(
        "SELECT b.v FROM a LEFT JOIN b USING (k) JOIN c ON a.v = c.k WHERE c.v = 1",
        "Left=(Inner=(a, c?), b)",
    );
    check(
        "SELECT b.v FROM a LEFT JOIN b USING (k) JOIN c ON b.v = c.k WHERE c.v = 1",
        "Inner=(a, Inner=(b, c?))",
    );
    check(
        "SELECT b.v FROM a LEFT JOIN b USING (k) JOIN c ON coalesce(b.v, 0) = c.k WHERE c.v = 1",
        "Inner=(Left=(a, b)?, c?)",
    );
    check(
        "SELECT c.v FROM a, b, c WHERE a.k = b.k AND b.v = c.k AND a.v = 1 AND b.k > b.v",
        "Inner=(Inner=(a?, b?), c)",
    );
}

#[test]
fn an_aggregation_computes_only_the_groups_that_a_selective_join_needs() {
    let sql = |filter| format!("SELECT (SELECT avg(v) FROM a WHERE a.k = c.k) FROM c {filter}");
    check(&sql("WHERE v = 1"), "Left=(c?, Aggregate(Semi=(a, c?)))");
    check(&sql(""), "Left=(c, Aggregate(a))");
}

#[test]
fn an_outer_join_that_is_really_inner_is_ordered_with_the_others() {
    check(
        "SELECT a.v FROM a LEFT JOIN b USING (k), c WHERE b.v = c.k AND c.v = 1",
        "Inner=(a, Inner=(b, c?))",
    );
}

#[test]
fn a_cte_that_keeps_few_rows_of_a_join_is_computed_once() {
    let sql = |filter| {
        format!(
            "WITH t AS (SELECT a.v FROM a, c WHERE a.k = c.k {filter}) SELECT v FROM t UNION ALL SELECT v FROM t"
        )
    };
    check(&sql("AND c.v = 1"), "Union(Inner=(a, c?), Inner=(a, c?))");
    check(
        &sql("AND c.v = 1 AND a.v = 2 AND c.k % 7 = 3"),
        "Union(shared Inner=?(a?, c?), shared Inner=?(a?, c?))",
    );
}

#[test]
fn an_anti_join_with_a_large_table_gets_only_the_keys_that_it_needs() {
    check("SELECT v FROM c ANTI JOIN a USING (k)", "Anti=(c, Aggregate(Semi=(a, c)))");
    check("SELECT c.v FROM c ANTI JOIN a ON a.k = c.k AND a.v > c.v", "Anti=?(c, a)");
}

#[test]
fn aggregations_that_differ_only_in_their_filters_share_a_scan() {
    let sql = |value| {
        format!(
            "SELECT * FROM (SELECT count(*) FROM a WHERE k = 1), (SELECT sum({value}) FROM a WHERE k = 2)"
        )
    };
    check(&sql("v"), "Inner(shared Aggregate(a?), shared Aggregate(a?))");
    check(&sql("7 % v"), "Inner(Aggregate(a?), Aggregate(a?))");
}
