//! A condition that can fail waits for its guards, but must still shrink a dimension, prune files and be a join's key.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use tidewater_expr::{JobQuery, JoinKind, PruningPredicate};
use tidewater_sql::{
    Batches, InputId, LocalInputs, PLANNING_STACK_BYTES, PlanningCatalog, QueryPhase, QueryPlan, TableInfo,
};
use tidewater_types::{ByteCount, Failure};

fn inspect<T: Send + 'static>(sql: &'static str, read: fn(&QueryPhase) -> T) -> T {
    let plan = move || {
        let fields = ["k", "v"].map(|name| Field::new(name, DataType::Int64, true));
        let schema = Schema::new(fields.to_vec()).into();
        let tables = vec![TableInfo {
            name: "t".into(),
            schema,
            size: ByteCount(0),
            rows: None,
            char_columns: Vec::new(),
        }];
        read(
            &QueryPlan::new(sql, PlanningCatalog { tables, ..PlanningCatalog::default() }).unwrap().phases()
                [0],
        )
    };
    std::thread::Builder::new().stack_size(PLANNING_STACK_BYTES).spawn(plan).unwrap().join().unwrap()
}

fn job(sql: &'static str) -> JobQuery {
    inspect(sql, |phase| phase.jobs[0].query.clone())
}

#[test]
fn a_waiting_condition_prunes_both_sides() {
    let job = job(
        "SELECT count(*) FROM t a, t b WHERE a.k = b.k AND CAST(a.v AS INT) > 5 AND CAST(b.v AS INT) > 5",
    );
    for read in job.table_reads() {
        let pruning = read.pruning.expect("each side has a filter");
        let bounds = |greatest| [None, Some(Arc::new(Int64Array::from(vec![0, greatest])) as ArrayRef)];
        assert!(!pruning.may_match(&bounds(5)));
        assert!(pruning.may_match(&bounds(6)));
    }
}

#[test]
fn only_the_checks_of_keys_are_dropped() {
    let mut job = job("SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.v + 1 = b.v * 2 \
                       WHERE EXISTS (SELECT 1 FROM t c WHERE c.k = a.k AND c.v > b.v)");
    assert_eq!(job.rows.dimensions.len(), 4);
    job.rows.drop_key_checks();
    job.rows.check(&Vec::from_iter(&job.aggregations)).unwrap();
    let joins = Vec::from_iter(job.rows.scans[0].pipeline.joins().map(|join| (join.kind, join.dimension)));
    assert_eq!(joins, [(JoinKind::Inner, 0), (JoinKind::Exists, 1)]);
    assert_eq!(job.rows.dimensions.len(), 2);
}

#[test]
fn a_later_equality_that_can_fail_is_a_key_on_the_workers() {
    let job = job("SELECT count(*) FROM t a JOIN t b ON a.k = b.k AND a.v + 1 = b.v");
    let join = job.rows.scans[0].pipeline.joins().find(|join| join.kind == JoinKind::Inner);
    assert_eq!(join.unwrap().keys.len(), 2);
}

#[test]
fn a_later_equality_that_can_fail_is_a_key_in_the_client() {
    let text = inspect("SELECT a.k FROM t a JOIN t b ON a.k = b.k AND a.v + 1 = b.v", |phase| {
        phase.local.as_ref().unwrap().explain(Arc::new(NoInputs)).unwrap()
    });
    assert!(text.contains("HashJoinExec") && !text.contains("filter="), "{text}");
}

#[test]
fn a_subquery_may_follow_many_branches_of_a_case() {
    let branches = String::from_iter((0..500).map(|k| format!("WHEN k = {k} THEN {k} ")));
    job(format!("SELECT sum(CASE {branches} WHEN k * 2 IN (SELECT v FROM t) THEN 1 END) FROM t").leak());
}

struct NoInputs;

impl LocalInputs for NoInputs {
    fn size(&self, _: InputId) -> Option<ByteCount> {
        None
    }

    fn scan(
        &self,
        _: InputId,
        _: SchemaRef,
        _: Option<PruningPredicate>,
        _: usize,
    ) -> Result<Vec<Batches>, Failure> {
        unreachable!("the plan is not run")
    }
}
