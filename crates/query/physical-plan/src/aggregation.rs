//! The physical plan of one aggregation: how its records are encoded, routed and exchanged.
//!
//! Everything that decides *where* a record goes is fixed here, so that all attempts agree on it.

use serde::{Deserialize, Serialize};
use tidewater_aggregate::{Grouping, KeyDictionary, RecordKind, RecordKindId};
use tidewater_expr::AggregateQuery;
use tidewater_memory::{OperatorBudgets, TaskBudget};
use tidewater_record::{Codebook, Preset, PresetFields};
use tidewater_types::ByteCount;
use tidewater_types::format::Since;

use crate::budget::{SinkKind, SourceKind, stage_budget};

/// The sample is always hashed with this seed, so that the same input gives the same estimates and the same plan.
/// Values that are chosen to collide under it can only spoil an estimate, or be taken for hot.
const SAMPLE_SEED: u64 = 0x243f_6a88_85a3_08d3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AggregationPlan {
    pub query: AggregateQuery,
    /// Whether the tasks that feed it scan tables.
    pub is_first: bool,
    /// Whether its rows are the job's result.
    pub is_last: bool,
    pub key_dictionaries: Vec<KeyDictionary>,
    pub argument_dictionaries: Vec<KeyDictionary>,
    /// The route of each DISTINCT column.
    pub routes: Vec<DistinctRoute>,
    /// The DISTINCT column whose rows carry the measures (the inputs of the other aggregates) through the first
    /// exchange. If there is none, the map combines the measures.
    pub measure_carrier: Option<usize>,
    /// Whether the map is expected to combine enough records to justify a large hash table. If not, a small table
    /// catches the hot keys, and the run buffer gets the rest of the memory.
    pub map_combines: bool,
    /// The size of the input's Parquet dictionaries, as seen in the sample.
    pub input_dictionaries: ByteCount,
    /// The most columns that one map task reads.
    pub input_columns: usize,
    pub exchanges: Vec<ExchangeSpec>,
    /// The lowest sort key of each range of an ordered result, except the first range.
    pub range_bounds: Vec<Vec<u8>>,
    /// Whether the values of a percentile are routed by their group alone, in every exchange. One task can then select among them.
    pub gathers_values: bool,
    /// Whether rows are given width classes and ranks, which save bytes and cost time.
    pub compresses: bool,
    /// Whether the blocks that cross the network are sorted, which saves more bytes and costs more time.
    pub sorts_blocks: bool,
    /// The layout of each DISTINCT column's rows, if one suits nearly all of the sample.
    pub presets: Vec<Option<PresetFields>>,
    /// The map sorts each of its buckets into this many sub-buckets.
    pub map_sub_buckets: u32,
    pub budget: TaskBudget,
    /// A key or a value with this share of the rows is hot: its rows are too many for one worker.
    pub hot_share: f64,
    /// All the seeds that route records derive from this one. It is drawn at random for each job, so that no input
    /// can be crafted to fall into one range, or into one partition of every spill pass.
    pub job_seed: u64,
    #[serde(with = "Since::<14>")]
    pub compact: Option<CompactShuffle>,
}

/// The map adds the measures of [common groups](tidewater_aggregate::CommonGroups), so most rows of the
/// [carrier](AggregationPlan::measure_carrier) travel without them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompactShuffle {
    /// For each key, how many of its smallest codes are common.
    pub common_codes: Vec<u32>,
    /// The layout of bare rows, if one suits nearly all of the sample.
    pub bare_preset: Option<PresetFields>,
    /// The memory that the map's common groups are expected to take.
    pub measure_bytes: ByteCount,
}

/// What the reduce tasks of one exchange do, and how their input is sorted for them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExchangeSpec {
    pub kind: ExchangeKind,
    /// The number of buckets in a range. A reduce task can fetch each of them separately.
    pub buckets_per_range: u32,
    /// The last merge level sorts each bucket into this many sub-buckets, if that saves the reduce task a sort.
    pub sub_buckets: u32,
}

/// How the rows of one DISTINCT column are routed, so that equal values reach the same task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DistinctRoute {
    /// Each row is sent once, by the hash of its value. Rows whose value has a `hot` fingerprint are sent as pairs.
    ByValue { hot: Vec<u64> },
    /// Each row becomes one pair of a group and a value for every grouping set. The map combines equal pairs.
    ByPair,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExchangeKind {
    /// Count each value once for each group.
    Distinct,
    /// Add up each group's partials.
    Group,
    /// Sort the result.
    Order,
    /// Join or sort plain rows. No aggregation has such an exchange.
    Rows,
}

impl ExchangeKind {
    /// The name of the exchange and of its reduce stage, as shown to users.
    pub fn name(self) -> &'static str {
        match self {
            Self::Distinct => "distinct",
            Self::Group => "group",
            Self::Order => "order",
            Self::Rows => "rows",
        }
    }

    /// Whether its records are routed by a hash that a later task can compute again, and so divide more finely.
    pub fn is_splittable(self) -> bool {
        matches!(self, Self::Distinct | Self::Group)
    }
}

impl AggregationPlan {
    /// The seed of the hashes in [`DistinctRoute::ByValue`].
    pub fn sample_seed(&self) -> u64 {
        SAMPLE_SEED
    }

    /// The part of a hash that identifies a hot value. A value that collides with a hot one is merely sent as
    /// pairs.
    #[inline]
    pub fn fingerprint(hash: u64) -> u64 {
        hash >> 16 << 16
    }

    pub fn new(query: AggregateQuery, task_memory: ByteCount, workers: u32, compresses: bool) -> Self {
        Self {
            key_dictionaries: vec![KeyDictionary::default(); query.keys().len()],
            argument_dictionaries: vec![KeyDictionary::default(); query.arguments().len()],
            input_columns: query.columns.len(),
            query,
            routes: Vec::new(),
            measure_carrier: None,
            map_combines: true,
            input_dictionaries: ByteCount(0),
            is_first: true,
            is_last: true,
            exchanges: Vec::new(),
            range_bounds: Vec::new(),
            gathers_values: false,
            compresses,
            sorts_blocks: false,
            presets: Vec::new(),
            map_sub_buckets: 1,
            budget: TaskBudget::from_bytes(task_memory),
            hot_share: 1.0 / (16.0 * f64::from(workers)),
            job_seed: SAMPLE_SEED,
            compact: None,
        }
    }

    pub fn grouping(&self) -> Grouping {
        let keys = self.query.keys().into_iter().zip(self.key_dictionaries.iter().cloned());
        let arguments = self.query.arguments().into_iter().zip(self.argument_dictionaries.iter().cloned());
        let grouping = Grouping::new(
            keys,
            self.query.sets(),
            self.query.aggregated_sets(),
            arguments,
            self.query.aggregates(),
        )
        .with_argument_sources(&self.query.argument_sources());
        match &self.compact {
            Some(compact) => grouping.with_common_codes(&compact.common_codes),
            None => grouping,
        }
    }

    /// The exchanges that its query needs, in order.
    pub fn exchange_kinds(&self) -> impl Iterator<Item = ExchangeKind> {
        let distinct = (self.grouping().distinct_columns() > 0).then_some(ExchangeKind::Distinct);
        let order = self.query.is_ordered().then_some(ExchangeKind::Order);
        [distinct, Some(ExchangeKind::Group), order].into_iter().flatten()
    }

    pub fn routes_by_value(&self) -> bool {
        self.routes.iter().any(|route| matches!(route, DistinctRoute::ByValue { .. }))
    }

    /// Whether the first exchange carries only rows, apart from the records of hot and NULL values.
    pub fn sends_only_rows(&self) -> bool {
        self.measure_carrier.is_some()
            && self.routes.iter().all(|route| matches!(route, DistinctRoute::ByValue { .. }))
    }

    /// The seed that routes one record kind in an exchange. A task that partitions its range again uses a greater
    /// `depth`, because all of its records share the high bits of the first hash.
    pub fn seed(&self, exchange: usize, depth: u32, kind: RecordKindId) -> u64 {
        self.job_seed ^ ((1 + exchange as u64) << 40 | u64::from(depth) << 32 | u64::from(kind.0))
    }

    /// Returns `None` if the fields are invalid, as those of a forged plan may be.
    pub fn preset(&self, grouping: &Grouping, column: usize, fields: &PresetFields) -> Option<Preset> {
        let kind = grouping.id(RecordKind::Rows { column, is_bare: false });
        Preset::new(fields, grouping.value_range(column), self.seed(0, 0, kind))
    }

    /// Whether presets have rows of whole words in buffers, and blocks of columns in runs.
    pub fn has_word_rows(&self) -> bool {
        self.compact.is_some()
    }

    pub fn codebook(&self, grouping: &Grouping) -> Codebook {
        let mut presets = Vec::new();
        for (column, fields) in (0..grouping.distinct_columns()).zip(&self.presets) {
            let compact = self.compact.as_ref().filter(|_| self.measure_carrier == Some(column));
            let bare = compact.and_then(|compact| compact.bare_preset.clone());
            // Both forms of a row must get the same hash.
            let full = match &bare {
                Some(bare) => {
                    fields.clone().and_then(|it| it.routed_like(bare, grouping.value_range(column)))
                }
                None => fields.clone(),
            };
            for (is_bare, fields) in [(false, full), (true, bare)] {
                let preset = fields.and_then(|fields| self.preset(grouping, column, &fields));
                let preset = preset.map(|it| if self.has_word_rows() { it.in_words() } else { it });
                presets
                    .extend(preset.map(|it| (grouping.id(RecordKind::Rows { column, is_bare }), it.into())));
            }
        }
        Codebook { presets, uses_classes: self.compresses }
    }

    /// The budgets of the tasks that feed the first exchange.
    pub fn map_budget(&self) -> OperatorBudgets {
        let scan = SourceKind::Scan { columns: self.input_columns, dictionaries: self.input_dictionaries };
        let source = if self.is_first { scan } else { SourceKind::Groups };
        stage_budget(self.budget, source, SinkKind::Aggregation { combines: self.map_combines })
    }

    /// How much of a map task's run `buffer` its common groups get. If there is room, they may be twice as wide as in the sample.
    pub fn common_measure_bytes(&self, buffer: usize) -> usize {
        let expected = self.compact.as_ref().map_or(0, |compact| compact.measure_bytes.as_usize());
        let spare = buffer.saturating_sub(self.budget.max_record() + (64 << 10)).min(buffer / 2);
        (buffer / 4).clamp(expected, expected.saturating_mul(2)).min(spare)
    }

    pub fn merge_budget(&self, kind: ExchangeKind, memory: TaskBudget) -> OperatorBudgets {
        match kind {
            ExchangeKind::Distinct => memory.merge(self.sends_only_rows()),
            ExchangeKind::Group => memory.merge(false),
            ExchangeKind::Order | ExchangeKind::Rows => memory.merge_to_order(),
        }
    }

    pub fn reduce_budget(&self, kind: ExchangeKind) -> OperatorBudgets {
        let result_columns = self.query.result_schema().fields().len();
        match kind {
            ExchangeKind::Distinct => self.budget.distinct(self.routes_by_value()),
            ExchangeKind::Group if self.query.is_ordered() => self.budget.group_to_order(),
            ExchangeKind::Group if !self.is_last => self.budget.group_to_aggregation(),
            ExchangeKind::Group => self.budget.group(result_columns),
            ExchangeKind::Order | ExchangeKind::Rows => self.budget.order(result_columns),
        }
    }
}
