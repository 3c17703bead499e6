//! Runs whole jobs in one process, without a cluster, and compares their results with plain loops over the same rows.
//!
//! Every query runs in several ways: directly, through merge levels, in so little memory that it spills, and with each
//! reduce task split into fragments. All must give the same rows.

#[path = "jobs/scans.rs"]
mod scans;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use tidewater_datasource::{FileOpener, InputTable, PathOpener, decode_schema, resolve_table, scan_file};
use tidewater_exec::LocalJob;
use tidewater_memory::WorkerBudget;
use tidewater_planner::{PlanOverrides, PlanRequest};
use tidewater_sql::{PlanningCatalog, StatementPlan, TableInfo};
use tidewater_types::{
    ByteCount, ColumnUses, InputFormat, JobPlan, Member, OutputDestination, Partitioning, TaskError,
    TaskStats, WorkerId,
};

const MEMORY_CAP: ByteCount = ByteCount::mib(64);
const WORKERS: u64 = 4;

/// Every table has the columns `k` and `v`. A result may have any number.
type Row = Vec<Option<i64>>;

/// 120,000 rows, with a hot key, NULL keys, and 40,000 values that each occur three times.
fn facts() -> Vec<Row> {
    let key = |row: i64| (row % 17 != 0).then_some(if row % 3 == 0 { 7 } else { row * row % 5000 });
    (0..120_000).map(|row| vec![key(row), Some(row % 40_000)]).collect()
}

/// Some keys are missing, some repeat, and one is NULL. The hot key has several rows.
fn dimension() -> Vec<Row> {
    let keys = (0..3000).chain((0..3000).step_by(7)).chain([7; 3]).map(Some).chain([None]);
    (0..).zip(keys).map(|(row, key)| vec![key, (row % 11 != 0).then_some(row % 10)]).collect()
}

fn plan(sql: &str, folder: &Path, overrides: PlanOverrides) -> JobPlan {
    for (name, rows) in [("facts", facts()), ("dimension", dimension())] {
        let cell = |value: Option<i64>| value.map_or(String::new(), |value| value.to_string());
        let lines = rows.iter().map(|row| format!("{},{}\n", cell(row[0]), cell(row[1])));
        fs::write(folder.join(format!("{name}.csv")), "k,v\n".to_owned() + &lines.collect::<String>())
            .unwrap();
    }
    let open = |name: &str| {
        let path = folder.join(format!("{name}.csv#empty_rows=keep"));
        let mut table = resolve_table(path.to_str().unwrap()).unwrap();
        table.settle_doubts(&ColumnUses::of_copy(&["k".into(), "v".into()]));
        table
    };
    plan_over(sql, open, Arc::new(PathOpener), overrides)
}

fn plan_over(
    sql: &str,
    open: impl Fn(&str) -> InputTable,
    opener: Arc<dyn FileOpener>,
    overrides: PlanOverrides,
) -> JobPlan {
    let names = tidewater_sql::summarize(sql, &Default::default()).unwrap().tables;
    let info = |name: &String| TableInfo {
        rows: None,
        char_columns: Vec::new(),
        refused_columns: Vec::new(),
        guarding_columns: Vec::new(),
        spellings: Default::default(),
        name: name.clone(),
        schema: open(name).schema,
        size: open(name).files.get(0).size,
    };
    let catalog = PlanningCatalog { tables: names.iter().map(info).collect(), ..PlanningCatalog::default() };
    let statement = StatementPlan::new(sql, catalog).unwrap();
    let query = statement.plan();
    let tables = Vec::from_iter(query.table_reads().iter().map(|read| open(&names[read.table])));
    let member = |id| Member {
        id: WorkerId(id),
        address: format!("host-{id}:1"),
        failure_domain: id.to_string(),
        memory: MEMORY_CAP,
        cores: 1,
    };
    let request = PlanRequest {
        sql,
        query,
        tables: &tables,
        open: opener,
        workers: &Vec::from_iter((1..=WORKERS).map(member)),
        io_limits: Default::default(),
        free_disk: None,
        spill_store: Default::default(),
        is_encrypted: false,
        destination: OutputDestination::new(None, 1),
        overrides,
        partition_columns: &[],
        may_sample_ahead: false,
    };
    tidewater_planner::plan(request).unwrap().plan
}

fn start(plan: JobPlan, folder: &Path) -> Result<LocalJob, TaskError> {
    LocalJob::new(plan, WorkerBudget::new(MEMORY_CAP, 1), Arc::new(PathOpener), folder)
}

fn run(job: &mut LocalJob, schema: &[u8]) -> Vec<Row> {
    let result = InputTable::new(InputFormat::Parquet, job.run().unwrap(), decode_schema(schema).unwrap());
    let mut rows = Vec::new();
    for file in result.files.iter() {
        for batch in scan_file(&result, file, 16 << 20, job.file_opener()) {
            let batch = batch.unwrap();
            let columns =
                Vec::from_iter(batch.columns().iter().map(|it| cast(it, &DataType::Int64).unwrap()));
            let columns =
                Vec::from_iter(columns.iter().map(|it| Vec::from_iter(it.as_primitive::<Int64Type>())));
            rows.extend((0..batch.num_rows()).map(|row| columns.iter().map(|column| column[row]).collect()));
        }
    }
    rows
}

/// Compares rows in order if the query has ORDER BY. Returns whether some way of running it spilled.
#[track_caller]
fn check(sql: &str, mut expected: Vec<Row>) -> bool {
    let tight = tight();
    let usual = PlanOverrides { task_memory: None, ..tight };
    let ways = [
        (usual, None),
        (PlanOverrides { levels: Some(2), ..tight }, None),
        (PlanOverrides { merge_on_reducers: Some(true), ..tight }, None),
        (tight, Some(Partitioning { buckets: 3, spreads_values: false })),
        (usual, Some(Partitioning { buckets: 3, spreads_values: true })),
    ];
    // Compression makes the shuffle of a DISTINCT count compact, however small its input is.
    let compressed =
        ways.map(|(overrides, split)| (PlanOverrides { compress: Some(true), ..overrides }, split));
    let compressed = compressed.into_iter().filter(|_| sql.contains("count(DISTINCT"));
    let mut has_spilled = false;
    for (overrides, partitioning) in ways.into_iter().chain(compressed) {
        let folder = tempfile::tempdir().unwrap();
        let plan = plan(sql, folder.path(), overrides);
        let mut job = start(plan.clone(), folder.path()).unwrap().with_split_tasks(partitioning);
        let mut found = run(&mut job, &plan.result_schema);
        if !sql.rsplit(')').next().unwrap().contains("ORDER BY") {
            found.sort();
            expected.sort();
        }
        assert!(
            found == expected,
            "{sql}\n{overrides:?} {partitioning:?}\n{:?}",
            &found[..found.len().min(5)]
        );
        let total = |count: fn(&TaskStats) -> u64| job.stats().iter().map(count).sum::<u64>();
        assert_eq!(total(|stats| stats.routed_rows), total(|stats| stats.grouped_rows));
        has_spilled |= total(|stats| stats.spilled_bytes.0) > 0;
    }
    has_spilled
}

/// The first column of each group, its number of rows, and its number of distinct values in the second column.
fn count_groups(rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
    let mut groups = BTreeMap::<_, (i64, BTreeSet<i64>)>::new();
    for row in rows {
        let (count, values) = groups.entry(row[0]).or_default();
        *count += 1;
        values.extend(row[1]);
    }
    groups
        .into_iter()
        .map(|(key, (count, values))| vec![key, Some(count), Some(values.len() as i64)])
        .collect()
}

/// Each fact with the `v` of the dimension rows that have its key.
fn facts_with_matches() -> impl Iterator<Item = (Row, Vec<Option<i64>>)> {
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    dimension()
        .into_iter()
        .filter(|row| row[0].is_some())
        .for_each(|row| by_key.entry(row[0]).or_default().push(row[1]));
    facts().into_iter().map(move |fact| {
        let matches = by_key.get(&fact[0]).cloned().unwrap_or_default();
        (fact, matches)
    })
}

#[test]
fn distinct_values_are_counted_once_for_each_group() {
    check("SELECT k, count(*), count(DISTINCT v) FROM facts GROUP BY k", count_groups(facts()));
}

/// This has a hot value, and strings.
#[test]
fn values_with_many_groups_are_counted_once_in_each_grouping_set() {
    let mut expected = Vec::new();
    for set in 0..2 {
        let mut groups = BTreeMap::<_, (i64, BTreeSet<_>, BTreeSet<_>)>::new();
        for row in facts() {
            let (sum, keys, values) = groups.entry([row[0], row[1].map(|v| v % 30_011)][set]).or_default();
            *sum += row[1].unwrap();
            keys.extend(row[0]);
            values.extend(row[1].map(|v| v / 3));
        }
        expected.extend(groups.into_iter().map(|(key, (sum, keys, values))| {
            vec![
                key.filter(|_| set == 0),
                key.filter(|_| set == 1),
                Some(sum),
                Some(keys.len() as i64),
                Some(values.len() as i64),
            ]
        }));
    }
    let sql = "SELECT k, w, sum(v), count(DISTINCT k), count(DISTINCT 'parcel number ' || (v - v % 3)) \
               FROM (SELECT k, v, v % 30011 AS w FROM facts) GROUP BY GROUPING SETS ((k), (w))";
    check(sql, expected);
}

/// Runs of five rows have equal keys, and so do runs of equal values.
#[test]
fn a_cube_of_rows_in_bursts_counts_each_row_once_in_every_set() {
    let mut groups = BTreeMap::<(usize, Row), (i64, i64, i64, BTreeSet<i64>)>::new();
    for v in facts().into_iter().map(|row| row[1].unwrap()) {
        let keys = [v / 5 % 3000, v / 10 % 3, v / 5000, v / 20 % 2];
        for set in 0..16 {
            let key = (0..4).map(|at| (set >> at & 1 == 1).then_some(keys[at])).collect();
            let (rows, sum, max, values) = groups.entry((set, key)).or_default();
            (*rows, *sum, *max) = (*rows + 1, *sum + v, v.max(*max));
            values.insert(v / 5 % 7);
        }
    }
    let rows = groups.into_iter().map(|((_, key), (rows, sum, max, values))| {
        [key, [rows, sum, max, values.len() as i64].map(Some).to_vec()].concat()
    });
    let rows = Vec::from_iter(rows);
    let from = "FROM (SELECT v, v // 5 % 3000 AS a, v // 10 % 3 AS b, v // 5000 AS c, v // 20 % 2 AS d FROM facts) \
                GROUP BY CUBE (a, b, c, d)";
    let select = "SELECT a, b, c, d, count(*), sum(v), max(v)";
    check(&format!("{select} {from}"), rows.iter().map(|row| row[..7].to_vec()).collect());
    check(&format!("{select}, count(DISTINCT v // 5 % 7) {from}"), rows);
}

#[test]
fn groups_that_outgrow_memory_are_spilled_and_sorted() {
    let rows = BTreeSet::from_iter(facts().into_iter().map(|row| vec![row[1], row[0]]));
    assert!(check(
        "SELECT DISTINCT v, k FROM facts ORDER BY v, k NULLS FIRST",
        Vec::from_iter(rows.iter().cloned())
    ));
    let last = rows.into_iter().rev().skip(5).take(10).collect();
    check("SELECT DISTINCT v, k FROM facts ORDER BY v DESC, k DESC NULLS LAST LIMIT 10 OFFSET 5", last);
}

#[test]
fn sums_of_doubles_keep_their_last_bits() {
    /// Every `v / 100` is a whole multiple of 2^-60. The result counts in units of 2^-50.
    const SUM: &str = "CAST(sum(v / 100e0) * 1125899906842624e0 AS BIGINT)";
    let sums_by = |key: fn(&Row) -> Row| {
        let mut groups = BTreeMap::<Row, i128>::new();
        for row in facts() {
            *groups.entry(key(&row)).or_default() += (row[1].unwrap() as f64 / 100.0 * 2f64.powi(60)) as i128;
        }
        groups
            .into_iter()
            .map(|(key, sum)| [key, vec![Some((sum as f64 / 1024.0) as i64)]].concat())
            .collect()
    };
    assert!(check(&format!("SELECT k, v, {SUM} FROM facts GROUP BY k, v"), sums_by(Row::clone)));
    let beside_distinct = format!("SELECT v, {SUM} FROM facts GROUP BY v HAVING count(DISTINCT k) < 9");
    check(&beside_distinct, sums_by(|row| vec![row[1]]));
}

#[test]
fn a_top_k_by_an_aggregate_keeps_the_groups_that_tie_with_its_threshold() {
    let mut counts = BTreeMap::<Row, i64>::new();
    facts().into_iter().for_each(|row| *counts.entry(row).or_default() += 1);
    let mut rows = Vec::from_iter(counts.into_iter().map(|(key, count)| vec![Some(count), key[1], key[0]]));
    rows.sort();
    let sql = "SELECT count(*) AS n, v, k FROM facts GROUP BY k, v ORDER BY";
    check(&format!("{sql} n, v, k NULLS FIRST LIMIT 50 OFFSET 20"), rows[20..70].to_vec());
    rows.reverse();
    check(&format!("{sql} n DESC, v DESC, k DESC NULLS LAST LIMIT 2000"), rows[..2000].to_vec());
}

#[test]
fn a_union_counts_the_rows_of_every_input() {
    let small = facts().into_iter().filter(|row| row[1] < Some(100));
    check(
        "SELECT k, count(*), count(DISTINCT v) FROM \
         (SELECT * FROM facts UNION ALL SELECT * FROM dimension UNION ALL SELECT * FROM facts WHERE v < 100) GROUP BY k",
        count_groups(facts().into_iter().chain(dimension()).chain(small)),
    );
}

#[test]
fn an_inner_join_repeats_a_row_for_each_match() {
    let joined =
        facts_with_matches().flat_map(|(fact, matches)| matches.into_iter().map(move |it| vec![it, fact[1]]));
    check(
        "SELECT d.v, count(*), count(DISTINCT f.v) FROM facts f JOIN dimension d USING (k) GROUP BY 1",
        count_groups(joined),
    );
}

#[test]
fn a_left_join_keeps_a_row_whose_matches_all_fail_its_condition() {
    let joined = facts_with_matches().flat_map(|(fact, mut matches)| {
        matches.retain(|it| it.is_some_and(|value| Some(value) > fact[1].map(|v| v % 10)));
        matches.resize(matches.len().max(1), None);
        matches.into_iter().map(move |it| vec![it, fact[1]])
    });
    check(
        "SELECT d.v, count(*), count(DISTINCT f.v) FROM facts f LEFT JOIN dimension d ON f.k = d.k AND d.v > f.v % 10 GROUP BY 1",
        count_groups(joined),
    );
}

#[test]
fn in_is_null_where_exists_is_false_if_the_subquery_has_a_null() {
    let marked = |unmatched| {
        facts_with_matches()
            .map(move |(fact, matches)| vec![if matches.is_empty() { unmatched } else { Some(1) }, fact[1]])
    };
    let grouped_by = |test: &str| {
        format!("SELECT CAST({test} AS INT), count(*), count(DISTINCT v) FROM facts f GROUP BY 1")
    };
    check(&grouped_by("k IN (SELECT k FROM dimension)"), count_groups(marked(None)));
    check(&grouped_by("EXISTS (SELECT 1 FROM dimension d WHERE d.k = f.k)"), count_groups(marked(Some(0))));
}

/// In a split task, the hot key's facts are spread over fragments that all hold its rows of the dimension.
#[test]
fn an_outer_build_row_appears_alone_once_and_only_if_no_fragment_has_a_match() {
    const ON: &str = "f.k = d.k AND (f.v < d.v * 2 OR d.v = 9)";
    let holds = |fact: &Row, value: Option<i64>| value.is_some_and(|it| fact[1] < Some(it * 2) || it == 9);
    let mut matched = BTreeSet::new();
    let mut rows = Vec::new();
    for (fact, mut values) in facts_with_matches() {
        values.retain(|&value| holds(&fact, value));
        matched.extend(values.iter().map(|&value| vec![fact[0], value]));
        rows.extend(values.is_empty().then(|| vec![None, None, fact[1]]));
        rows.extend(values.into_iter().map(|value| vec![fact[0], value, fact[1]]));
    }
    let alone = Vec::from_iter(dimension().into_iter().filter(|row| !matched.contains(row)));
    rows.extend(alone.iter().map(|row| vec![row[0], row[1], None]));
    check(&format!("SELECT d.k, d.v, f.v FROM dimension d FULL JOIN facts f ON {ON}"), rows);
    check(&format!("SELECT k, v FROM dimension d ANTI JOIN facts f ON {ON}"), alone);
}

#[test]
fn the_segments_of_one_large_partition_see_each_other_through_their_carries() {
    // Each value occurs three times.
    let rows = (0..120_000).map(|at: i64| {
        let value = at / 3;
        vec![
            Some(value),
            Some(3 * value + 1),
            Some(3 * value * (value + 1) / 2),
            (at >= 4).then_some((at - 4) / 3),
        ]
    });
    check(
        "SELECT v, rank() OVER w, sum(v) OVER w, lag(v, 4) OVER w FROM facts WINDOW w AS (order by v)",
        rows.collect(),
    );
}

#[test]
fn an_aggregation_reads_the_complete_groups_of_another() {
    let counts = count_groups(facts()).into_iter().map(|group| vec![group[2], group[0]]);
    check(
        "SELECT n, count(*), count(DISTINCT k) FROM (SELECT k, count(DISTINCT v) AS n FROM facts GROUP BY k) GROUP BY n",
        count_groups(counts),
    );
}

#[test]
fn an_aggregation_without_keys_has_a_row_even_if_the_one_before_it_has_none() {
    check(
        "SELECT count(*), max(k) FROM (SELECT DISTINCT k FROM facts WHERE v < 0)",
        vec![vec![Some(0), None]],
    );
    check(
        "SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM facts WHERE v < 0)",
        vec![vec![Some(1), Some(0)]],
    );
}

fn tight() -> PlanOverrides {
    let task_memory = Some(ByteCount::mib(1));
    PlanOverrides { split_size: Some(ByteCount::kib(200)), task_memory, ..PlanOverrides::default() }
}

fn exchanges_of(sql: &str) -> Vec<String> {
    let plan = plan(sql, tempfile::tempdir().unwrap().path(), tight());
    plan.exchanges.into_iter().map(|exchange| exchange.name).collect()
}

#[test]
fn a_join_that_is_too_large_to_broadcast_is_shuffled() {
    let facts = facts();
    let pair = |row: usize, other: usize| vec![facts[row][0], facts[row % 40_000 + 40_000 * other][0]];
    let sql = "SELECT a.k, b.k AS other FROM facts a JOIN facts b USING (v)";
    assert_eq!(exchanges_of(sql), ["join"]);
    check(sql, (0..facts.len()).flat_map(|row| (0..3).map(move |other| pair(row, other))).collect());
}

#[test]
fn a_broadcast_that_does_not_fit_is_spilled() {
    let sql = "SELECT count(*) FROM dimension d WHERE d.k < 20 AND EXISTS (SELECT 1 FROM facts f WHERE f.v + f.k < d.k)";
    let least = facts().iter().filter_map(|row| Some(row[0]? + row[1]?)).min();
    let count = dimension().iter().filter(|row| row[0] < Some(20) && row[0] > least).count();
    assert!(check(sql, vec![vec![Some(count as i64)]]));
}

#[test]
fn every_bit_of_a_value_survives_an_exchange_and_a_shared_stage() {
    let sql = "WITH typed AS (
            SELECT v, -0e0 * v AS zero, (v - 20000) * 100000000000000000000000 AS wide, nullif(repeat('x', v % 3), 'x') AS text,
                   v % 2 = 0 AS is_even, DATE '2027-01-01' + CAST(v AS INT) AS day
            FROM facts
        ), numbered AS (SELECT *, row_number() OVER (PARTITION BY v ORDER BY v) AS n FROM typed)
        SELECT v, length(CAST(zero AS STRING)), CAST(wide / 100000000000000000000000 AS BIGINT), length(text),
               CAST(is_even AS INT), datediff(day, DATE '2027-01-01')
        FROM (SELECT * FROM numbered WHERE n = 1 UNION ALL SELECT * FROM numbered WHERE n > 1)";
    let row = |v: i64| {
        let text = Some(v % 3).filter(|&length| length != 1);
        vec![Some(v), Some("-0.0".len() as i64), Some(v - 20_000), text, Some(1 - v % 2), Some(v)]
    };
    check(sql, facts().iter().map(|fact| row(fact[1].unwrap())).collect());
}

#[test]
fn a_shared_aggregation_is_computed_once() {
    let sql = "WITH counts AS (SELECT k, count(*) AS n FROM facts GROUP BY k) \
               SELECT k, n FROM counts WHERE n > (SELECT avg(n) FROM counts)";
    assert_eq!(exchanges_of(sql), ["group", "group 2"]);
    let groups = count_groups(facts());
    let large = groups.iter().filter(|group| group[1].unwrap() * groups.len() as i64 > 120_000);
    check(sql, large.map(|group| group[..2].to_vec()).collect());
}

#[test]
fn a_limit_without_an_order_takes_the_first_rows_of_the_table() {
    let rows = facts().into_iter().filter(|row| row[0] == Some(7)).skip(20_000).take(9000);
    check("SELECT * FROM facts WHERE k = 7 LIMIT 9000 OFFSET 20000", rows.collect());
}

#[test]
fn windows_over_the_same_partitions_share_an_exchange() {
    let sql = "SELECT v, sum(n) OVER (PARTITION BY v) FROM \
               (SELECT v, row_number() OVER (PARTITION BY v ORDER BY k) AS n FROM facts)";
    assert_eq!(exchanges_of(sql), ["window"]);
    check(sql, facts().iter().map(|row| vec![row[1], Some(6)]).collect());
}

/// The most rows that a task of the last stage reads, over the mean.
fn imbalance_of_sort(sql: &str) -> f64 {
    let folder = tempfile::tempdir().unwrap();
    let plan = plan(sql, folder.path(), tight());
    let tasks = plan.exchanges.last().unwrap().ranges as usize;
    assert!(tasks >= 3, "{tasks} tasks");
    let mut job = start(plan, folder.path()).unwrap();
    job.run().unwrap();
    let rows = job.stats().iter().rev().take(tasks).map(|stats| stats.received.rows);
    (rows.clone().max().unwrap() * tasks as u64) as f64 / rows.sum::<u64>() as f64
}

#[test]
fn a_sort_divides_rows_with_equal_keys_among_its_tasks() {
    let sql = "SELECT least(v, 1) AS key, v, k FROM (SELECT * FROM facts UNION ALL SELECT * FROM facts) ORDER BY key DESC";
    assert!(imbalance_of_sort(sql) < 1.5);
    let mut rows =
        Vec::from_iter(facts().iter().chain(&facts()).map(|row| vec![row[1].min(Some(1)), row[1], row[0]]));
    rows.sort_by_key(|row| (std::cmp::Reverse(row[0]), row.clone()));
    check(sql, rows);
}

#[test]
fn a_sort_by_values_that_no_sample_shows_finds_its_bounds_during_the_job() {
    let sql = "SELECT row_number() OVER (ORDER BY v) AS n, v FROM \
               (SELECT v FROM facts UNION ALL SELECT v FROM facts UNION ALL SELECT v FROM facts) ORDER BY n DESC";
    assert!(imbalance_of_sort(sql) < 1.2);
    check(sql, (1..=360_000).rev().map(|n| vec![Some(n), Some((n - 1) / 9)]).collect());
}

#[test]
fn a_plan_whose_inputs_do_not_match_its_scans_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let mut plan =
        plan("SELECT count(*) FROM facts JOIN dimension USING (k)", folder.path(), PlanOverrides::default());
    plan.side_inputs.clear();
    let outcome = start(plan, folder.path());
    assert!(outcome.is_err_and(|error| error.to_string().contains("its inputs do not match its scans")));
}

#[test]
fn the_time_limit_grows_with_a_joins_work_and_is_shown() {
    let folder = tempfile::tempdir().unwrap();
    let sql = "SELECT count(*) FROM facts a JOIN facts b USING (k)";
    let planned = plan(sql, folder.path(), PlanOverrides::default());
    assert!(planned.time_limit_s > Some(30 * 60), "{:?}", planned.time_limit_s);
    let shown = format!("time limit is {} s", planned.time_limit_s.unwrap());
    assert!(planned.estimates.explanation.contains(&shown));
    let overrides = PlanOverrides { time_limit_s: Some(7), ..PlanOverrides::default() };
    assert_eq!(plan(sql, folder.path(), overrides).time_limit_s, Some(7));
}

#[test]
fn percentiles_of_small_groups_are_selected_before_the_sort() {
    let sql = "SELECT v % 200, CAST(2 * median(k) AS BIGINT), quantile_disc(k, 0.9), quantile_disc(CAST(-v AS INT), 0.25), \
               quantile_disc(CAST(k % 5 AS INT), 0), count(*) FROM facts GROUP BY 1, 'key ' || v % 200";
    let mut groups = vec![Vec::new(); 200];
    facts().into_iter().for_each(|row| groups[row[1].unwrap() as usize % 200].push(row));
    let percentiles = |(group, rows): (i64, Vec<Row>)| {
        let sorted = |value: fn(&Row) -> Option<i64>| {
            let mut values = Vec::from_iter(rows.iter().filter_map(value));
            values.sort();
            values
        };
        let [k, v, rest] =
            [sorted(|row| row[0]), sorted(|row| Some(-row[1]?)), sorted(|row| Some(row[0]? % 5))];
        let median = k[(k.len() - 1) / 2] + k[k.len() / 2];
        [group, median, k[(9 * k.len()).div_ceil(10) - 1], v[v.len() / 4 - 1], rest[0], 600]
            .map(Some)
            .to_vec()
    };
    check(sql, (0..).zip(groups).map(percentiles).collect());

    let folder = tempfile::tempdir().unwrap();
    let gathers = |sql| {
        let plan = plan(sql, folder.path(), tight());
        tidewater_physical_plan::PhysicalPlan::decode(&plan, MEMORY_CAP).unwrap().aggregations[0]
            .gathers_values
    };
    assert!(gathers(sql));
    assert!(!gathers("SELECT k, median(v) FROM facts GROUP BY k"), "a third of the rows have one key");
}

#[test]
fn a_compact_shuffle_is_exact_with_nulls_and_hot_values() {
    let sql = "SELECT k, count(*), sum(v), min(v), count(DISTINCT CASE WHEN v % 13 = 0 THEN NULL WHEN v % 50 = 1 THEN 1 \
        ELSE v END), count(DISTINCT v::VARCHAR || 'x') FROM facts GROUP BY k";
    let mut groups = std::collections::BTreeMap::<_, Vec<i64>>::new();
    facts().into_iter().for_each(|row| groups.entry(row[0]).or_default().push(row[1].unwrap()));
    let totals = |(key, values): (Option<i64>, Vec<i64>)| {
        let counted = values.iter().filter(|&v| v % 13 != 0).map(|&v| if v % 50 == 1 { 1 } else { v });
        let [counted, all] =
            [std::collections::BTreeSet::from_iter(counted), values.iter().copied().collect()];
        let totals = [values.len() as i64, values.iter().sum(), *all.first().unwrap()];
        [key]
            .into_iter()
            .chain(totals.into_iter().chain([counted.len() as i64, all.len() as i64]).map(Some))
            .collect()
    };
    check(sql, groups.into_iter().map(totals).collect());

    let folder = tempfile::tempdir().unwrap();
    let is_compact = |compress| {
        let plan = plan(sql, folder.path(), PlanOverrides { compress, ..tight() });
        tidewater_physical_plan::PhysicalPlan::decode(&plan, MEMORY_CAP).unwrap().aggregations[0]
            .compact
            .is_some()
    };
    assert_eq!([Some(true), None, Some(false)].map(is_compact), [true, false, false]);
}
