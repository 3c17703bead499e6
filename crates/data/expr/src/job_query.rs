//! Everything that one job computes: scans, joins to dimension tables, and a chain of aggregations.
//!
//! ```text
//! scan -> pipeline --+                                              dimension tables
//!                    +-> aggregation -> pipeline -> aggregation ...   (read by the joins
//! scan -> pipeline --+                                                 of any pipeline)
//! ```
//!
//! A *pipeline* is a sequence of operators that each work on one row at a time, so it needs no exchange. The scans'
//! pipelines all produce the same columns, which makes their output a `UNION ALL`.

use arrow::datatypes::{DataType, SchemaRef};
use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, ensure_valid};

use crate::pruning::PruningPredicate;
use crate::query::{AggregateQuery, ColumnDef, NamedExpr, schema_of};
use crate::relation::{JoinKey, JoinSpec, JoinType, NodeId, Relation, RelationalPlan, TableRead};
use crate::scalar::{ScalarExpr, SerializedType};

/// With two exchanges of three levels each, a longer chain would exceed the scheduler's limit on stages.
pub const MAX_AGGREGATIONS: usize = 5;
/// A pipeline is evaluated by recursion, and so is a dimension that joins another.
pub const MAX_OPERATORS: usize = 128;
pub const MAX_DIMENSIONS: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobQuery {
    pub rows: RowPlan,
    /// Each aggregation but the first reads the result of the one before it. Only the last may be ordered.
    pub aggregations: Vec<AggregateQuery>,
}

/// The parts of a job that lie before and between its aggregations.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowPlan {
    /// The inputs of the first aggregation.
    pub scans: Vec<TableScan>,
    /// The pipeline from each aggregation to the next.
    pub links: Vec<Pipeline>,
    /// A dimension may join only those that come before it.
    pub dimensions: Vec<Dimension>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableScan {
    /// The client's number for the table. Workers find its files by the position of the scan instead.
    pub table: usize,
    pub pipeline: Pipeline,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pipeline {
    /// The columns that the first operator reads.
    pub columns: Vec<ColumnDef>,
    pub operators: Vec<RowOperator>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowOperator {
    /// Computes `outputs` for the rows that pass `filter`.
    Project {
        filter: Option<NamedExpr>,
        outputs: Vec<NamedExpr>,
    },
    Join(Join),
}

/// A broadcast hash join. Its output has the input's columns, followed by those that its kind adds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    /// A position in [`RowPlan::dimensions`].
    pub dimension: usize,
    /// The input columns that must equal the dimension's keys. Without any, every dimension row is a candidate.
    pub keys: Vec<usize>,
    /// What else must hold for two rows to match. It reads the input's columns, followed by the dimension's payload.
    pub condition: Option<NamedExpr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    /// Adds the payload of each matching row.
    Inner,
    /// Like `Inner`, but keeps a row that has no match, with a payload of NULLs.
    Left,
    /// Adds one column that says whether there is a match. This is a *mark join* (Neumann, Leis and Kemper, 2017). A
    /// filter on that column makes it a semi join or an anti join.
    Exists,
    /// Like `Exists`, with the three-valued logic of `key IN (subquery)`. It has one key and no condition.
    In,
}

/// The build side of a join, which each executor holds in memory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dimension {
    /// What messages call it.
    pub name: String,
    /// Each scan produces the keys, followed by the payload.
    pub scans: Vec<TableScan>,
    pub keys: Vec<ColumnDef>,
    pub payload: Vec<ColumnDef>,
    /// Whether only the set of keys matters, so that repeated keys can be dropped. There is then no payload.
    pub is_key_set: bool,
}

impl JobQuery {
    /// One aggregation directly over one table.
    pub fn over_table(table: usize, query: AggregateQuery) -> Self {
        let pipeline = Pipeline { columns: query.columns.clone(), operators: Vec::new() };
        let rows = RowPlan { scans: vec![TableScan { table, pipeline }], ..RowPlan::default() };
        Self { rows, aggregations: vec![query] }
    }

    pub fn result_schema(&self) -> SchemaRef {
        self.aggregations.last().expect("a job has an aggregation").result_schema()
    }

    /// One entry for each of [`RowPlan::all_scans`].
    pub fn table_reads(&self) -> Vec<TableRead> {
        let inputs = self.rows.scans.iter().map(|scan| scan.read(self.aggregations.first()));
        inputs.chain(self.rows.dimension_scans().map(|scan| scan.read(None))).collect()
    }
}

impl JobQuery {
    pub fn to_relation(&self) -> RelationalPlan {
        let mut plan = RelationalPlan::default();
        let mut node = self.add_scans(&mut plan, &self.rows.scans, "the input");
        for (position, query) in self.aggregations.iter().enumerate() {
            node = plan.push(Relation::Aggregate { input: node, query: query.clone().into() }, 0);
            if let Some(link) = self.rows.links.get(position) {
                node = self.add_pipeline(&mut plan, node, link);
            }
        }
        plan
    }

    fn add_scans(&self, plan: &mut RelationalPlan, scans: &[TableScan], name: &str) -> NodeId {
        let inputs = Vec::from_iter(scans.iter().map(|TableScan { table, pipeline }| {
            let scan = Relation::Scan { table: *table, name: name.into(), columns: pipeline.columns.clone() };
            let scan = plan.push(scan, 0);
            self.add_pipeline(plan, scan, pipeline)
        }));
        if let [only] = inputs[..] { only } else { plan.push(Relation::UnionAll { inputs }, 0) }
    }

    fn add_pipeline(&self, plan: &mut RelationalPlan, input: NodeId, pipeline: &Pipeline) -> NodeId {
        pipeline.operators.iter().cloned().fold(input, |input, operator| match operator {
            RowOperator::Project { filter, outputs } => {
                plan.push(Relation::Project { input, filter, outputs }, 0)
            }
            RowOperator::Join(join) => self.add_join(plan, input, join),
        })
    }

    fn add_join(&self, plan: &mut RelationalPlan, left: NodeId, join: Join) -> NodeId {
        let dimension = &self.rows.dimensions[join.dimension];
        let right = self.add_scans(plan, &dimension.scans, &dimension.name);
        let width = plan.columns(left).len();
        let past_keys = |at| if at < width { at } else { at + join.keys.len() };
        let kind = match join.kind {
            JoinKind::Inner => JoinType::Inner,
            JoinKind::Left => JoinType::Left,
            JoinKind::Exists => JoinType::Mark,
            JoinKind::In => JoinType::NullAwareMark,
        };
        let keys =
            (0..).zip(&join.keys).map(|(right, &left)| JoinKey { left, right, null_equals_null: false });
        let condition = join.condition.clone().map(|it| NamedExpr {
            scalar: it.scalar.map_columns(&|at| Some(past_keys(at))).expect("every column has a position"),
            ..it
        });
        let spec = JoinSpec { kind, keys: keys.collect(), condition };
        let input = plan.push(Relation::Join { left, right, spec }, 0);
        if kind.has_mark() {
            return input;
        }
        let output =
            |at: usize| NamedExpr { column: plan.columns(input)[at].clone(), scalar: ScalarExpr::Column(at) };
        let outputs = (0..width + dimension.payload.len()).map(past_keys).map(output).collect();
        plan.push(Relation::Project { input, filter: None, outputs }, 0)
    }
}

impl TableScan {
    /// `aggregation` is the one that the scan feeds. Its filter prunes the table if no operator lies between them.
    pub fn read(&self, aggregation: Option<&AggregateQuery>) -> TableRead {
        let columns = schema_of(&self.pipeline.columns);
        let filter = match self.pipeline.operators.first() {
            None => aggregation.and_then(|query| query.filter.as_ref()),
            Some(RowOperator::Project { filter, .. }) => filter.as_ref(),
            Some(RowOperator::Join(_)) => None,
        };
        let pruning = filter.map(|filter| PruningPredicate::for_filter(columns.clone(), &filter.scalar));
        TableRead { table: self.table, columns, pruning }
    }
}

impl RowPlan {
    /// The scans of the first aggregation, and then those of each dimension. A job's inputs are in this order.
    pub fn all_scans(&self) -> impl Iterator<Item = &TableScan> {
        self.scans.iter().chain(self.dimension_scans())
    }

    pub fn all_scans_mut(&mut self) -> impl Iterator<Item = &mut TableScan> {
        self.scans.iter_mut().chain(self.dimensions.iter_mut().flat_map(|dimension| &mut dimension.scans))
    }

    pub fn dimension_scans(&self) -> impl Iterator<Item = &TableScan> {
        self.dimensions.iter().flat_map(|dimension| &dimension.scans)
    }

    /// The position of a dimension's first scan in [`RowPlan::dimension_scans`].
    pub fn first_scan_of(&self, dimension: usize) -> usize {
        self.dimensions[..dimension].iter().map(|earlier| earlier.scans.len()).sum()
    }

    pub fn pipelines(&self) -> impl Iterator<Item = &Pipeline> {
        self.all_scans().map(|scan| &scan.pipeline).chain(&self.links)
    }

    /// Validates a plan from a client: each part must produce the columns that the next one reads.
    pub fn check(&self, aggregations: &[&AggregateQuery]) -> Result<(), Failure> {
        let is_chain = aggregations.len() == self.links.len() + 1 && aggregations.len() <= MAX_AGGREGATIONS;
        ensure_valid(is_chain && !self.scans.is_empty(), "its aggregations do not form a chain")?;
        ensure_valid(self.dimensions.len() <= MAX_DIMENSIONS, "it has too many joins")?;
        for (position, dimension) in self.dimensions.iter().enumerate() {
            ensure_valid(
                !dimension.is_key_set || dimension.payload.is_empty(),
                "a set of keys has a payload",
            )?;
            let columns = [&dimension.keys[..], &dimension.payload].concat();
            for scan in &dimension.scans {
                scan.pipeline.check(&self.dimensions[..position], &columns)?;
            }
        }
        for scan in &self.scans {
            scan.pipeline.check(&self.dimensions, &aggregations[0].columns)?;
        }
        for (link, pair) in self.links.iter().zip(aggregations.windows(2)) {
            let results = pair[0].select.iter().map(|item| &item.column);
            let is_linked = have_same_types(results, &link.columns) && !pair[0].is_ordered();
            ensure_valid(is_linked, "an aggregation does not fit the one that reads it")?;
            link.check(&self.dimensions, &pair[1].columns)?;
        }
        aggregations.iter().try_for_each(|query| query.check())
    }
}

impl Pipeline {
    pub fn joins(&self) -> impl Iterator<Item = &Join> {
        self.operators.iter().filter_map(|operator| match operator {
            RowOperator::Join(join) => Some(join),
            RowOperator::Project { .. } => None,
        })
    }

    fn check(&self, dimensions: &[Dimension], output: &[ColumnDef]) -> Result<(), Failure> {
        ensure_valid(self.operators.len() <= MAX_OPERATORS, "it has too many joins")?;
        let mut columns = self.columns.clone();
        for operator in &self.operators {
            ensure_valid(operator.fits(&columns, dimensions), "an operator does not fit its columns")?;
            columns = operator.output_columns(columns, dimensions);
        }
        ensure_valid(
            have_same_types(&columns, output),
            "a pipeline does not produce the columns that are read",
        )
    }
}

impl RowOperator {
    pub fn output_columns(&self, mut input: Vec<ColumnDef>, dimensions: &[Dimension]) -> Vec<ColumnDef> {
        match self {
            Self::Project { outputs, .. } => return outputs.iter().map(|it| it.column.clone()).collect(),
            Self::Join(Join { kind: JoinKind::Inner | JoinKind::Left, dimension, .. }) => {
                input.extend_from_slice(&dimensions[*dimension].payload);
            }
            Self::Join(_) => {
                input.push(ColumnDef {
                    name: "has match".into(),
                    data_type: SerializedType(DataType::Boolean),
                });
            }
        }
        input
    }

    fn fits(&self, input: &[ColumnDef], dimensions: &[Dimension]) -> bool {
        let is_condition = |condition: &NamedExpr, columns: &[ColumnDef]| {
            condition.column.data_type.0 == DataType::Boolean && condition.fits(columns)
        };
        match self {
            Self::Project { filter, outputs } => {
                filter.iter().all(|filter| is_condition(filter, input))
                    && outputs.iter().all(|output| output.fits(input))
            }
            Self::Join(Join { kind, dimension, keys, condition }) => {
                let Some(dimension) = dimensions.get(*dimension) else { return false };
                let joined = [input, &dimension.payload].concat();
                keys.iter().all(|&key| key < input.len())
                    && have_same_types(keys.iter().map(|&key| &input[key]), &dimension.keys)
                    && condition.iter().all(|condition| is_condition(condition, &joined))
                    && (*kind != JoinKind::In || keys.len() == 1 && condition.is_none())
            }
        }
    }
}

fn have_same_types<'a>(columns: impl IntoIterator<Item = &'a ColumnDef>, others: &[ColumnDef]) -> bool {
    columns.into_iter().map(|column| &column.data_type).eq(others.iter().map(|other| &other.data_type))
}
