//! The typed relational algebra in which a statement is unnested and optimized.
//!
//! Every column of a statement has an id, and [`ScalarExpr::Column`] holds such an id instead of a position. So an
//! expression means the same wherever it is moved. No operator drops columns just to drop them: `emit` works out which
//! ones each operator must pass on. An expression may read a column that its operator's inputs lack. That column is
//! *free*, and belongs to an enclosing query. Unnesting removes all free columns.

mod copy;
pub mod failures;
mod plan;
pub mod scalars;

use std::collections::BTreeSet;

use tidewater_aggregate::AggregateFunctionRef;
use tidewater_expr::relation::{GenerateSpec, JoinType, SortColumn, WindowSpec};
use tidewater_expr::{Literal, Percentile, ScalarExpr};

pub use self::copy::Renaming;
pub use self::plan::{Attempt, Plan, SubplanId};

/// A position in [`Plan::columns`].
pub type ColumnId = usize;
pub type Columns = BTreeSet<ColumnId>;

#[derive(Clone, Debug)]
pub enum Rel {
    /// Its columns have the names of the table's.
    Scan {
        table: usize,
        columns: Vec<ColumnId>,
    },
    Values {
        columns: Vec<ColumnId>,
        rows: Vec<Vec<Literal>>,
    },
    /// Reads a subplan. Each pair has a column of this reader, and the subplan's column that it stands for.
    Shared {
        subplan: SubplanId,
        columns: Vec<(ColumnId, ColumnId)>,
    },
    /// Adds columns. A definition may read those before it.
    Map {
        input: Box<Rel>,
        definitions: Vec<Definition>,
    },
    Filter {
        input: Box<Rel>,
        terms: Vec<Term>,
    },
    /// Its columns are an element and its position. The source is an id.
    Generate {
        input: Box<Rel>,
        spec: GenerateSpec,
        columns: [ColumnId; 2],
    },
    Join(Box<Join>),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    Limit(Box<Limit>),
    /// Each branch has one column for each of the union's.
    Union {
        columns: Vec<ColumnId>,
        branches: Vec<(Rel, Vec<ColumnId>)>,
    },
}

#[derive(Clone, Debug)]
pub struct Definition {
    pub column: ColumnId,
    pub scalar: ScalarExpr,
}

/// One term of an AND. In a list, each sees only the rows that pass those before it, which are its *guards*.
#[derive(Clone, Debug)]
pub struct Term {
    pub scalar: ScalarExpr,
    /// What plans and error messages call it.
    pub text: String,
    pub can_fail: bool,
}

#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinType,
    pub left: Rel,
    pub right: Rel,
    /// The equalities among them that cannot fail become the keys.
    pub terms: Vec<Term>,
    pub mark: Option<ColumnId>,
    /// The left and the right column that a null-aware join compares.
    pub compared: Option<[ColumnId; 2]>,
    /// Each left column that INTERSECT or EXCEPT has converted, with the right column whose type it got. Optimizing outdates it.
    pub converted: Vec<[ColumnId; 2]>,
    /// What the ordering of joins has estimated, which knows more than the join's own terms.
    pub estimated_rows: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Aggregate {
    pub input: Rel,
    pub keys: Vec<Definition>,
    /// Each grouping set is a sorted list of positions in `keys`.
    pub sets: Vec<Vec<usize>>,
    pub calls: Vec<Call>,
    /// Whether its reader makes up for the group that a set without keys has even if there are no rows.
    pub may_omit_empty_group: bool,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub column: ColumnId,
    pub function: Function,
    pub is_distinct: bool,
    /// They are NULL where the call's FILTER does not hold. Their columns only give them a name and a type.
    pub arguments: Vec<Definition>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Function {
    Plain(AggregateFunctionRef),
    /// GROUPING of the keys at these positions.
    Grouping(Vec<usize>),
    /// Its `value` is filled in when the aggregation is emitted.
    Percentile(Percentile),
}

#[derive(Clone, Debug)]
pub struct Window {
    pub input: Rel,
    /// It has ids in place of positions.
    pub spec: WindowSpec,
    /// One for each call.
    pub columns: Vec<ColumnId>,
    /// The columns that break ties, in this order, even if nothing else reads them.
    pub ties: Vec<ColumnId>,
}

#[derive(Clone, Debug)]
pub struct Limit {
    pub input: Rel,
    pub order: Vec<SortColumn>,
    /// The columns that break ties, in this order.
    pub ties: Vec<ColumnId>,
    pub limit: Option<u64>,
    pub offset: u64,
}

impl Default for Rel {
    /// One row without columns.
    fn default() -> Self {
        Self::Values { columns: Vec::new(), rows: vec![Vec::new()] }
    }
}

impl Join {
    pub fn new(kind: JoinType, left: Rel, right: Rel, terms: Vec<Term>) -> Self {
        Self {
            kind,
            left,
            right,
            terms,
            mark: None,
            compared: None,
            converted: Vec::new(),
            estimated_rows: None,
        }
    }

    /// Whether it only adds columns to the left rows.
    pub fn keeps_each_row_once(&self) -> bool {
        match self.kind {
            JoinType::Mark | JoinType::NullAwareMark | JoinType::Single => true,
            _ => self.kind == JoinType::Left && self.right.has_at_most_one_row(),
        }
    }
}

impl From<Join> for Rel {
    fn from(join: Join) -> Self {
        Self::Join(join.into())
    }
}

impl Aggregate {
    /// An aggregation with one grouping set.
    pub fn new(input: Rel, keys: Vec<Definition>, calls: Vec<Call>) -> Self {
        Self { input, sets: vec![Vec::from_iter(0..keys.len())], keys, calls, may_omit_empty_group: false }
    }

    /// Adds a key to every grouping set.
    pub fn add_key(&mut self, key: Definition) {
        self.sets.iter_mut().for_each(|set| set.push(self.keys.len()));
        self.keys.push(key);
    }

    /// Whether it must give a row even if its input has none.
    pub fn has_empty_group(&self) -> bool {
        !self.may_omit_empty_group && self.sets.iter().any(Vec::is_empty)
    }

    /// The keys and the arguments.
    pub fn row_values(&self) -> impl Iterator<Item = &Definition> {
        self.keys.iter().chain(self.calls.iter().flat_map(|call| &call.arguments))
    }
}

impl Rel {
    pub fn filter(self, terms: Vec<Term>) -> Self {
        if terms.is_empty() { self } else { Self::Filter { input: self.into(), terms } }
    }

    pub fn map(self, more: Vec<Definition>) -> Self {
        match self {
            _ if more.is_empty() => self,
            Self::Map { input, mut definitions } => {
                definitions.extend(more);
                Self::Map { input, definitions }
            }
            _ => Self::Map { input: self.into(), definitions: more },
        }
    }

    /// Keeps any `count` rows.
    pub fn first_rows(self, count: u64) -> Self {
        Self::Limit(
            Limit { input: self, order: Vec::new(), ties: Vec::new(), limit: Some(count), offset: 0 }.into(),
        )
    }

    pub fn update(&mut self, change: impl FnOnce(Self) -> Self) {
        *self = change(std::mem::take(self));
    }

    pub fn inputs(&self) -> Vec<&Self> {
        match self {
            Self::Scan { .. } | Self::Values { .. } | Self::Shared { .. } => Vec::new(),
            Self::Map { input, .. } | Self::Filter { input, .. } | Self::Generate { input, .. } => {
                vec![input]
            }
            Self::Join(join) => vec![&join.left, &join.right],
            Self::Aggregate(aggregate) => vec![&aggregate.input],
            Self::Window(window) => vec![&window.input],
            Self::Limit(limit) => vec![&limit.input],
            Self::Union { branches, .. } => branches.iter().map(|(branch, _)| branch).collect(),
        }
    }

    pub fn inputs_mut(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Scan { .. } | Self::Values { .. } | Self::Shared { .. } => Vec::new(),
            Self::Map { input, .. } | Self::Filter { input, .. } | Self::Generate { input, .. } => {
                vec![input]
            }
            Self::Join(join) => vec![&mut join.left, &mut join.right],
            Self::Aggregate(aggregate) => vec![&mut aggregate.input],
            Self::Window(window) => vec![&mut window.input],
            Self::Limit(limit) => vec![&mut limit.input],
            Self::Union { branches, .. } => branches.iter_mut().map(|(branch, _)| branch).collect(),
        }
    }

    /// This operator and all below it, but not those of subplans.
    pub fn operators(&self) -> impl Iterator<Item = &Self> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|next| pending.extend(next.inputs())))
    }

    /// The columns that this operator adds to those that it passes on.
    pub fn own_columns(&self) -> Vec<ColumnId> {
        match self {
            Self::Scan { columns, .. } | Self::Values { columns, .. } | Self::Union { columns, .. } => {
                columns.clone()
            }
            Self::Shared { columns, .. } => columns.iter().map(|&(own, _)| own).collect(),
            Self::Map { definitions, .. } => definitions.iter().map(|it| it.column).collect(),
            Self::Filter { .. } | Self::Limit(_) => Vec::new(),
            Self::Generate { columns, .. } => columns.to_vec(),
            Self::Join(join) => Vec::from_iter(join.mark),
            Self::Aggregate(it) => {
                it.keys.iter().map(|key| key.column).chain(it.calls.iter().map(|call| call.column)).collect()
            }
            Self::Window(window) => window.columns.clone(),
        }
    }

    /// The inputs whose columns it passes on.
    fn visible_inputs(&self) -> Vec<&Self> {
        match self {
            Self::Aggregate(_) | Self::Union { .. } => Vec::new(),
            Self::Join(join) if !join.kind.has_right_columns() => vec![&join.left],
            _ => self.inputs(),
        }
    }

    pub fn columns(&self) -> Columns {
        let mut columns = Columns::new();
        let mut pending = vec![self];
        while let Some(next) = pending.pop() {
            columns.extend(next.own_columns());
            pending.extend(next.visible_inputs());
        }
        columns
    }

    pub fn has_column(&self, column: ColumnId) -> bool {
        self.own_columns().contains(&column) || self.visible_inputs().iter().any(|it| it.has_column(column))
    }

    /// The expressions of this operator alone.
    pub fn scalars(&self) -> Vec<&ScalarExpr> {
        match self {
            Self::Map { definitions, .. } => definitions.iter().map(|it| &it.scalar).collect(),
            Self::Filter { terms, .. } => terms.iter().map(|it| &it.scalar).collect(),
            Self::Join(join) => join.terms.iter().map(|it| &it.scalar).collect(),
            Self::Aggregate(aggregate) => aggregate.row_values().map(|it| &it.scalar).collect(),
            _ => Vec::new(),
        }
    }

    pub fn scalars_mut(&mut self) -> Vec<&mut ScalarExpr> {
        match self {
            Self::Map { definitions, .. } => definitions.iter_mut().map(|it| &mut it.scalar).collect(),
            Self::Filter { terms, .. } => terms.iter_mut().map(|it| &mut it.scalar).collect(),
            Self::Join(join) => join.terms.iter_mut().map(|it| &mut it.scalar).collect(),
            Self::Aggregate(aggregate) => {
                let arguments = aggregate.calls.iter_mut().flat_map(|call| &mut call.arguments);
                aggregate.keys.iter_mut().chain(arguments).map(|it| &mut it.scalar).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The columns that this operator alone reads.
    pub fn reads(&self) -> Columns {
        let mut columns = Columns::from_iter(self.scalars().into_iter().flat_map(scalars::reads));
        match self {
            Self::Generate { spec, .. } => columns.extend([spec.source]),
            Self::Join(join) => columns.extend(join.compared.into_iter().flatten()),
            Self::Window(window) => {
                window.spec.clone().for_each_column(|column| columns.extend([*column]));
                columns.extend(&window.ties);
            }
            Self::Limit(limit) => {
                columns.extend(limit.order.iter().map(|key| &key.column).chain(&limit.ties))
            }
            Self::Union { branches, .. } => columns.extend(branches.iter().flat_map(|(_, columns)| columns)),
            _ => {}
        }
        columns
    }

    pub fn free_columns(&self) -> Columns {
        let defined = Columns::from_iter(self.operators().flat_map(Self::own_columns));
        self.operators().flat_map(Self::reads).filter(|column| !defined.contains(column)).collect()
    }

    /// Whether it is sure to have no second row.
    pub fn has_at_most_one_row(&self) -> bool {
        match self {
            Self::Values { rows, .. } => rows.len() <= 1,
            Self::Map { input, .. } | Self::Filter { input, .. } => input.has_at_most_one_row(),
            Self::Aggregate(aggregate) => matches!(&aggregate.sets[..], [set] if set.is_empty()),
            Self::Limit(limit) => limit.limit.is_some_and(|it| it <= 1) || limit.input.has_at_most_one_row(),
            _ => false,
        }
    }

    /// Whether its rows come in the order of their files, whichever columns are read. A join loses that order, and every
    /// subquery becomes one.
    pub fn is_in_file_order(&self) -> bool {
        let keeps_order = |operator: &Self| {
            let mut nodes = operator.scalars().into_iter().flat_map(scalars::nodes);
            matches!(
                operator,
                Self::Scan { .. }
                    | Self::Values { .. }
                    | Self::Map { .. }
                    | Self::Filter { .. }
                    | Self::Union { .. }
            ) && nodes.all(|node| scalars::as_constant(node).is_none())
        };
        self.operators().all(keeps_order) && self.free_columns().is_empty()
    }

    /// Whether storing its rows for a second reader is likely to cost less than computing them again.
    pub fn is_worth_sharing(&self) -> bool {
        const MAX_COPIED_OPERATORS: usize = 32;
        self.operators().any(|it| matches!(it, Self::Aggregate(_) | Self::Window(_) | Self::Limit(_)))
            || self.operators().count() > MAX_COPIED_OPERATORS
    }
}

impl Term {
    /// A term that cannot fail.
    pub fn total(scalar: ScalarExpr, text: impl Into<String>) -> Self {
        Self { scalar, text: text.into(), can_fail: false }
    }

    pub fn reads(&self) -> Columns {
        scalars::reads(&self.scalar)
    }

    pub fn reads_only(&self, columns: &Columns) -> bool {
        self.reads().is_subset(columns)
    }

    /// A term that cannot fail, because it keeps the rows for which this one does. It may go ahead of any guard.
    pub fn weakened(&self) -> Self {
        Self::total(scalars::any(vec![scalars::fails(self.scalar.clone()), self.scalar.clone()]), &self.text)
    }

    /// Joins terms by AND.
    pub fn all(terms: &[Self]) -> Self {
        // The parts of a term that has been split all have its text.
        let mut texts = Vec::from_iter(terms.iter().map(|it| it.text.as_str()));
        texts.dedup();
        Self {
            scalar: scalars::all(terms.iter().map(|it| it.scalar.clone()).collect()),
            text: texts.join(" AND "),
            can_fail: terms.iter().any(|it| it.can_fail),
        }
    }
}
