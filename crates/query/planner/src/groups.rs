//! Aggregates a sample, as if it were the whole input.

use tidewater_aggregate::{ColumnarBatch, Combiner, EncodedInput, Grouping, RecordKind};
use tidewater_expr::{AggregateQuery, GroupEvaluator, ResultRows};

const COMBINER_BYTES: usize = 32 << 20;

/// Visits the result rows of a sample's groups, and returns the number of groups before HAVING. The aggregates are
/// only rough: a group lacks the rows outside the sample, and its DISTINCT values are not counted.
pub fn finish_groups(
    query: &AggregateQuery,
    grouping: &Grouping,
    sample: &[EncodedInput],
    mut visit: impl FnMut(ResultRows),
) -> usize {
    let Ok(evaluator) = GroupEvaluator::new(query) else { return 0 };
    let mut count = 0;
    for set in 0..grouping.sets() {
        let mut finish = |_, groups: ColumnarBatch| {
            count += groups.rows;
            for groups in groups.chunks(grouping.finish_step_rows()) {
                let (keys, aggregates) = grouping.finish(set, &groups)?;
                for rows in evaluator.slices(set, groups.rows, keys, aggregates) {
                    visit(rows?);
                }
            }
            Ok(())
        };
        let kind = grouping.id(RecordKind::Partials { set });
        let mut combiner = Combiner::new(grouping, COMBINER_BYTES, 0.0);
        let added = sample.iter().try_for_each(|rows| combiner.add(kind, &rows.partials(set), &mut finish));
        // An expression that fails on part of a group may succeed on the whole group, so errors are ignored here.
        _ = added.and_then(|()| combiner.flush(&mut finish));
    }
    count
}
