//! Rows that the workers can produce without an exchange: one source, joined to dimension tables and filtered.
//!
//! The source and every joined dimension contribute *inputs*, which are columns with unique names. All expressions are
//! written over those inputs, and no order of evaluation is fixed yet. `pipeline` chooses one.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, Schema};
use datafusion_common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion_common::{JoinType, Result, ScalarValue};
use datafusion_expr::utils::split_conjunction_owned;
use datafusion_expr::{Expr, lit};
use tidewater_expr::{ColumnDef, JobQuery, JoinKind, MAX_DIMENSIONS, SerializedType};
use tidewater_types::ByteCount;

use crate::context::Context;
use crate::lower::{ExprLowerer, check_size, to_supported_type};
use crate::names::{UniqueNames, column, display_name};
use crate::typed::TypedExpr;
use crate::{coerce, rules};

/// A table whose files are no larger than this can be a dimension even of a smaller table.
const SMALL_TABLE: ByteCount = ByteCount::mib(1);

#[derive(Clone)]
pub struct Rows {
    pub source: Source,
    /// The source's columns.
    pub inputs: Vec<Input>,
    pub joins: Vec<JoinedRows>,
    /// Conditions of WHERE, and of the ON of inner joins. Each sees only the rows that pass the ones before it.
    pub filters: Vec<Expr>,
    /// One expression for each column of the plan.
    pub columns: Vec<Expr>,
    /// The size of the files that the source reads.
    size: ByteCount,
    names: UniqueNames,
}

#[derive(Clone)]
pub enum Source {
    /// A position among the statement's tables.
    Table(usize),
    /// The inputs are the branches' columns, by position.
    Union(Vec<Rows>),
    /// The inputs are the result of an aggregation.
    Groups(JobQuery),
}

#[derive(Clone, PartialEq)]
pub struct Input {
    pub name: String,
    pub storage: DataType,
    /// The nominal type, or `None` if it follows from the storage type.
    pub nominal: Option<DataType>,
}

#[derive(Clone)]
pub struct JoinedRows {
    pub kind: JoinKind,
    /// The build side. Its `columns` correspond to `inputs` by position.
    pub dimension: Rows,
    pub inputs: Vec<Input>,
    /// The conjuncts of the join's condition. Those of an inner join are among the filters instead.
    pub conditions: Vec<Expr>,
    /// The input that says whether a row has a match, for the kinds of join that add one.
    pub mark: Option<Input>,
}

impl Input {
    pub fn definition(&self) -> ColumnDef {
        ColumnDef { name: self.name.clone(), data_type: SerializedType(self.storage.clone()) }
    }

    pub fn of_value(name: String, value: &TypedExpr) -> Self {
        Self { name, storage: value.storage.clone(), nominal: Some(value.nominal.clone()) }
    }
}

pub fn lowerer_over<'a, 'b>(
    context: &'a Context,
    inputs: impl Iterator<Item = &'b Input> + Clone,
) -> ExprLowerer<'a> {
    let fields = inputs.clone().map(|input| Field::new(&input.name, input.storage.clone(), true));
    let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    ExprLowerer::new(context, schema).with_nominal_types(inputs.map(|input| input.nominal.clone()).collect())
}

/// Replaces the columns of an expression that have a definition.
pub fn define(expr: Expr, definitions: &HashMap<&str, Expr>) -> Result<Expr> {
    let defined = expr.transform_up(|node| match &node {
        Expr::Column(it) if let Some(definition) = definitions.get(it.name.as_str()) => {
            Ok(Transformed::yes(definition.clone()))
        }
        _ => Ok(Transformed::no(node)),
    });
    check_size(defined.data()?)
}

/// A bare NULL is stored as an integer. So that it can still take any type, it is written out wherever it is read.
pub fn is_untyped_null(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(ScalarValue::Null, _))
}

/// Converts a value to a type in which it can pass from one operator to the next.
pub fn storable(value: TypedExpr, name: &str) -> Result<TypedExpr> {
    if value.is_days() { Ok(value) } else { to_supported_type(coerce::as_duration(value)?, name) }
}

/// Converts the values that the branches of a union have in one column to their common type.
pub fn unify_branches(values: Vec<TypedExpr>, name: &str) -> Result<Vec<TypedExpr>> {
    let are_alike =
        values.iter().all(|it| it.storage == values[0].storage && it.nominal == values[0].nominal);
    let values = if are_alike { values } else { coerce::unify(coerce::reject_uuids_beside_text(values)?)? };
    values.into_iter().map(|value| storable(value, name)).collect()
}

impl Rows {
    pub fn new(source: Source, inputs: Vec<Input>, size: ByteCount) -> Self {
        let mut names = UniqueNames::default();
        inputs.iter().for_each(|input| drop(names.claim(&input.name)));
        let columns = inputs.iter().map(|input| column(&input.name)).collect();
        Self { source, inputs, joins: Vec::new(), filters: Vec::new(), columns, size, names }
    }

    pub fn of_table(context: &Context, position: usize) -> Self {
        let table = &context.tables()[position];
        let input = |field: &Arc<Field>| Input {
            name: field.name().clone(),
            storage: field.data_type().clone(),
            nominal: None,
        };
        Self::new(Source::Table(position), table.schema.fields().iter().map(input).collect(), table.size)
    }

    /// Spark converts a chain of unions pair by pair, so a string beside a date loses its time of day before it meets
    /// a timestamp. The branches so far become a union of their own wherever such a second conversion could matter.
    pub fn union_in_order(context: &Context, branches: Vec<Self>) -> Result<Self> {
        // Per column: the common type so far, and whether some branch is converted to it.
        let mut common = vec![(DataType::Null, false); branches[0].columns.len()];
        let mut earlier = Vec::new();
        for branch in branches {
            let lowerer = branch.lowerer(context);
            let mut converts_again = false;
            for ((so_far, is_converted), expr) in common.iter_mut().zip(&branch.columns) {
                // Whatever cannot be typed is reported by the union.
                let Ok(own) = lowerer.typed(expr).map(|value| value.nominal) else { continue };
                let Some(wider) = rules::wider_type(so_far, &own) else { continue };
                let is_exact = wider.is_integer()
                    || matches!(wider, DataType::Decimal128(..DECIMAL128_MAX_PRECISION, _));
                converts_again |= *is_converted && wider != *so_far && !is_exact;
                *is_converted |= [&*so_far, &own].iter().any(|it| !it.is_null() && **it != wider);
                *so_far = wider;
            }
            if converts_again {
                earlier = vec![Self::union(context, earlier)?];
            }
            earlier.push(branch);
        }
        Self::union(context, earlier)
    }

    fn union(context: &Context, branches: Vec<Self>) -> Result<Self> {
        let lowerers = Vec::from_iter(branches.iter().map(|branch| branch.lowerer(context)));
        let mut names = UniqueNames::default();
        let mut inputs = Vec::new();
        for (position, first) in branches[0].columns.iter().enumerate() {
            let name = names.claim(&display_name(first));
            if let Some(nested) = branches[0].input_of(first).filter(|input| input.storage.is_nested()) {
                // A nested column is passed on unconverted. Only a query that uses it is refused.
                inputs.push(Input { name, ..nested.clone() });
                continue;
            }
            let values = branches
                .iter()
                .zip(&lowerers)
                .map(|(branch, lowerer)| lowerer.typed(&branch.columns[position]));
            let values = unify_branches(values.collect::<Result<_>>()?, &name)?;
            inputs.push(Input::of_value(name, &values[0]));
        }
        let size = branches.iter().map(|branch| branch.size).sum();
        let is_null = |position: &usize| branches.iter().all(|it| is_untyped_null(&it.columns[*position]));
        let nulls = Vec::from_iter((0..inputs.len()).filter(is_null));
        let mut rows = Self::new(Source::Union(branches), inputs, size);
        nulls.into_iter().for_each(|position| rows.columns[position] = lit(ScalarValue::Null));
        Ok(rows)
    }

    /// Joins two sides, or returns `None` if neither can be the dimension. `condition` rewrites the join's condition,
    /// given an expression for each column of the left side and then of the right.
    pub fn join(
        context: &Context,
        join_type: JoinType,
        [left, right]: [Self; 2],
        condition: impl FnOnce(&[Expr]) -> Result<Option<Expr>>,
    ) -> Result<Option<Self>> {
        use JoinType::*;
        let right_is_dimension = match join_type {
            // An aggregation is likely to be smaller than the table that it reads.
            Inner => (right.size, !right.reads_groups()) <= (left.size, !left.reads_groups()),
            Left | LeftSemi | LeftAnti => true,
            Right | RightSemi | RightAnti => false,
            _ => return Ok(None),
        };
        let (mut rows, dimension) = if right_is_dimension { (left, right) } else { (right, left) };
        if !rows.can_join(&dimension) {
            return Ok(None);
        }
        let own = rows.columns.clone();
        let joined = match join_type {
            Inner => rows.absorb(dimension)?,
            Left | Right => rows.add_join(context, JoinKind::Left, dimension)?,
            _ => rows.add_join(context, JoinKind::Exists, dimension)?,
        };
        let both = if right_is_dimension { [own, joined].concat() } else { [joined, own].concat() };
        let condition = condition(&both)?;
        match join_type {
            Inner => rows.filters.extend(condition),
            _ => rows.last_join().conditions.extend(condition.into_iter().flat_map(split_conjunction_owned)),
        }
        match join_type {
            Inner | Left | Right => rows.columns = both,
            _ => {
                let has_match = rows.add_mark("has match");
                rows.filters.push(if matches!(join_type, LeftSemi | RightSemi) {
                    has_match
                } else {
                    !has_match
                });
            }
        }
        Ok(Some(rows))
    }

    /// Whether `dimension` can be the build side of a join to these rows.
    ///
    /// A side that is the larger of the two is left to the client, which can stream it. A dimension that is merely too
    /// large for the workers is refused when the job is planned.
    pub fn can_join(&self, dimension: &Self) -> bool {
        // An aggregation is likely to be smaller than the table that it reads.
        let is_smaller =
            if self.reads_groups() { dimension.size < self.size } else { dimension.size <= self.size };
        (is_smaller || dimension.size <= SMALL_TABLE)
            && self.joins.len() + dimension.joins.len() < MAX_DIMENSIONS
    }

    /// Adds a join without conditions. Returns the inputs that stand for the dimension's columns.
    pub fn add_join(&mut self, context: &Context, kind: JoinKind, dimension: Self) -> Result<Vec<Expr>> {
        let lowerer = dimension.lowerer(context);
        let mut inputs = Vec::new();
        for expr in &dimension.columns {
            let name = self.names.claim(&display_name(expr));
            inputs.push(match dimension.input_of(expr) {
                Some(input) => Input { name, ..input.clone() },
                None => Input::of_value(name.clone(), &storable(lowerer.typed(expr)?, &name)?),
            });
        }
        let read = |(input, expr): (&Input, &Expr)| match kind {
            JoinKind::Left if is_untyped_null(expr) => expr.clone(),
            _ => column(&input.name),
        };
        let columns = inputs.iter().zip(&dimension.columns).map(read).collect();
        self.joins.push(JoinedRows { kind, dimension, inputs, conditions: Vec::new(), mark: None });
        Ok(columns)
    }

    pub fn last_join(&mut self) -> &mut JoinedRows {
        self.joins.last_mut().expect("a join has just been added")
    }

    /// Returns the input that says whether the last join found a match.
    pub fn add_mark(&mut self, name: &str) -> Expr {
        let name = self.names.claim(name);
        self.last_join().mark = Some(Input { name: name.clone(), storage: DataType::Boolean, nominal: None });
        column(&name)
    }

    /// Adds the other side of an inner join. Its source becomes one dimension, and its joins and filters become ours.
    /// So in `FROM depots, routes, scans WHERE ...` the two dimensions are never multiplied with each other.
    ///
    /// Returns the other side's columns, over our inputs.
    fn absorb(&mut self, other: Self) -> Result<Vec<Expr>> {
        let old_names = Vec::from_iter(other.all_inputs().map(|input| input.name.clone()));
        let inputs = other.inputs.clone();
        let dimension = Self::new(other.source, other.inputs, other.size);
        let mut joins =
            vec![JoinedRows { kind: JoinKind::Inner, dimension, inputs, conditions: Vec::new(), mark: None }];
        joins.extend(other.joins);

        let mut renamed = HashMap::new();
        let inputs = joins.iter_mut().flat_map(|join| join.inputs.iter_mut().chain(&mut join.mark));
        for (input, old_name) in inputs.zip(&old_names) {
            input.name = self.names.claim(old_name);
            renamed.insert(old_name.as_str(), column(&input.name));
        }
        let rename = |exprs: Vec<Expr>| {
            exprs.into_iter().map(|expr| define(expr, &renamed)).collect::<Result<Vec<_>>>()
        };
        for mut join in joins {
            join.conditions = rename(join.conditions)?;
            self.joins.push(join);
        }
        self.filters.extend(rename(other.filters)?);
        rename(other.columns)
    }

    pub fn size(&self) -> ByteCount {
        self.size
    }

    fn reads_groups(&self) -> bool {
        matches!(self.source, Source::Groups(_))
    }

    fn all_inputs(&self) -> impl Iterator<Item = &Input> + Clone {
        self.inputs.iter().chain(self.joins.iter().flat_map(|join| join.inputs.iter().chain(&join.mark)))
    }

    /// The input that an expression names, if it is a bare column.
    fn input_of(&self, expr: &Expr) -> Option<&Input> {
        let name = &expr.try_as_col()?.name;
        self.all_inputs().find(|input| input.name == *name)
    }

    /// A lowerer that gives the types of expressions. Their positions are not yet those of any operator's columns.
    pub fn lowerer<'a>(&self, context: &'a Context) -> ExprLowerer<'a> {
        lowerer_over(context, self.all_inputs())
    }
}
