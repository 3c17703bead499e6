//! Filters the larger side of a shuffle join with the keys of the smaller, before it is shuffled.
//!
//! The keys are broadcast as a Bloom filter, which takes a twentieth of the memory of a hash table. That also works if the
//! smaller side is the outer one, which cannot be broadcast itself.

use tidewater_expr::relation::{JoinKey, JoinSpec, JoinType};
use tidewater_expr::{NamedExpr, ScalarExpr};
use tidewater_physical_plan::JoinPlan;
use tidewater_types::ByteCount;

use super::Cutter;
use super::flow::Flow;
use super::join::{SHUFFLE_COST_ROWS, STAGE_COST_ROWS};

/// With the first size 0.5% of the other keys pass, and with the second 12%.
const BYTES_PER_KEY: f64 = 2.0;
const MIN_BYTES_PER_KEY: f64 = 0.6;
/// A filter of this size fits the processor's cache, and leaves room for an estimate that is too low.
const MIN_FILTER_BYTES: f64 = (256 << 10) as f64;
/// Reading a key, and adding it to a filter or testing it, takes as long as adding this many rows to a hash table.
const KEY_COST_ROWS: f64 = 0.3;

impl Cutter<'_> {
    /// Takes and returns the left side and the right.
    pub(super) fn filter_larger_side(
        &mut self,
        spec: &JoinSpec,
        mut sides: [Flow; 2],
        possible_keys: f64,
    ) -> Result<[Flow; 2], tidewater_types::Failure> {
        let filters_left = sides[0].rows() > sides[1].rows();
        let may_drop_rows = match spec.kind {
            JoinType::Inner | JoinType::Semi => true,
            JoinType::Full | JoinType::NullAwareMark => false,
            JoinType::Left | JoinType::Anti | JoinType::Mark | JoinType::Single => !filters_left,
        };
        let [smaller, larger] = [filters_left, !filters_left].map(|is_right| &sides[usize::from(is_right)]);
        let Some(bytes) = self.filter_bytes(smaller, larger, possible_keys).filter(|_| may_drop_rows) else {
            return Ok(sides);
        };
        sides.rotate_left(filters_left.into());
        let [mut smaller, larger] = sides;
        if !self.is_cheap_to_repeat(&smaller) {
            smaller = self.materialize(smaller);
        }
        let columns =
            |key: &JoinKey| if filters_left { (key.right, key.left) } else { (key.left, key.right) };
        let output =
            |at: usize| NamedExpr { column: smaller.columns[at].clone(), scalar: ScalarExpr::Column(at) };
        let outputs = Vec::from_iter(spec.keys.iter().map(|key| output(columns(key).0)));
        let keys = smaller.clone().project(None, outputs)?;
        let key = |(right, key): (usize, &JoinKey)| JoinKey { left: columns(key).1, right, ..*key };
        let semi_join = JoinPlan {
            spec: JoinSpec {
                kind: JoinType::Semi,
                keys: spec.keys.iter().enumerate().map(key).collect(),
                condition: None,
            },
            left: larger.columns.clone(),
            right: keys.columns.clone(),
            builds_left: false,
            outputs: (0..larger.columns.len()).collect(),
        };
        let mut larger = self.broadcast(semi_join, keys, larger, bytes);
        self.job.broadcasts.last_mut().expect("it has just been added").filter_bytes =
            Some(ByteCount(bytes as u64));
        larger.sample.total_rows *= (smaller.rows() / possible_keys).min(1.0);
        Ok(if filters_left { [larger, smaller] } else { [smaller, larger] })
    }

    /// The size of the filter, if one fits and is expected to save time.
    fn filter_bytes(&self, smaller: &Flow, larger: &Flow, possible_keys: f64) -> Option<f64> {
        let slots = f64::from(self.cluster.slots);
        let saved = SHUFFLE_COST_ROWS * larger.rows() * (1.0 - smaller.rows() / possible_keys) / slots;
        let again =
            if smaller.is_repeatable() { smaller.source_rows } else { SHUFFLE_COST_ROWS * smaller.rows() };
        let cost = KEY_COST_ROWS * (STAGE_COST_ROWS + smaller.rows() + larger.rows() / slots) + again / slots;
        let room = self.max_broadcast_bytes() - larger.broadcast_bytes;
        let bytes = (BYTES_PER_KEY * smaller.rows()).max(MIN_FILTER_BYTES).min(room).floor();
        (saved > cost && bytes > MIN_BYTES_PER_KEY * smaller.rows()).then_some(bytes)
    }
}
