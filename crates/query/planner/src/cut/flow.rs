//! The rows of one node of a relational plan, on their way to a stage's sink.

use tidewater_expr::relation::GenerateSpec;
use tidewater_expr::{ColumnDef, NamedExpr, ScalarExpr};
use tidewater_physical_plan::{Branch, Operator, Source};
use tidewater_types::{Failure, TaskError};

use crate::input_sample::{MIN_ROWS_PER_TABLE, PIECE, RowSample};

/// The pipelines that produce a node's rows, which no sink has ended yet, and what is known about those rows.
#[derive(Clone)]
pub struct Flow {
    /// There are several after a `UNION ALL`.
    pub branches: Vec<Branch>,
    pub columns: Vec<ColumnDef>,
    /// What `EXPLAIN` calls the rows.
    pub name: String,
    pub sample: RowSample,
    /// Whether the sample has all of the rows, with their true values.
    pub is_exact: bool,
    /// Whether its values may be distributed quite differently from the sample's, as those of a sum or a rank are.
    pub is_unlike_sample: bool,
    /// How many rows there would be without any filter. A unique key has this many possible values.
    pub unfiltered_rows: f64,
    /// How many rows the sources of the branches produce.
    pub source_rows: f64,
    /// The size of all the scans that the rows derive from.
    pub scanned_bytes: f64,
    /// The memory of the broadcasts that one branch probes.
    pub broadcast_bytes: f64,
    pub distribution: Distribution,
}

/// Which rows are known to be together.
#[derive(Clone, PartialEq)]
pub enum Distribution {
    Any,
    /// The only branch reads an exchange of rows, in which those that agree in these columns are in one partition.
    Partitioned(Vec<usize>),
    OneTask,
}

impl Flow {
    pub fn new(source: Source, columns: &[ColumnDef], name: &str, sample: RowSample) -> Self {
        Self {
            branches: vec![Branch::new(source, columns)],
            columns: columns.to_vec(),
            name: name.into(),
            is_exact: !sample.is_partial(),
            is_unlike_sample: false,
            unfiltered_rows: sample.total_rows,
            source_rows: sample.total_rows,
            sample,
            scanned_bytes: 0.0,
            broadcast_bytes: 0.0,
            distribution: Distribution::Any,
        }
    }

    /// The same rows, as a later stage reads them from `source`.
    pub fn read_from(self, source: Source, distribution: Distribution) -> Self {
        let branches = vec![Branch::new(source, &self.columns)];
        Self { branches, source_rows: self.rows(), broadcast_bytes: 0.0, distribution, ..self }
    }

    pub fn rows(&self) -> f64 {
        self.sample.total_rows
    }

    pub fn row_bytes(&self) -> f64 {
        self.sample.row_bytes(&self.columns)
    }

    pub fn bytes(&self) -> f64 {
        self.rows() * self.row_bytes()
    }

    /// Whether a task can compute the rows again by itself, at little cost.
    pub fn is_repeatable(&self) -> bool {
        let streams = |operator: &Operator| {
            matches!(operator, Operator::Project { .. } | Operator::Join(_) | Operator::Generate { .. })
        };
        self.branches.iter().all(|branch| {
            !matches!(branch.source, Source::Exchange(_)) && branch.operators.iter().all(streams)
        })
    }

    /// Leaves the columns and the sample to the caller.
    pub fn push(&mut self, operator: &Operator) {
        self.branches.iter_mut().for_each(|branch| branch.operators.push(operator.clone()));
    }

    pub fn project(mut self, filter: Option<NamedExpr>, outputs: Vec<NamedExpr>) -> Result<Self, Failure> {
        let keeps_columns =
            (outputs.iter().map(|it| it.scalar.clone())).eq((0..self.columns.len()).map(ScalarExpr::Column));
        let columns = outputs.iter().map(|output| output.column.clone()).collect();
        if filter.is_some() || !keeps_columns {
            self.set_sample(self.sample.project(&self.columns, filter.as_ref(), &outputs, self.is_exact)?);
            self.distribution = self.distribution.after_projecting(&outputs);
            self.push(&Operator::Project { filter, outputs });
        }
        Ok(Self { columns, ..self })
    }

    pub fn set_sample(&mut self, sample: RowSample) {
        self.is_exact &= !sample.is_partial();
        self.sample = sample;
    }

    pub fn generate(mut self, spec: GenerateSpec, kept_columns: usize) -> Self {
        let generated: f64 =
            self.sample.batches.iter().map(|batch| tidewater_batch::generated_rows(spec, batch)).sum();
        let growth = generated / self.sample.rows().max(1) as f64;
        let mut room = 8 * self.sample.rows().max(MIN_ROWS_PER_TABLE);
        let sample = self.sample.through(usize::MAX, |batch, sink| {
            tidewater_batch::generate(spec, kept_columns, batch, PIECE, &mut |rows| {
                room = room.checked_sub(rows.num_rows()).ok_or(TaskError::Cancelled)?;
                sink(rows)
            })
        });
        self.set_sample(RowSample { total_rows: self.rows() * growth, ..sample });
        self.push(&Operator::Generate { spec, kept_columns });
        let columns = spec.output_columns(&self.columns, kept_columns);
        if matches!(&self.distribution, Distribution::Partitioned(keys) if keys.iter().any(|&key| key >= kept_columns))
        {
            self.distribution = Distribution::Any;
        }
        Self {
            columns,
            unfiltered_rows: self.unfiltered_rows * growth,
            is_unlike_sample: !self.is_exact,
            ..self
        }
    }

    pub fn union(mut self, mut other: Self) -> Self {
        self.branches.append(&mut other.branches);
        self.sample.batches.append(&mut other.sample.batches);
        self.sample.total_rows += other.rows();
        self.sample.ignores_filter |= other.sample.ignores_filter;
        Self {
            is_exact: self.is_exact && other.is_exact,
            is_unlike_sample: self.is_unlike_sample || other.is_unlike_sample,
            unfiltered_rows: self.unfiltered_rows + other.unfiltered_rows,
            source_rows: self.source_rows + other.source_rows,
            scanned_bytes: self.scanned_bytes + other.scanned_bytes,
            broadcast_bytes: self.broadcast_bytes.max(other.broadcast_bytes),
            distribution: Distribution::Any,
            ..self
        }
    }
}

impl Distribution {
    pub fn after_projecting(&self, outputs: &[NamedExpr]) -> Self {
        let Self::Partitioned(keys) = self else { return self.clone() };
        let position = |&key: &usize| outputs.iter().position(|it| it.scalar == ScalarExpr::Column(key));
        keys.iter().map(position).collect::<Option<_>>().map_or(Self::Any, Self::Partitioned)
    }
}
