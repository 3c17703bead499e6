//! Translates the two forms in which [binding](crate::bind) passes a generator, such as UNNEST, through DataFusion's planner.

use arrow::datatypes::DataType;
use datafusion_common::{Result, internal_err, not_impl_err};
use datafusion_expr::{Expr, lit};
use tidewater_expr::relation::{GenerateSpec, JoinType, SortColumn};

use super::{Rows, Scope, Translator, Value};
use crate::algebra::{Join, Rel};
use crate::context::{GENERATED_ELEMENT, GENERATED_POSITION, GENERATOR};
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
        let (mut rows, scope) = self.input(&join.left)?;
        // An outer join filters each row's elements as if they were a subquery.
        let preserved = join.join_type.is_outer().then(|| std::mem::take(&mut rows.rel));
        let Rows { mut rel, values, .. } = self.generate(rows, &scope, arguments)?;
        if let Some(on) = on {
            self.filter(&mut rel, &Scope { schema: join.schema.clone(), values: values.clone() }, on, "ON")?;
        }
        if let Some(left) = preserved {
            rel = unnest::join(&mut self.plan, Join::new(JoinType::Left, left, rel, Vec::new()), None);
        }
        Ok(Some(Rows::unordered(rel, values)))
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
        let (rows, scope) = self.input(&window.input)?;
        let mut rows = self.generate(rows, &scope, &parts[0].1)?;
        let generated = rows.values.split_off(rows.values.len() - 2);
        rows.values.extend(parts.iter().map(|&(part, _)| generated[part].clone()));
        Ok(Some(rows))
    }

    /// The rows have the values of the input, an element and its position.
    fn generate(&mut self, input: Rows, scope: &Scope, arguments: &[Expr]) -> Result<Rows> {
        let [source, is_outer] = arguments else { return internal_err!("a generator is not bound") };
        let Rows { mut rel, mut values, mut order } = input;
        let source = self.value(&mut rel, scope, source)?;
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
        let spec = GenerateSpec { source: column, is_outer: *is_outer == lit(true) };
        if !order.is_empty() {
            order.push(SortColumn { column: columns[1], descending: false, nulls_first: false });
        }
        Ok(Rows { rel: Rel::Generate { input: rel.into(), spec, columns }, values, order })
    }
}
