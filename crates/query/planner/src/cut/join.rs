//! Chooses a join's build side, and whether that is broadcast or both sides are shuffled.
//!
//! Either way the join spills what does not fit, so a wrong choice costs only time.

use tidewater_expr::relation::{JoinKey, JoinType, NodeId, Relation};
use tidewater_physical_plan::{Broadcast, ExchangeContent, JoinPlan, Operator, Routing, Source};
use tidewater_types::Failure;

use super::flow::{Distribution, Flow};
use super::join_estimate::JoinEstimate;
use super::{BroadcastSize, Cutter, Demand};
use crate::hot_partitions::{count_keys, hot_keys};

/// A right side of up to this many rows is read whole, which tells exactly what the join does to the left sample.
pub(super) const DIMENSION_SAMPLE_ROWS: usize = 128 << 10;
/// What a hash table takes for each row, beside the row itself.
const INDEX_BYTES_PER_ROW: f64 = 24.0;
/// Shuffling a row takes about as long as adding this many rows to a hash table.
pub(super) const SHUFFLE_COST_ROWS: f64 = 3.0;
/// Building a table of this many rows takes less time than one more stage.
pub(super) const STAGE_COST_ROWS: f64 = 3e5;
const STAGE_COST_BYTES: f64 = (4 << 20) as f64;
/// Each executor scans a build side itself, unless that reads this many times more rows than it keeps.
const MAX_SCANNED_PER_KEPT_ROW: f64 = 3.0;
/// A side whose size is a guess is broadcast only if this many times that size would fit.
const MARGIN_OF_A_GUESS: f64 = 4.0;
/// A stage has only a few tasks if its rows derive from scans of at most this size.
const FEW_TASKS_BYTES: f64 = (256 << 20) as f64;
/// A stage with few rows has at most about one task for each slot. This many files are not worth gathering again.
const FEW_SLOTS: u32 = 16;

impl Cutter<'_> {
    /// `outputs` selects among the join's columns.
    pub(super) fn join(
        &mut self,
        node: NodeId,
        outputs: Option<Vec<usize>>,
        demand: Demand,
    ) -> Result<Flow, Failure> {
        let query = self.request.query;
        let Relation::Join { left, right, spec } = &query.nodes[node].relation else {
            unreachable!("it is a join")
        };
        let left = self.cut(*left, demand)?;
        let right = self.cut(*right, Demand { rows: DIMENSION_SAMPLE_ROWS, scale: 1.0 })?;
        let mut plan = JoinPlan {
            spec: spec.clone(),
            left: left.columns.clone(),
            right: right.columns.clone(),
            builds_left: false,
            outputs: outputs.unwrap_or_else(|| (0..query.columns(node).len()).collect()),
        };
        let estimate = JoinEstimate::new(&plan, &left, &right)?;
        let left_bytes = left.rows() * (left.row_bytes() + INDEX_BYTES_PER_ROW);
        let right_bytes = estimate.right_table_rows * (right.row_bytes() + INDEX_BYTES_PER_ROW);
        plan.builds_left = left_bytes < right_bytes;
        let has_keys = !partition_keys(&plan).is_empty();
        let fits = |build: &Flow, probe: &Flow, bytes| !has_keys || self.suits_broadcast(build, probe, bytes);

        let columns = plan.output_columns();
        let scanned_bytes = left.scanned_bytes + right.scanned_bytes;
        let is_unlike_sample = left.is_unlike_sample || right.is_unlike_sample;
        let flow = match spec.kind {
            JoinType::Inner if plan.builds_left && fits(&left, &right, left_bytes) => {
                self.broadcast(plan, left, right, left_bytes)
            }
            kind if kind != JoinType::Full && fits(&right, &left, right_bytes) => {
                self.broadcast(JoinPlan { builds_left: false, ..plan }, right, left, right_bytes)
            }
            _ => {
                let [left, right] =
                    self.filter_larger_side(&plan.spec, [left, right], estimate.possible_keys)?;
                self.shuffle(plan, left, right)
            }
        };
        let JoinEstimate { sample, is_exact, unfiltered_rows, pairs, .. } = estimate;
        self.job.processed_rows += pairs;
        self.job.has_guess |= sample.ignores_filter;
        Ok(Flow { columns, sample, is_exact, is_unlike_sample, unfiltered_rows, scanned_bytes, ..flow })
    }

    /// Every executor builds a broadcast at the same time, while the work of a shuffle is divided among them.
    fn suits_broadcast(&self, build: &Flow, probe: &Flow, bytes: f64) -> bool {
        let shuffle_cost = SHUFFLE_COST_ROWS * (build.rows() + probe.rows()) / f64::from(self.cluster.slots);
        // Each executor would spill a broadcast that is far larger than guessed, while a key filter gains from a small side too.
        let margin = match build.sample.ignores_filter {
            true => (build.unfiltered_rows / build.rows().max(1.0)).clamp(1.0, MARGIN_OF_A_GUESS),
            false => 1.0,
        };
        probe.broadcast_bytes + bytes * margin <= self.max_broadcast_bytes()
            && build.rows() <= STAGE_COST_ROWS + shuffle_cost
    }

    pub(super) fn max_broadcast_bytes(&self) -> f64 {
        self.resources.max_broadcast_bytes(self.request.overrides).0 as f64
    }

    /// Whether every executor can compute a flow in less time than a stage of its own would take.
    pub(super) fn is_cheap_to_repeat(&self, build: &Flow) -> bool {
        let table_bytes = build.branches.iter().map(|branch| match branch.source {
            Source::Table(scan) => self.job.scans[scan].estimate.column_bytes,
            _ => 0.0,
        });
        build.is_repeatable()
            && build.source_rows <= STAGE_COST_ROWS + MAX_SCANNED_PER_KEPT_ROW * build.rows()
            && table_bytes.sum::<f64>() + build.broadcast_bytes
                <= STAGE_COST_BYTES + MAX_SCANNED_PER_KEPT_ROW * build.bytes()
    }

    pub(super) fn broadcast(&mut self, join: JoinPlan, mut build: Flow, mut probe: Flow, bytes: f64) -> Flow {
        let has_room = build.broadcast_bytes == 0.0
            || probe.broadcast_bytes + 2.0 * build.broadcast_bytes + bytes <= self.max_broadcast_bytes();
        // Every task is told all the files of a broadcast, so they must be few.
        let has_many_tasks =
            build.distribution != Distribution::OneTask && build.scanned_bytes > FEW_TASKS_BYTES;
        let has_many_files = has_many_tasks
            && self.cluster.slots > FEW_SLOTS
            && build.branches.iter().any(|it| matches!(it.source, Source::Materialized(_)));
        if has_many_files || !(self.is_cheap_to_repeat(&build) && has_room) {
            if has_many_tasks {
                self.gather(&mut build, Vec::new());
            }
            build = self.materialize(build);
        }
        probe.push(&Operator::Join(self.job.broadcasts.len()));
        probe.broadcast_bytes += bytes;
        if probe.distribution != Distribution::OneTask {
            probe.distribution = Distribution::Any;
        }
        self.job.broadcast_sizes.push(BroadcastSize { rows: build.rows(), name: build.name, bytes });
        self.job.broadcasts.push(Broadcast { branches: build.branches, join, filter_bytes: None });
        probe
    }

    /// Takes the build side and the probe side of the latest exchange. The leader splits the task of any other hot key.
    fn find_hot_keys(&mut self, sides: [&Flow; 2]) {
        let draft = self.job.exchanges.last_mut().expect("it has just been added");
        let ExchangeContent::Rows(exchange) = &draft.content else { unreachable!("it feeds a join") };
        let count = |side: usize| {
            let Routing::Hash(keys) = &exchange.sides[side].routing else { unreachable!("it feeds a join") };
            count_keys(&sides[side].sample, &sides[side].columns, keys, exchange.seed)
        };
        draft.hot_keys = hot_keys(&sides[1].sample, count(1), self.cluster.slots);
        if !draft.hot_keys.is_empty() {
            // A key that repeats in the build side's sample may have too many rows to copy.
            let build_counts = count(0);
            draft.hot_keys.retain(|key| build_counts.get(&key.hash).is_none_or(|&rows| rows == 1));
        }
    }

    fn shuffle(&mut self, join: JoinPlan, mut left: Flow, mut right: Flow) -> Flow {
        let routing =
            |side: fn(&JoinKey) -> usize| Routing::Hash(partition_keys(&join).iter().map(side).collect());
        let mut sides = vec![(&mut right, routing(|key| key.right)), (&mut left, routing(|key| key.left))];
        if join.builds_left {
            sides.reverse();
        }
        let source = self.exchange("join", sides, Some(join.clone()));
        if join.may_copy_build_rows() {
            self.find_hot_keys(if join.builds_left { [&left, &right] } else { [&right, &left] });
        }
        Flow { columns: join.output_columns(), ..left }.read_from(source, Distribution::Any)
    }
}

/// The keys that are equal in all pairs of rows that affect each other. In an `IN`, a NULL affects every value.
fn partition_keys(join: &JoinPlan) -> &[JoinKey] {
    &join.spec.keys[usize::from(join.spec.kind == JoinType::NullAwareMark)..]
}
