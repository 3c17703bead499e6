//! The join against two nested loops.

use std::cell::Cell;

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use rand::prelude::*;
use tidewater_batch::Workspace;
use tidewater_expr::relation::{JoinKey, JoinSpec, JoinType};
use tidewater_expr::{NamedExpr, Operation, ScalarExpr};
use tidewater_join::{HashJoin, Side};
use tidewater_types::TaskError;

use crate::table::*;

const KINDS: [JoinType; 8] = {
    use JoinType::*;
    [Inner, Left, Full, Semi, Anti, Mark, NullAwareMark, Single]
};

/// The condition, if there is one, is that the left row's first column is the less. `None` is a failure.
fn reference(spec: &JoinSpec, left: &Table, right: &Table) -> Option<Vec<Row>> {
    let nulls =
        |table: &Table| Row::from_iter(table.columns.iter().map(|it| (&it.data_type.0).try_into().unwrap()));
    let matches = |keys: &[JoinKey], l: &Row, r: &Row| {
        keys.iter().all(|key| {
            compare(&l[key.left], &r[key.right]).is_eq() && (key.null_equals_null || !l[key.left].is_null())
        }) && (spec.condition.is_none() || !l[0].is_null() && compare(&l[0], &r[0]).is_lt())
    };
    let mut rows = Vec::new();
    for l in &left.rows {
        let partners = Vec::from_iter(right.rows.iter().filter(|r| matches(&spec.keys, l, r)));
        let meets_null = || {
            right.rows.iter().any(|r| (l[1].is_null() || r[1].is_null()) && matches(&spec.keys[1..], l, r))
        };
        let tails = match (spec.kind, partners.len()) {
            (JoinType::Single, 2..) => return None,
            (JoinType::Left | JoinType::Full | JoinType::Single, 0) => vec![nulls(right)],
            (JoinType::Semi, 1..) | (JoinType::Anti, 0) => vec![Row::new()],
            (JoinType::Semi | JoinType::Anti, _) => Vec::new(),
            (JoinType::NullAwareMark, 0) if meets_null() => vec![vec![ScalarValue::Boolean(None)]],
            (JoinType::Mark | JoinType::NullAwareMark, count) => vec![vec![(count > 0).into()]],
            _ => partners.into_iter().cloned().collect(),
        };
        rows.extend(tails.into_iter().map(|tail| [l.clone(), tail].concat()));
    }
    if spec.kind == JoinType::Full {
        let unmatched = right.rows.iter().filter(|r| !left.rows.iter().any(|l| matches(&spec.keys, l, r)));
        rows.extend(unmatched.map(|r| [nulls(left), r.clone()].concat()));
    }
    rows.sort_by(compare_whole);
    Some(rows)
}

fn run(
    spec: &JoinSpec,
    [left, right]: [&Table; 2],
    side: Side,
    workspace: &Workspace,
    random: &mut StdRng,
) -> Result<Vec<Row>, TaskError> {
    let join = HashJoin::new(spec, &left.columns, &right.columns, side, None)?;
    let (build, probe) = if side == Side::Left { (left, right) } else { (right, left) };
    let mut builder = join.builder(workspace);
    build.shuffled_batches(random).iter().try_for_each(|batch| builder.push(batch))?;
    let built = builder.finish()?;
    let _shared = random.random::<bool>().then(|| built.clone());
    let mut prober = join.prober(built, workspace)?;
    let columns = spec.output_columns(&left.columns, &right.columns);
    let mut rows = Vec::new();
    let sink: &mut tidewater_batch::Sink = &mut |batch| {
        rows.extend(rows_of(batch, &columns));
        Ok(())
    };
    probe.shuffled_batches(random).iter().try_for_each(|batch| prober.push(batch, sink))?;
    prober.finish(sink)?;
    rows.sort_by(compare_whole);
    Ok(rows)
}

#[test]
fn agrees_with_nested_loops() {
    let spilled_bytes = Cell::new(0);
    for_each_seed(200, |random| {
        let kind = *KINDS.choose(random).unwrap();
        let key_count = [0, 1, 1, 1, 2, 2]
            .choose(random)
            .copied()
            .unwrap()
            .max(usize::from(kind == JoinType::NullAwareMark));
        let types =
            Vec::from_iter([DataType::Int32].into_iter().chain((0..=key_count).map(|_| random_type(random))));
        let distinct = *[2, 40, 3000].choose(random).unwrap();
        let mut counts = *[[0, 50], [1, 900], [12, 3000], [40, 1000], [300, 300]].choose(random).unwrap();
        counts.shuffle(random);
        let [left, mut right] = counts.map(|count| Table::random(random, &types, count, distinct));
        if random.random_bool(if kind == JoinType::Single { 0.7 } else { 0.3 }) {
            let keys = random_keys(random, 1..key_count + 1);
            right.rows.sort_by(|a, b| compare_by(&keys, a, b));
            right.rows.dedup_by(|a, b| compare_by(&keys, a, b).is_eq());
        }
        let key = |at| JoinKey {
            left: at,
            right: at,
            null_equals_null: random.random_bool(0.3) && (kind, at) != (JoinType::NullAwareMark, 1),
        };
        let keys = (1..=key_count).map(key).collect();
        let scalar =
            ScalarExpr::Apply(Operation::Binary("<".into()), [0, types.len()].map(ScalarExpr::Column).into());
        let condition =
            random.random_bool(0.4).then(|| NamedExpr { column: column_def(DataType::Boolean), scalar });
        let spec = JoinSpec { kind, keys, condition };
        let expected = reference(&spec, &left, &right);
        let spilled = for_each_budget(|workspace| {
            for side in [Side::Left, Side::Right] {
                let found = run(&spec, [&left, &right], side, workspace, random);
                match &expected {
                    Some(expected) => {
                        assert_same_rows(&found.unwrap(), expected, &(&spec, side, workspace.memory()))
                    }
                    None => assert!(found.unwrap_err().to_string().contains("more than one row")),
                }
            }
        });
        spilled_bytes.update(|bytes| bytes + spilled);
    });
    assert!(spilled_bytes.get() > 0);
}

#[test]
fn a_bloom_filter_keeps_every_row_with_a_match_and_few_others() {
    for_each_seed(40, |random| {
        let types = [random_type(random), random_type(random)];
        let [left, right] = [1000, 200].map(|count| Table::random(random, &types, count, 500));
        let keys = vec![JoinKey { left: 1, right: 1, null_equals_null: random.random() }];
        let spec = JoinSpec { kind: JoinType::Semi, keys, condition: None };
        let join = HashJoin::new(&spec, &left.columns, &right.columns, Side::Right, None).unwrap();
        let workspace = Workspace::new(0, std::path::Path::new("unused"), || {});
        let mut builder = join.builder(&workspace).approximate(1000);
        right.shuffled_batches(random).iter().for_each(|batch| builder.push(batch).unwrap());
        let mut prober = join.prober(builder.finish().unwrap(), &workspace).unwrap();
        let mut passed = Table { columns: left.columns.clone(), rows: Vec::new() };
        let sink: &mut tidewater_batch::Sink = &mut |batch| {
            passed.rows.extend(rows_of(batch, &left.columns));
            Ok(())
        };
        left.shuffled_batches(random).iter().for_each(|batch| prober.push(batch, sink).unwrap());
        let expected = reference(&spec, &left, &right).unwrap();
        assert_same_rows(&reference(&spec, &passed, &right).unwrap(), &expected, &spec);
        assert!(passed.rows.len() <= expected.len() + 20);
    });
}
