//! What the tasks of one stage do with their rows.
//!
//! ```text
//! source -> operator -> operator ... -> the stage's sink: an exchange, or files
//! ```

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use tidewater_expr::relation::{GenerateSpec, JoinSpec, JoinType, SortSpec, WindowSpec};
use tidewater_expr::{ColumnDef, Literal, NamedExpr, SerializedType};
use tidewater_types::{ByteCount, Failure, ensure_valid};

/// A pipeline is evaluated by recursion.
const MAX_OPERATORS: usize = 128;

/// The counterpart of one of [`JobPlan::stages`](tidewater_types::JobPlan::stages), which has its edges.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stage {
    /// One for each input that it scans, or for each task that makes its own rows, and otherwise just one. There is none
    /// if the stage lies between two exchanges of an aggregation.
    pub branches: Vec<Branch>,
    /// The side that it writes, if its sink is an exchange of rows.
    pub side: usize,
    /// The size of its inputs' Parquet dictionaries, as seen in the sample.
    pub dictionaries: ByteCount,
}

/// A source of rows, and the *pipeline* of operators that they pass through within one task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    pub source: Source,
    /// The source's columns.
    pub columns: Vec<ColumnDef>,
    pub operators: Vec<Operator>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// One of the job's inputs. In a broadcast, it is one of its side inputs.
    Table(usize),
    Values(Vec<Vec<Literal>>),
    /// The rows of this exchange, or the result of the aggregation that it ends.
    Exchange(usize),
    /// The output of this earlier stage.
    Materialized(usize),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operator {
    /// Computes `outputs` for the rows that pass `filter`.
    Project {
        filter: Option<NamedExpr>,
        outputs: Vec<NamedExpr>,
    },
    /// Probes this one of the plan's broadcasts.
    Join(usize),
    Window(WindowSpec),
    Sort(SortSpec),
    Generate {
        spec: GenerateSpec,
        kept_columns: usize,
    },
    /// Takes this many of a task's first rows, and then ends its scan. It adds a column that rises in the order of the
    /// input, by which a later sort finds the first rows of all tasks.
    Head(u64),
    /// Adds a column with the hash of each row. The rows with the lowest hashes are a sample that is the same in every attempt.
    Hash,
    /// Passes its rows on, and fails the job if there are fewer than this many.
    AtLeast(u64),
}

/// The build side of a join, which every executor loads whole and keeps for its later tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Broadcast {
    /// They may probe only earlier broadcasts.
    pub branches: Vec<Branch>,
    pub join: JoinPlan,
    /// A semi join that only spares a later join some rows needs no more than a Bloom filter of this size.
    pub filter_bytes: Option<ByteCount>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinPlan {
    pub spec: JoinSpec,
    pub left: Vec<ColumnDef>,
    pub right: Vec<ColumnDef>,
    pub builds_left: bool,
    /// The positions among [`JoinSpec::output_columns`] of those that are read.
    pub outputs: Vec<usize>,
}

impl Branch {
    pub fn new(source: Source, columns: &[ColumnDef]) -> Self {
        Self { source, columns: columns.to_vec(), operators: Vec::new() }
    }

    /// The broadcasts that it probes.
    pub fn joins(&self) -> impl Iterator<Item = usize> + Clone {
        self.operators.iter().filter_map(|it| if let Operator::Join(at) = it { Some(*at) } else { None })
    }

    /// How many of its operators hold all their rows before they emit any.
    pub fn blocking_operators(&self) -> usize {
        self.operators.iter().filter(|it| matches!(it, Operator::Window(_) | Operator::Sort(_))).count()
    }

    pub fn output_columns(&self, broadcasts: &[Broadcast]) -> Vec<ColumnDef> {
        let apply = |columns, operator: &Operator| operator.output_columns(columns, broadcasts);
        self.operators.iter().fold(self.columns.clone(), apply)
    }

    pub(crate) fn expressions(&self) -> impl Iterator<Item = &NamedExpr> {
        self.operators.iter().flat_map(|operator| match operator {
            Operator::Project { filter, outputs } => filter.iter().chain(&outputs[..]),
            _ => None.iter().chain(&[][..]),
        })
    }

    /// Validates each operator against the one before it, and returns the columns of the last.
    pub(crate) fn check(&self, broadcasts: &[Broadcast]) -> Result<Vec<ColumnDef>, Failure> {
        ensure_valid(self.operators.len() <= MAX_OPERATORS, "a pipeline is too long")?;
        if let Source::Values(rows) = &self.source {
            let fits = |row: &Vec<Literal>| row.iter().map(Literal::data_type).eq(types_of(&self.columns));
            ensure_valid(rows.iter().all(fits), "some values do not fit their columns")?;
        }
        self.operators.iter().try_fold(self.columns.clone(), |columns, operator| {
            ensure_valid(operator.fits(&columns, broadcasts), "an operator does not fit its columns")?;
            Ok(operator.output_columns(columns, broadcasts))
        })
    }
}

impl Operator {
    pub fn output_columns(&self, mut columns: Vec<ColumnDef>, broadcasts: &[Broadcast]) -> Vec<ColumnDef> {
        match self {
            Self::Project { outputs, .. } => return outputs.iter().map(|it| it.column.clone()).collect(),
            Self::Join(broadcast) => return broadcasts[*broadcast].join.output_columns(),
            Self::Window(spec) => return spec.output_columns(&columns),
            Self::Generate { spec, kept_columns } => return spec.output_columns(&columns, *kept_columns),
            Self::Sort(spec) => columns.truncate(spec.kept_columns),
            Self::AtLeast(_) => {}
            Self::Head(_) | Self::Hash => columns
                .push(ColumnDef { name: "position".into(), data_type: SerializedType(DataType::Int64) }),
        }
        columns
    }

    fn fits(&self, input: &[ColumnDef], broadcasts: &[Broadcast]) -> bool {
        match self {
            Self::Project { filter, outputs } => {
                filter.iter().all(|filter| filter.column.data_type.0 == DataType::Boolean)
                    && filter.iter().chain(outputs).all(|expression| expression.fits(input))
            }
            Self::Join(at) => broadcasts.get(*at).is_some_and(|it| have_same_types(it.join.probe(), input)),
            Self::Window(spec) => spec.fits(input),
            Self::Sort(spec) => spec.fits(input),
            Self::Generate { spec, kept_columns } => spec.fits(input, *kept_columns),
            Self::Head(_) | Self::Hash | Self::AtLeast(_) => true,
        }
    }
}

impl JoinPlan {
    pub fn build(&self) -> &[ColumnDef] {
        if self.builds_left { &self.left } else { &self.right }
    }

    pub fn probe(&self) -> &[ColumnDef] {
        if self.builds_left { &self.right } else { &self.left }
    }

    pub fn output_columns(&self) -> Vec<ColumnDef> {
        let all = self.spec.output_columns(&self.left, &self.right);
        self.outputs.iter().map(|&at| all[at].clone()).collect()
    }

    /// The same join, with its other side in the hash table.
    pub fn swapped(&self) -> Self {
        Self { builds_left: !self.builds_left, ..self.clone() }
    }

    /// A build row that several tasks hold looks unmatched in some of them, so the output must not depend on that.
    pub fn may_copy_build_rows(&self) -> bool {
        self.spec.kind == JoinType::Inner || !self.builds_left && self.spec.kind != JoinType::Full
    }

    /// Whether the probe rows of one key may go to several tasks. A scalar subquery's rows must be counted in one.
    pub fn may_spread_probe_rows(&self) -> bool {
        !(self.builds_left && self.spec.kind == JoinType::Single)
    }

    /// Whether a probe row can add to the output, and does not merely mark build rows.
    pub fn emits_for_probe_rows(&self) -> bool {
        !self.builds_left || self.spec.kind.has_right_columns()
    }

    pub(crate) fn check(&self) -> Result<(), Failure> {
        let width = self.spec.output_columns(&self.left, &self.right).len();
        let fits = self.spec.fits(&self.left, &self.right) && self.outputs.iter().all(|&at| at < width);
        ensure_valid(fits, "a join does not fit its columns")
    }
}

fn types_of(columns: &[ColumnDef]) -> impl Iterator<Item = &DataType> {
    columns.iter().map(|column| &column.data_type.0)
}

pub(crate) fn have_same_types(columns: &[ColumnDef], others: &[ColumnDef]) -> bool {
    types_of(columns).eq(types_of(others))
}
