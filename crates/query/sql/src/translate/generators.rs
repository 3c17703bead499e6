//! Translates the two forms in which [binding](crate::bind) passes a generator, such as UNNEST, through DataFusion's planner.

use arrow::datatypes::DataType;
use datafusion_common::{Result, internal_err, not_impl_err};
use datafusion_expr::{Expr, LogicalPlan, lit};
use tidewater_expr::kernels::nested::direction;
use tidewater_expr::relation::{
    Frame, FrameBound, GenerateSpec, JoinType, Ranking, SortColumn, WindowCall, WindowFunction, WindowSpec,
};

use super::ordered::sort_key;
use super::sequence::SequenceKey;
use super::{Rows, Scope, Translator, Value};
use crate::ScalarFunction;
use crate::algebra::{ColumnId, Join, Rel, Window};
use crate::context::{GENERATED_ELEMENT, GENERATED_POSITION, GENERATOR};
use crate::functions::reshape::untyped_like;
use crate::parts::as_part_of;
use crate::typed::TypedExpr;
use crate::unnest;

impl Translator<'_> {
    /// A generator in FROM is a join whose condition is a call of [`GENERATOR`], and then the condition that was written.
    pub(super) fn joined_generator(&mut self, join: &datafusion_expr::Join) -> Result<Option<Rows>> {
        let (first, on) = match &join.filter {
            Some(Expr::BinaryExpr(both)) => (Some(&*both.left), Some(&*both.right)),
            other => (other.as_ref(), None),
        };
        let arguments = match first {
            Some(Expr::ScalarFunction(call)) if call.name() == GENERATOR => &call.args,
            _ => return Ok(None),
        };
        let (mut rows, scope) = self.generator_input(&join.left)?;
        // An outer join filters each row's elements as if they were a subquery.
        let preserved = join.join_type.is_outer().then(|| std::mem::take(&mut rows.rel));
        let Rows { mut rel, values, sequence, .. } = self.generate(rows, &scope, arguments)?;
        if let Some(on) = on {
            self.filter(&mut rel, &Scope { schema: join.schema.clone(), values: values.clone() }, on, "ON")?;
        }
        if let Some(left) = preserved {
            rel = unnest::join(&mut self.plan, Join::new(JoinType::Left, left, rel, Vec::new()), None);
        }
        Ok(Some(Rows { sequence, ..Rows::unordered(rel, values) }))
    }

    /// A generator in a select list is one or two window functions.
    pub(super) fn selected_generator(&mut self, window: &datafusion_expr::Window) -> Result<Option<Rows>> {
        let part_of = |expr: &Expr| {
            let Expr::WindowFunction(call) = expr.clone().unalias() else { return None };
            Some((
                [GENERATED_ELEMENT, GENERATED_POSITION].iter().position(|&it| it == call.fun.name())?,
                call.params.args,
            ))
        };
        let Some(parts) = window.window_expr.iter().map(part_of).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let (rows, scope) = self.generator_input(&window.input)?;
        let mut rows = self.generate(rows, &scope, &parts[0].1)?;
        let generated = rows.values.split_off(rows.values.len() - 2);
        rows.values.extend(parts.iter().map(|&(part, _)| generated[part].clone()));
        Ok(Some(rows))
    }

    /// A list of the elements of several rows has those of each row together. So the rows' sequence must tell all of them apart,
    /// even equal ones: it gets a hash of each row, and the row's number among its equals.
    fn generator_input(&mut self, input: &LogicalPlan) -> Result<(Rows, Scope)> {
        let (mut rows, scope) = self.input(input)?;
        rows.sequence = rows.order_in_spark();
        let columns =
            if self.collects_in_sequence { self.tie_columns(input, &mut rows)? } else { Vec::new() };
        if columns.is_empty() {
            return Ok((rows, scope));
        }
        let key = |&column: &ColumnId| {
            (TypedExpr::column(column, self.plan.data_type(column)), direction(false, false))
        };
        let hash = ScalarFunction::named("md5")
            .expect("it is listed")
            .lower(vec![sort_key(columns.iter().map(key).collect())?], &self.context.now)?;
        let hash = self.plan.define(&mut rows.rel, hash.scalar, "hash of the row", hash.storage);
        let number = self.plan.add_column("number among equal rows", DataType::Int64);
        let call = WindowCall {
            column: self.plan.columns[number].clone(),
            function: WindowFunction::Ranking(Ranking::RowNumber),
            frame: Frame { start: FrameBound::Unbounded, end: FrameBound::Unbounded },
        };
        // With all the columns in its partition, the window lets any filter pass to the scan.
        let spec = WindowSpec { partition: columns, order: Vec::new(), calls: vec![call], top: None };
        rows.rel =
            Rel::Window(Window { input: rows.rel, spec, columns: vec![number], ties: Vec::new() }.into());
        rows.sequence.extend([hash, number].map(|it| SequenceKey::from(ascending(it))));
        Ok((rows, scope))
    }

    /// The rows have the values of the input, an element and its position.
    fn generate(&mut self, input: Rows, scope: &Scope, arguments: &[Expr]) -> Result<Rows> {
        let [source, is_outer] = arguments else { return internal_err!("a generator is not bound") };
        let Rows { mut rel, mut values, mut order, mut sequence } = input;
        let source = self.value(&mut rel, scope, source)?;
        let original = GenerateSpec::element_type(&source.typed.storage);
        let (column, source) = self.store(&mut rel, &source)?;
        let Some(element) = GenerateSpec::element_type(&source.typed.storage) else {
            return not_impl_err!("generating rows from {}", source.name);
        };
        let columns = [("element", element), ("position", DataType::Int64)].map(|(part, data_type)| {
            let name = format!("{part} of {}", source.name);
            let column = self.plan.add_column(&name, data_type.clone());
            values.push(Value {
                typed: as_part_of(&source.typed, TypedExpr::column(column, &data_type)),
                name,
            });
            column
        });
        if let Some(original) = original {
            let element = values.len() - 2;
            values[element] = values[element].map(|typed| untyped_like(typed, &original))?;
        }
        let spec = GenerateSpec { source: column, is_outer: *is_outer == lit(true) };
        if !order.is_empty() {
            order.push(ascending(columns[1]));
        }
        sequence.push(ascending(columns[1]).into());
        Ok(Rows { rel: Rel::Generate { input: rel.into(), spec, columns }, values, order, sequence })
    }
}

pub(super) fn ascending(column: ColumnId) -> SortColumn {
    SortColumn { column, descending: false, nulls_first: false }
}
