//! How much of a Parquet table a job reads, and in how many tasks.

use std::fs::File;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use tempfile::TempDir;
use tidewater_datasource::{FileOpener, InputTable, PathOpener, ReadAt, resolve_table};
use tidewater_planner::PlanOverrides;
use tidewater_types::{FileId, FileLocation, InputFile, InputSplits, JobPlan, TaskError, WorkerId};

use crate::{Row, plan_over, run, start, tight};

const ROWS: i64 = 300_000;

/// `k` rises with ties, and has three NULLs. `v` is in no order.
fn log() -> Vec<Row> {
    (0..ROWS)
        .map(|row| vec![(row % 100_000 != 77_777).then_some(row / 7), Some(row * 7919 % 10_007)])
        .collect()
}

fn write(rows: &[Row]) -> (TempDir, InputTable) {
    write_in_groups(rows, 1000)
}

fn write_in_groups(rows: &[Row], group_rows: usize) -> (TempDir, InputTable) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log.parquet");
    let column = |at: usize| Arc::new(Int64Array::from_iter(rows.iter().map(|row| row[at]))) as ArrayRef;
    let batch = RecordBatch::try_from_iter([("k", column(0)), ("v", column(1))]).unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows)).build();
    let mut writer =
        ArrowWriter::try_new(File::create(&path).unwrap(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    let table = resolve_table(path.to_str().unwrap()).unwrap();
    (folder, table)
}

fn plan(sql: &str, table: &InputTable) -> JobPlan {
    plan_over(sql, |_| table.clone(), Arc::new(PathOpener), PlanOverrides { task_memory: None, ..tight() })
}

/// Returns the result, and whether the job read under a quarter of the rows.
fn query(sql: &str, (folder, table): &(TempDir, InputTable)) -> (Vec<Row>, bool) {
    let plan = plan(sql, table);
    let scratch = tempfile::tempdir_in(folder).unwrap();
    let mut job = start(plan.clone(), scratch.path()).unwrap();
    let rows = run(&mut job, &plan.result_schema);
    (rows, job.stats().iter().map(|stats| stats.input_rows).sum::<u64>() < ROWS as u64 / 4)
}

#[test]
fn the_first_rows_of_an_order_need_only_some_row_groups() {
    let table = write(&log());
    for (order, sign, null) in [
        ("NULLS FIRST", 1, i64::MIN),
        ("NULLS LAST", 1, i64::MAX),
        ("DESC NULLS FIRST", -1, i64::MIN),
        ("DESC NULLS LAST", -1, i64::MAX),
    ] {
        // The sample has too few rows that pass the second filter to bound anything.
        for (max_v, is_pruned) in [(5000, true), (0, false)] {
            let mut rows = log();
            rows.retain(|row| row[1] <= Some(max_v));
            rows.sort_by_key(|row| (row[0].map_or(null, |k| sign * k), row[1]));
            let sql = format!(
                "SELECT k, v FROM log WHERE v + 0 <= {max_v} ORDER BY k {order}, v LIMIT 12 OFFSET 1"
            );
            assert_eq!(query(&sql, &table), (rows[1..13].to_vec(), is_pruned), "{sql}");
        }
    }
}

#[test]
fn a_bound_from_a_false_sample_fails_the_job() {
    let (_sampled_folder, sampled) = write(&log());
    let (folder, actual) = write(&log()[1000..]);
    let mut plan = plan("SELECT k FROM log ORDER BY k NULLS LAST LIMIT 10", &sampled);
    plan.inputs[0].files = actual.files;
    let error = start(plan, folder.path()).unwrap().run().unwrap_err();
    assert!(error.to_string().contains("lacks rows that its sample had"), "{error}");
}

/// A true bound need not be a value of its row group.
#[test]
fn extremes_come_from_rows_and_not_from_statistics() {
    let expected = vec![vec![Some(0), Some((ROWS - 1) / 7), Some(10_006)]];
    assert_eq!(query("SELECT min(k), max(k), max(v) FROM log", &write(&log())), (expected, false));
}

#[test]
fn small_files_with_the_same_holders_share_a_task_unless_their_order_matters() {
    struct SameFile(InputFile);
    impl FileOpener for SameFile {
        fn open(&self, _: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
            PathOpener.open(&self.0)
        }
    }
    let (_folder, mut table) = write(&log()[..1000]);
    let file = table.files.get(0);
    let stored = |id| FileLocation::Stored { id: FileId(id), holders: vec![WorkerId(1 + id % 4)] };
    table.files = (0..200).map(|id| InputFile::new(stored(id), file.size)).collect();
    let tasks = |sql| {
        let plan =
            plan_over(sql, |_| table.clone(), Arc::new(SameFile(file.clone())), PlanOverrides::default());
        InputSplits::new(&plan.inputs[0]).count()
    };
    assert_eq!(tasks("SELECT count(*) FROM log"), 4);
    assert_eq!(tasks("SELECT * FROM log"), 200);
    assert_eq!(tasks("SELECT * FROM log LIMIT 5"), 200);
}

#[test]
fn a_key_that_rises_slowly_is_not_taken_for_one_of_many_values() {
    let rows =
        Vec::from_iter((0..2_400_000).map(|row| vec![Some(row / 100_000 * 3600), Some(row * 7919 % 10)]));
    let (_folder, table) = write_in_groups(&rows, 50_000);
    let plan = plan("SELECT k, v, count(*) FROM log GROUP BY ROLLUP (k, v)", &table);
    for (set, groups) in [("(k)", 24), ("(k, v)", 240)] {
        let after = plan.estimates.explanation.split(&format!("Grouping set {set}: about ")).nth(1).unwrap();
        let estimate: u32 = after.split(" groups").next().unwrap().parse().unwrap();
        assert!((groups..groups * 3 / 2).contains(&estimate), "{}", plan.estimates.explanation);
    }
}
