//! A join in terms of its build side and its probe side.

use std::rc::Rc;
use std::sync::Arc;

use arrow::buffer::NullBuffer;
use arrow::datatypes::SchemaRef;
use tidewater_batch::{Rows, Workspace};
use tidewater_expr::relation::{JoinSpec, JoinType};
use tidewater_expr::{ColumnDef, NamedExpr, Operation, RowEvaluator, ScalarExpr, schema_of};
use tidewater_types::{Failure, TaskError, ensure_valid};

use crate::build::{BuildSide, Builder};
use crate::probe::Prober;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Left,
    Right,
}

/// A part of a join's output. Tasks that share a build side can each emit the second, and one of them the third.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Whole,
    /// The rows that come from a probe row, with or without a partner.
    OfProbeRows,
    /// The build rows that appear without a partner. They depend only on the set of the probe rows, and only on the
    /// [`HashJoin::matched_columns`] of those.
    BuildRowsAlone,
}

/// A compiled join, which can be run any number of times.
#[derive(Clone)]
pub struct HashJoin(Rc<Plan>);

#[derive(Clone)]
pub(crate) struct Plan {
    pub kind: JoinType,
    part: Part,
    pub build: Input,
    pub probe: Input,
    null_equals_null: Vec<bool>,
    pub condition: Option<Condition>,
    pub outputs: Vec<Source>,
}

#[derive(Clone)]
pub(crate) struct Input {
    pub side: Side,
    pub schema: SchemaRef,
    /// No rows, in the layout of the schema.
    pub layout: Rows,
    pub keys: Vec<usize>,
}

#[derive(Clone, Copy)]
pub(crate) enum Source {
    Build(usize),
    Probe(usize),
    Mark,
}

#[derive(Clone)]
pub(crate) struct Condition {
    pub evaluator: Rc<RowEvaluator>,
    pub operands: Vec<Source>,
    /// Whether it cannot fail. Only then may pairs be skipped, or their order would decide whether the job fails.
    pub is_total: bool,
}

impl HashJoin {
    /// `outputs` selects among [`JoinSpec::output_columns`]. A column that is left out is never copied.
    pub fn new(
        spec: &JoinSpec,
        left: &[ColumnDef],
        right: &[ColumnDef],
        build: Side,
        outputs: Option<&[usize]>,
    ) -> Result<Self, Failure> {
        let width = spec.output_columns(left, right).len();
        let outputs = outputs.map_or_else(|| Vec::from_iter(0..width), <[usize]>::to_vec);
        ensure_valid(
            spec.fits(left, right) && outputs.iter().all(|&at| at < width),
            "a join does not fit its columns",
        )?;
        let source = |at: usize| match (at.checked_sub(left.len()), build) {
            (None, Side::Left) => Source::Build(at),
            (None, Side::Right) => Source::Probe(at),
            (Some(at), Side::Left) => Source::Probe(at),
            (Some(at), Side::Right) => Source::Build(at),
        };
        let output = |at| if spec.kind.has_mark() && at == left.len() { Source::Mark } else { source(at) };
        let condition = spec.condition.as_ref().map(|it| Condition::new(it, &[left, right].concat(), source));
        let left_input = Input::new(Side::Left, left, spec.keys.iter().map(|key| key.left))?;
        let right_input = Input::new(Side::Right, right, spec.keys.iter().map(|key| key.right))?;
        let inputs = if build == Side::Left { (left_input, right_input) } else { (right_input, left_input) };
        Ok(Self(Rc::new(Plan {
            kind: spec.kind,
            part: Part::Whole,
            build: inputs.0,
            probe: inputs.1,
            null_equals_null: spec.keys.iter().map(|key| key.null_equals_null).collect(),
            condition: condition.transpose()?,
            outputs: outputs.into_iter().map(output).collect(),
        })))
    }

    /// A [`JoinType::Single`] that builds its left side must run whole, to count each row's matches.
    pub fn part(&self, part: Part) -> Self {
        Self(Rc::new(Plan { part, ..Plan::clone(&self.0) }))
    }

    /// The probe side's columns that decide whether two rows match.
    pub fn matched_columns(&self) -> Vec<usize> {
        let operands = self.0.condition.iter().flat_map(|condition| &condition.operands);
        let tested =
            operands.filter_map(|source| if let Source::Probe(at) = source { Some(at) } else { None });
        self.0.probe.keys.iter().chain(tested).copied().collect()
    }

    pub fn builder<'a>(&self, workspace: &Workspace<'a>) -> Builder<'a> {
        Builder::new(&self.0, workspace, 0)
    }

    /// The workspace's memory includes that of the build side, so it should be as much as the builder had.
    pub fn prober<'a>(
        &self,
        built: Arc<BuildSide>,
        workspace: &Workspace<'a>,
    ) -> Result<Prober<'a>, TaskError> {
        Prober::new(&self.0, built, workspace)
    }
}

impl Plan {
    /// Whether the output depends on which rows of this input have a match.
    pub fn tracks(&self, input: &Input) -> bool {
        let other_part = if input.side == self.build.side { Part::OfProbeRows } else { Part::BuildRowsAlone };
        let is_preserved =
            self.kind == JoinType::Full || self.kind != JoinType::Inner && input.side == Side::Left;
        is_preserved && self.part != other_part
    }

    pub fn emits_pairs(&self) -> bool {
        self.kind.has_right_columns() && self.part != Part::BuildRowsAlone
    }

    /// Whether only the set of the build side's keys matters.
    pub fn builds_key_set(&self) -> bool {
        !self.kind.has_right_columns() && self.build.side == Side::Right && self.condition.is_none()
    }

    /// Whether it is an `IN` whose subquery has other rows for each left row. Rows with a NULL in the first key are then
    /// looked up by the other keys. For any other `IN`, a [`RightSummary`](crate::output::RightSummary) is enough.
    pub fn is_correlated_in(&self) -> bool {
        self.kind == JoinType::NullAwareMark && (self.build.keys.len() > 1 || self.condition.is_some())
    }

    /// The keys that are equal in all pairs of rows that affect each other.
    pub fn partition_keys<'a>(&self, input: &'a Input) -> &'a [usize] {
        &input.keys[usize::from(self.is_correlated_in())..]
    }

    /// Marks as NULL the build rows that cannot match, because of a NULL in the key `first_key` or a later one.
    pub fn null_keys(&self, rows: &Rows, first_key: usize) -> Option<NullBuffer> {
        let keys = self.build.keys.iter().zip(&self.null_equals_null).skip(first_key);
        let nulls =
            keys.filter(|(_, is_equal)| !**is_equal).map(|(&key, _)| rows.columns[key].nulls.as_ref());
        nulls.fold(None, |all, nulls| NullBuffer::union(all.as_ref(), nulls))
    }
}

impl Input {
    fn new(side: Side, columns: &[ColumnDef], keys: impl Iterator<Item = usize>) -> Result<Self, Failure> {
        let schema = schema_of(columns);
        Ok(Self { side, layout: Rows::empty(&schema)?, schema, keys: keys.collect() })
    }
}

impl Condition {
    fn new(
        condition: &NamedExpr,
        columns: &[ColumnDef],
        source: impl Fn(usize) -> Source,
    ) -> Result<Self, Failure> {
        let mut is_read = vec![false; columns.len()];
        condition.scalar.mark_columns(&mut is_read);
        let read = Vec::from_iter((0..columns.len()).filter(|&at| is_read[at]));
        let scalar =
            condition.scalar.map_columns(&|at| read.binary_search(&at).ok()).expect("they are all read");
        let operands = Vec::from_iter(read.iter().map(|&at| columns[at].clone()));
        Ok(Self {
            is_total: only_compares(&scalar),
            evaluator: RowEvaluator::testing(
                &operands,
                &NamedExpr { column: condition.column.clone(), scalar },
            )?
            .into(),
            operands: read.into_iter().map(source).collect(),
        })
    }
}

fn only_compares(scalar: &ScalarExpr) -> bool {
    const SYMBOLS: [&str; 10] =
        ["AND", "OR", "=", "!=", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"];
    let ScalarExpr::Apply(operation, operands) = scalar else { return true };
    let compares = match operation {
        Operation::Binary(symbol) => SYMBOLS.contains(&symbol.as_str()),
        Operation::Cast(_) | Operation::Call(_) => false,
        _ => true,
    };
    compares && operands.iter().all(only_compares)
}
