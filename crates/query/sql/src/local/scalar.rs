//! Scalar expressions in a local plan. Each is lowered as it would be for a worker, and then wrapped as one
//! DataFusion function of the columns and subqueries that it reads.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::{DataFusionError, Result, ScalarValue, plan_datafusion_err};
use datafusion_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use tidewater_expr::{ColumnDef, NamedExpr, ScalarEvaluator, ScalarExpr, SerializedType, kernels};

use crate::coerce;
use crate::context::Context;
use crate::lower::ExprLowerer;
use crate::names::{UniqueNames, column};
use crate::operators::{carry_days, with_balanced_days};
use crate::time_zone;
use crate::typed::{CALENDAR_DURATION, TypedExpr};

/// An expression that DataFusion can evaluate, with its two types.
#[derive(Clone, Debug, PartialEq)]
pub struct Value {
    pub expr: Expr,
    /// What plans and error messages call it.
    pub name: String,
    pub storage: DataType,
    pub nominal: DataType,
    /// Whether this is an interval that is known to have no months, so that a duration can stand for it.
    pub has_no_months: bool,
}

impl Value {
    pub fn new(expr: Expr, name: &str, storage: DataType, nominal: DataType) -> Self {
        Self { expr, name: name.into(), storage, nominal, has_no_months: false }
    }

    /// Turns an interval without months into a duration, which can be returned, aggregated and ordered.
    pub fn as_duration(&self) -> Result<Self> {
        if !self.has_no_months {
            return Ok(self.clone());
        }
        self.map(|interval| {
            let has_days = interval.nominal == CALENDAR_DURATION;
            let duration = interval.through(kernels::INTERVAL_LENGTH)?;
            Ok(match has_days {
                true => coerce::with_calendar_days(duration, !time_zone::is_utc()),
                false if time_zone::is_fixed_offset() => duration,
                // Only its field of days follows the calendar.
                false => duration.mixed(None),
            })
        })
    }

    /// Gives equal lengths of time one form, because Arrow compares intervals field by field.
    pub fn normalized(&self) -> Result<Self> {
        let value = self.as_duration()?;
        match value.storage == CALENDAR_DURATION && value.nominal == CALENDAR_DURATION {
            true => value.map(carry_days),
            false => Ok(value),
        }
    }

    /// Applies a step of lowering, such as a cast.
    pub fn map(&self, step: impl FnOnce(TypedExpr) -> Result<TypedExpr>) -> Result<Self> {
        let mut operands = Operands::default();
        let typed = step(operands.typed(self))?;
        operands.wrap(typed, &self.name)
    }

    /// Applies a step of lowering that takes several values, and returns as many.
    pub fn map_all(
        values: &[Self],
        step: impl FnOnce(Vec<TypedExpr>) -> Result<Vec<TypedExpr>>,
    ) -> Result<Vec<Self>> {
        let mut operands = Operands::default();
        let typed = step(values.iter().map(|value| operands.typed(value)).collect())?;
        typed.into_iter().zip(values).map(|(typed, value)| operands.wrap(typed, &value.name)).collect()
    }

    /// Returns an expression that is true for the same rows as this condition, and false or NULL for the others.
    pub fn into_filter(mut self) -> Result<Expr> {
        if let Expr::ScalarFunction(call) = &mut self.expr
            && let Some(LoweredFunction { input, expr, signature, .. }) = call.func.inner().downcast_ref()
        {
            let evaluator = ScalarEvaluator::testing(input, expr)
                .map_err(|failure| DataFusionError::External(failure.into()))?;
            let function = LoweredFunction {
                input: input.clone(),
                expr: expr.clone(),
                evaluator,
                signature: signature.clone(),
            };
            call.func = Arc::new(function.into());
        }
        Ok(self.expr)
    }

    /// Reports the failure of a constant, which folding has left alone. Any other value passes.
    pub fn check_constant(&self) -> Result<()> {
        fn evaluate(expr: &Expr) -> Result<Option<ArrayRef>> {
            let Expr::ScalarFunction(call) = expr else {
                return expr.as_literal().map(ScalarValue::to_array).transpose();
            };
            let operands = call.args.iter().map(evaluate).collect::<Result<Option<Vec<_>>>>()?;
            let function = call.func.inner().downcast_ref::<LoweredFunction>();
            let values =
                function.zip(operands).map(|(function, operands)| function.evaluator.evaluate(1, operands));
            values.transpose().map_err(|failure| plan_datafusion_err!("{failure}"))
        }
        evaluate(&self.expr).map(drop)
    }

    /// Casts two values to the type in which they are compared.
    pub fn compared(left: Self, right: Self) -> Result<[Self; 2]> {
        let both = Self::map_all(&[left, right], coerce::unify_compared)?;
        Ok(both.try_into().expect("there is one for each operand"))
    }
}

/// The values that an expression reads. To the lowered expression, they are its input columns.
#[derive(Default)]
pub struct Operands {
    values: Vec<Value>,
    fields: Vec<Field>,
    names: UniqueNames,
}

impl Operands {
    /// Returns the column by which an expression that is given to [`Self::lowerer`] reads the value.
    pub fn column_for(&mut self, value: Value) -> Expr {
        let position =
            self.values.iter().position(|known| *known == value).unwrap_or_else(|| self.push(value));
        column(self.fields[position].name())
    }

    pub fn lowerer<'a>(&self, context: &'a Context) -> ExprLowerer<'a> {
        let nominal_types = self.values.iter().map(|value| Some(value.nominal.clone())).collect();
        ExprLowerer::new(context, Arc::new(Schema::new(self.fields.clone())))
            .with_nominal_types(nominal_types)
    }

    /// Returns the same columns with durations in place of the intervals without months, if there are such intervals.
    pub fn with_durations(&self) -> Result<Option<Self>> {
        if !self.values.iter().any(|value| value.has_no_months) {
            return Ok(None);
        }
        let values = self.values.iter().map(Value::as_duration).collect::<Result<Vec<_>>>()?;
        let fields = self
            .fields
            .iter()
            .zip(&values)
            .map(|(field, it)| field.clone().with_data_type(it.storage.clone()));
        Ok(Some(Self { fields: fields.collect(), values, names: UniqueNames::default() }))
    }

    fn push(&mut self, value: Value) -> usize {
        self.fields.push(Field::new(self.names.claim(&value.name), value.storage.clone(), true));
        self.values.push(value);
        self.values.len() - 1
    }

    /// A constant stays one, so that casts of it are folded.
    pub fn typed(&mut self, value: &Value) -> TypedExpr {
        let constant = value.expr.as_literal().and_then(|literal| TypedExpr::constant(literal.clone()).ok());
        let typed = constant.unwrap_or_else(|| TypedExpr::column(self.push(value.clone()), &value.storage));
        typed.with_nominal(value.nominal.clone())
    }

    /// Turns a lowered expression over these operands into one that DataFusion can evaluate.
    pub fn wrap(&self, typed: TypedExpr, name: &str) -> Result<Value> {
        let typed = with_balanced_days(typed)?;
        let expr = match &typed.scalar {
            ScalarExpr::Column(position) => self.values[*position].expr.clone(),
            ScalarExpr::Literal(literal) => lit(literal.value()?),
            ScalarExpr::Apply(..) => self.call(&typed, name)?,
        };
        let has_no_months = match typed.scalar {
            ScalarExpr::Column(position) => self.values[position].has_no_months,
            _ => typed.storage == CALENDAR_DURATION && !coerce::may_have_months(&typed),
        };
        Ok(Value { has_no_months, ..Value::new(expr, name, typed.storage, typed.nominal) })
    }

    fn call(&self, typed: &TypedExpr, name: &str) -> Result<Expr> {
        let mut is_read = vec![false; self.values.len()];
        typed.scalar.mark_columns(&mut is_read);
        let read = Vec::from_iter((0..is_read.len()).filter(|&position| is_read[position]));
        let scalar = typed.scalar.map_columns(&|position| read.binary_search(&position).ok());
        let column_def = |name: &str, storage: &DataType| ColumnDef {
            name: name.into(),
            data_type: SerializedType(storage.clone()),
        };
        let expr = NamedExpr {
            column: column_def(name, &typed.storage),
            scalar: scalar.expect("every column is read"),
        };
        let input = Vec::from_iter(
            read.iter().map(|&at| column_def(self.fields[at].name(), &self.values[at].storage)),
        );
        let signature = match input.len() {
            0 => Signature::nullary(Volatility::Immutable),
            count => Signature::any(count, Volatility::Immutable),
        };
        let evaluator = ScalarEvaluator::new(&input, &expr)
            .map_err(|failure| DataFusionError::External(failure.into()))?;
        let function = ScalarUDF::from(LoweredFunction { input, expr, evaluator, signature });
        Ok(function.call(read.iter().map(|&position| self.values[position].expr.clone()).collect()))
    }
}

struct LoweredFunction {
    input: Vec<ColumnDef>,
    expr: NamedExpr,
    evaluator: ScalarEvaluator,
    signature: Signature,
}

impl ScalarUDFImpl for LoweredFunction {
    fn name(&self) -> &str {
        &self.expr.column.name
    }

    /// DataFusion takes two expressions of one name for the same, such as two casts of a column.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        let mut hasher = DefaultHasher::new();
        format!("{:?}", self.expr).hash(&mut hasher);
        let arguments = Vec::from_iter(arguments.iter().map(|it| it.schema_name().to_string()));
        Ok(format!("{}#{:x}({})", self.name(), hasher.finish(), arguments.join(", ")))
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.expr.column.data_type.0.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.into_iter().map(|operand| operand.into_array(call.number_rows));
        let values = self.evaluator.evaluate(call.number_rows, columns.collect::<Result<_>>()?);
        values.map(ColumnarValue::Array).map_err(|failure| DataFusionError::External(failure.into()))
    }
}

impl std::fmt::Debug for LoweredFunction {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.expr.fmt(out)
    }
}

impl PartialEq for LoweredFunction {
    fn eq(&self, other: &Self) -> bool {
        self.expr == other.expr
    }
}

impl Eq for LoweredFunction {}

impl Hash for LoweredFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}
