//! The catalog of tables, functions, aggregates and type names that DataFusion's SQL planner consults.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use datafusion_common::config::ConfigOptions;
use datafusion_common::{
    DFSchema, Result, ScalarValue, TableReference, internal_err, not_impl_err, plan_datafusion_err,
};
use datafusion_expr::function::{AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion_expr::planner::{ContextProvider, ExprPlanner, TypePlanner};
use datafusion_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, HigherOrderUDF, LogicalPlan, LogicalTableSource,
    PartitionEvaluator, ScalarUDF, Signature, TableSource, Volatility, WindowUDF, WindowUDFImpl, create_udf,
};
use datafusion_functions::core::planner::CoreFunctionPlanner;
use datafusion_functions::datetime::planner::DatetimeFunctionPlanner;
use datafusion_functions::unicode::planner::UnicodeFunctionPlanner;
use datafusion_functions_window::all_default_window_functions;
use datafusion_sql::planner::{NullOrdering, ParserOptions, PlannerContext, SqlToRel};
use datafusion_sql::sqlparser::ast;
use tidewater_aggregate::AggregateFunctionRef;
use tidewater_nested::{list_of, map_of};

use crate::bind::OUTER_AGGREGATE;
use crate::deferred::{DeferredFunctions, Role};
use crate::functions::ScalarFunction;
use crate::functions::lambdas::LAMBDA;
use crate::functions::spark::INLINE_VALUE;
use crate::names::with_id;
use crate::spark::{Dialect, IN_DIALECT};
use crate::statement::TableInfo;
use crate::time_zone::instant;

pub const GROUPING: &str = "grouping";
pub const PERCENTILE_CONT: &str = "percentile_cont";
/// Pads a string with spaces to a constant length, or to that of the longest constant string after it.
pub const PADDED: &str = "padded_to";
/// Like `if`, but a constant condition leaves only the branch that it picks.
pub const CHOOSE: &str = "chosen_branch";
pub const PERCENTILE_DISC: &str = "percentile_disc";
pub const MODE: &str = "mode";
/// The aggregates that depend on the order of their rows.
pub const ORDERED_AGGREGATES: [&str; 5] = ["array_agg", "collect_list", "string_agg", "first", "last"];
/// Binding writes a generator as a call of this scalar function, or of the two window functions after it.
pub const GENERATOR: &str = "generator";
pub const GENERATED_ELEMENT: &str = "generated_element";
pub const GENERATED_POSITION: &str = "generated_position";

/// These are written like aggregates, but the engine has no function of their name.
fn planned_aggregates() -> impl Iterator<Item = &'static str> {
    [GROUPING, PERCENTILE_CONT, PERCENTILE_DISC, MODE].into_iter().chain(ORDERED_AGGREGATES)
}

/// Names from other dialects for those aggregates.
const SYNONYMS: &[(&str, &str)] = &[
    ("approx_percentile", PERCENTILE_DISC),
    ("approx_quantile", PERCENTILE_DISC),
    ("collect_set", "collect_list"),
    ("group_concat", "string_agg"),
    ("list", "array_agg"),
    ("listagg", "string_agg"),
    ("percentile_approx", PERCENTILE_DISC),
    ("grouping_id", "grouping"),
    ("median", PERCENTILE_CONT),
    ("percentile", PERCENTILE_CONT),
    ("quantile_cont", PERCENTILE_CONT),
    ("quantile", PERCENTILE_DISC),
    ("quantile_disc", PERCENTILE_DISC),
];

/// This field name marks a cast to TIMESTAMP_NTZ, because TIMESTAMP has the same storage type.
pub const WITHOUT_ZONE: &str = "without zone";

pub fn canonical_name(name: &str) -> &str {
    SYNONYMS.iter().find(|(synonym, _)| *synonym == name).map_or(name, |(_, own)| own)
}

/// Rows are counted only as `count(*)`, which has an argument that a FILTER can be folded into. Values are collected only by the
/// [`ORDERED_AGGREGATES`].
fn is_callable(function: &AggregateFunctionRef) -> bool {
    ![
        AggregateFunctionRef::COUNT_ROWS,
        AggregateFunctionRef::COLLECT_ALL,
        AggregateFunctionRef::COLLECT_DISTINCT,
    ]
    .contains(function)
}

pub fn is_aggregate_name(name: &str) -> bool {
    AggregateFunctionRef::named(name).is_some_and(|it| is_callable(&it))
        || planned_aggregates().any(|planned| planned == canonical_name(name))
}

pub fn is_percentile_name(name: &str) -> bool {
    [PERCENTILE_CONT, PERCENTILE_DISC].contains(&canonical_name(name))
}

/// What the planning of one statement shares.
pub struct Context {
    tables: Vec<TableInfo>,
    /// The rows of the tables that need no scan, by position.
    pub known_rows: HashMap<usize, RecordBatch>,
    deferred: RefCell<DeferredFunctions>,
    next_id: Cell<usize>,
    /// The lengths of the columns that are a `CHAR`, by their bound expressions.
    char_lengths: RefCell<HashMap<ast::Expr, usize>>,
    options: ConfigOptions,
    /// The scalar functions that have been called. Two calls can be equal only if they share one of these.
    functions: RefCell<HashMap<&'static str, Arc<ScalarUDF>>>,
    planners: [Arc<dyn ExprPlanner>; 3],
    /// The one instant that `now()` gives throughout the statement.
    pub now: ScalarValue,
    /// The bound aggregates that were written in subqueries, and belong to enclosing queries.
    pub outer_aggregates: RefCell<Vec<ast::Expr>>,
    /// The names without a table that were found in an enclosing query, because no nearer table has such a column.
    pub outer_names: RefCell<std::collections::BTreeSet<String>>,
    /// The names that were taken for aliases, because no table has such a column.
    pub alias_names: RefCell<std::collections::BTreeSet<String>>,
    /// The dialect in which the plan is translated. A scalar operation of another one says so.
    pub dialect: Dialect,
    /// Whether an INSERT's own list of VALUES is Spark's, whose rows have a common type before any is sorted or dropped.
    pub has_inline_tables: bool,
    pub noting: std::cell::Cell<crate::column_uses::notes::Noting>,
}

impl Context {
    pub fn new(mut tables: Vec<TableInfo>, now: SystemTime) -> Self {
        for TableInfo { schema, char_columns, .. } in &mut tables {
            char_columns.extend(schema.fields().iter().filter_map(|field| {
                let length = crate::declared::char_length(field)?;
                Some(tidewater_types::CharColumn { name: field.name().clone(), length, is_field: false })
            }));
        }
        let since_1970 = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut options = ConfigOptions::default();
        // It would also drop the sorts that an enclosing LIMIT depends on.
        options.sql_parser.enable_subquery_sort_elimination = false;
        Self {
            tables,
            known_rows: HashMap::new(),
            deferred: RefCell::default(),
            next_id: Cell::new(0),
            outer_aggregates: RefCell::default(),
            outer_names: RefCell::default(),
            alias_names: RefCell::default(),
            dialect: Dialect::Tidewater,
            has_inline_tables: false,
            noting: Default::default(),
            char_lengths: RefCell::default(),
            functions: RefCell::default(),
            options,
            planners: [
                Arc::new(CoreFunctionPlanner::default()),
                Arc::new(DatetimeFunctionPlanner),
                Arc::new(UnicodeFunctionPlanner),
            ],
            now: ScalarValue::TimestampMicrosecond(Some(since_1970.as_micros() as i64), Some("UTC".into())),
        }
    }

    /// A context for another query of the same tables, at the same time.
    pub fn renewed(&self) -> Self {
        let blank = Self::new(Vec::new(), SystemTime::UNIX_EPOCH);
        Self {
            tables: self.tables.clone(),
            known_rows: self.known_rows.clone(),
            now: self.now.clone(),
            ..blank
        }
    }

    pub fn add_known_table(&mut self, name: String, rows: RecordBatch) {
        let schema = rows.schema();
        self.known_rows.insert(self.tables.len(), rows);
        self.tables.push(TableInfo {
            name,
            schema,
            size: Default::default(),
            rows: None,
            char_columns: Vec::new(),
            refused_columns: Vec::new(),
            guarding_columns: Vec::new(),
            spellings: Default::default(),
        });
    }

    pub fn tables(&self) -> &[TableInfo] {
        &self.tables
    }

    pub fn table_position(&self, name: &str) -> Result<usize> {
        let position = self.tables.iter().position(|table| table.name == name);
        position.ok_or_else(|| plan_datafusion_err!("there is no table \"{name}\""))
    }

    pub fn table(&self, name: &str) -> Result<&TableInfo> {
        Ok(&self.tables[self.table_position(name)?])
    }

    /// Returns a name that no other relation or select item of this statement has.
    pub fn new_id(&self, name: &str) -> String {
        with_id(name, self.next_id.replace(self.next_id.get() + 1))
    }

    pub fn declare_char(&self, column: ast::Expr, length: usize) {
        self.char_lengths.borrow_mut().insert(column, length);
    }

    /// The length of a bound expression that is a column of type `CHAR`.
    pub fn char_length(&self, expr: &ast::Expr) -> Option<usize> {
        let is_column = matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_));
        is_column.then(|| self.char_lengths.borrow().get(expr).copied())?
    }

    /// Plans an operation over `operands` placeholder columns, and returns the name of its deferred function.
    pub fn defer(&self, operation: ast::Expr, operands: usize, role: Role) -> Result<String> {
        let placeholders =
            (0..operands).map(|position| Field::new(position.to_string(), DataType::Null, true));
        let schema = DFSchema::try_from(Schema::new(Vec::from_iter(placeholders)))?;
        let template = self.planner().sql_to_expr(operation, &schema, &mut PlannerContext::new())?;
        let template = self.in_dialect(template.unalias_nested().data);
        Ok(self.deferred.borrow_mut().intern(template, role).into())
    }

    /// The name of the deferred function that marks its argument as an [`INLINE_VALUE`].
    pub fn inline_value(&self) -> String {
        let marker = self.get_function_meta(INLINE_VALUE).expect("it is listed");
        let template = marker.call(vec![Expr::Column(datafusion_common::Column::new_unqualified("0"))]);
        self.deferred.borrow_mut().intern(template, Role::Plain).into()
    }

    /// Makes an operation keep the dialect in which it is bound. Later steps find some calls by their names.
    fn in_dialect(&self, operation: Expr) -> Expr {
        match operation {
            _ if Dialect::current() == self.dialect => return operation,
            Expr::Column(_) | Expr::Literal(..) => return operation,
            Expr::BinaryExpr(both) if both.op == datafusion_expr::Operator::And => {
                return self.in_dialect(*both.left).and(self.in_dialect(*both.right));
            }
            Expr::ScalarFunction(call)
                if [GENERATOR, LAMBDA, OUTER_AGGREGATE, "local_as_utc"].contains(&call.name()) =>
            {
                return call.func.call(call.args.into_iter().map(|it| self.in_dialect(it)).collect());
            }
            _ => {}
        }
        let marker = self.get_function_meta(IN_DIALECT).expect("it is listed");
        marker.call(vec![datafusion_expr::lit(Dialect::current().name()), operation])
    }

    pub fn is_deferred(&self, function: &str) -> bool {
        self.deferred.borrow().get(function).is_some()
    }

    /// Plans a query that has been bound.
    pub fn plan_query(&self, query: ast::Query) -> Result<LogicalPlan> {
        self.planner().sql_statement_to_plan(ast::Statement::Query(query.into()))
    }

    fn planner(&self) -> SqlToRel<'_, Self> {
        let options = ParserOptions {
            parse_float_as_decimal: true,
            map_string_types_to_utf8view: false,
            default_null_ordering: NullOrdering::NullsLast,
            ..ParserOptions::new()
        };
        SqlToRel::new_with_options(self, options)
    }
}

impl ContextProvider for Context {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        Ok(Arc::new(LogicalTableSource::new(self.table(name.table())?.schema.clone())))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &self.planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(TypeNames {
            target: self
                .tables
                .iter()
                .find(|it| it.name == crate::change::AFFECTED_FILES)
                .map(|it| it.schema.clone()),
        }))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        let declared = |function: &ScalarFunction| {
            self.functions
                .borrow_mut()
                .entry(function.names[0])
                .or_insert_with_key(|name| declare(name))
                .clone()
        };
        self.deferred.borrow().get(name).or_else(|| ScalarFunction::named(name).map(declared))
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        let function = AggregateFunctionRef::named(name).filter(is_callable);
        let name = function.map(AggregateFunctionRef::name).or(planned_aggregates()
            .chain([GENERATED_ELEMENT, GENERATED_POSITION])
            .find(|&planned| planned == canonical_name(name)))?;
        let signature = Signature::variadic_any(Volatility::Immutable);
        Some(Arc::new(DeclaredAggregate { name, signature }.into()))
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        let function = all_default_window_functions().into_iter().find(|function| function.name() == name)?;
        Some(if name == "row_number" { Arc::new(RowNumber(function).into()) } else { function })
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        &self.options
    }

    fn udf_names(&self) -> Vec<String> {
        let listed = ScalarFunction::all().filter(|function| function.reference.is_some());
        listed.flat_map(|function| function.names).map(|name| name.to_string()).collect()
    }

    fn udaf_names(&self) -> Vec<String> {
        AggregateFunctionRef::all()
            .filter(is_callable)
            .map(AggregateFunctionRef::name)
            .chain(planned_aggregates())
            .map(String::from)
            .collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        all_default_window_functions().iter().map(|function| function.name().into()).collect()
    }
}

/// `row_number`, under a name that DataFusion does not recognize. It would take the numbers for unique even after a generator
/// has repeated them, and so leave a row's peers out of the default frame of a later window.
#[derive(Debug, PartialEq, Eq, Hash)]
struct RowNumber(Arc<WindowUDF>);

impl WindowUDFImpl for RowNumber {
    fn name(&self) -> &'static str {
        "ROW_NUMBER"
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        self.0.field(arguments)
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        internal_err!("DataFusion does not compute row_number")
    }
}

/// A scalar function gets its type later, so only its name matters here. But DataFusion turns syntax such as EXTRACT into
/// calls of its own functions, and those must match a key that calls them by name.
fn declare(name: &'static str) -> Arc<ScalarUDF> {
    tidewater_expr::functions::named(name).unwrap_or_else(|| {
        let body = Arc::new(move |_: &[_]| internal_err!("DataFusion does not compute {name}"));
        Arc::new(create_udf(name, Vec::new(), DataType::Null, Volatility::Immutable, body))
    })
}

/// The name of an aggregate. Like a deferred expression, it gets its type later.
#[derive(Debug, PartialEq, Eq, Hash)]
struct DeclaredAggregate {
    name: &'static str,
    signature: Signature,
}

impl AggregateUDFImpl for DeclaredAggregate {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Null)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("DataFusion does not compute {}", self.name)
    }
}

/// The type names that DataFusion lacks or reads otherwise. Its TIMESTAMP, in nanoseconds, ends in 2262.
#[derive(Debug)]
struct TypeNames {
    /// The columns of the table that the statement changes.
    target: Option<arrow::datatypes::SchemaRef>,
}

/// The storage type of a part of a nested type. A TIMESTAMP is an instant there, because a part has no nominal type to say so.
pub fn part_type(name: &ast::DataType) -> Result<DataType> {
    let value = ast::Value::SingleQuotedString(String::new()).into();
    let cast =
        ast::Expr::TypedString(ast::TypedString { data_type: name.clone(), value, uses_odbc_syntax: false });
    let cast = Context::new(Vec::new(), SystemTime::now()).planner().sql_to_expr(
        cast,
        &DFSchema::empty(),
        &mut PlannerContext::new(),
    )?;
    let datafusion_expr::Expr::Cast(cast) = cast else { return not_impl_err!("the type {name}") };
    match cast.field.data_type() {
        DataType::Timestamp(unit, None) if cast.field.name() != WITHOUT_ZONE => Ok(instant(*unit)),
        other => tidewater_expr::types::logical(other)
            .map_or_else(|| not_impl_err!("{name} within another type"), Ok),
    }
}

impl TypePlanner for TypeNames {
    fn plan_type_field(&self, name: &ast::DataType) -> Result<Option<FieldRef>> {
        use ast::ArrayElemTypeDef::{AngleBracket, SquareBracket};
        use ast::TimezoneInfo::{Tz, WithTimeZone, WithoutTimeZone};
        if let Some(table) = &self.target
            && let Some(column) = crate::change::column_type(name, table)?
        {
            return Ok(Some(column));
        }
        let unit_with = |digits: &Option<u64>| match digits {
            Some(0) => Ok(TimeUnit::Second),
            Some(3) => Ok(TimeUnit::Millisecond),
            None | Some(6) => Ok(TimeUnit::Microsecond),
            Some(9) => Ok(TimeUnit::Nanosecond),
            _ => not_impl_err!("the type {name}"),
        };
        let data_type = match name {
            ast::DataType::Timestamp(digits, Tz | WithTimeZone) => instant(unit_with(digits)?),
            ast::DataType::Timestamp(digits, WithoutTimeZone) | ast::DataType::TimestampNtz(digits) => {
                let local = DataType::Timestamp(unit_with(digits)?, None);
                return Ok(Some(Arc::new(Field::new(WITHOUT_ZONE, local, true))));
            }
            ast::DataType::Timestamp(None, _) | ast::DataType::Datetime(None) => {
                DataType::Timestamp(TimeUnit::Microsecond, None)
            }
            ast::DataType::Time(None, ast::TimezoneInfo::None) => DataType::Time64(TimeUnit::Microsecond),
            ast::DataType::Blob(None) | ast::DataType::Binary(None) | ast::DataType::Varbinary(None) => {
                DataType::Binary
            }
            ast::DataType::Decimal(ast::ExactNumberInfo::None)
            | ast::DataType::Numeric(ast::ExactNumberInfo::None) => DataType::Decimal128(10, 0),
            // The precision of a float counts bits.
            ast::DataType::Float(ast::ExactNumberInfo::Precision(1..=24)) => DataType::Float32,
            ast::DataType::Float(ast::ExactNumberInfo::Precision(25..=53)) => DataType::Float64,
            ast::DataType::Float(precision) if *precision != ast::ExactNumberInfo::None => {
                return not_impl_err!("the type {name}");
            }
            ast::DataType::Custom(name, modifiers) if modifiers.is_empty() => {
                match name.to_string().to_lowercase().as_str() {
                    "byte" => DataType::Int8,
                    "short" => DataType::Int16,
                    "long" => DataType::Int64,
                    "timestamp_ltz" => crate::rules::TIMESTAMP,
                    _ => return Ok(None),
                }
            }
            ast::DataType::Array(AngleBracket(element) | SquareBracket(element, None)) => {
                list_of(part_type(element)?)
            }
            ast::DataType::Map(key, value, _) => map_of(part_type(key)?, part_type(value)?),
            ast::DataType::Struct(fields, _)
                if !fields.is_empty() && fields.iter().all(|it| it.field_name.is_some()) =>
            {
                let names = fields.iter().flat_map(|field| &field.field_name).map(|name| name.value.clone());
                let types =
                    fields.iter().map(|field| part_type(&field.field_type)).collect::<Result<Vec<_>>>()?;
                crate::functions::structs::struct_type(names.collect(), types)?
            }
            ast::DataType::Array(_) | ast::DataType::Struct(..) => return not_impl_err!("the type {name}"),
            ast::DataType::HugeInt => DataType::Decimal128(38, 0),
            ast::DataType::UTinyInt => DataType::UInt8,
            ast::DataType::USmallInt => DataType::UInt16,
            ast::DataType::UBigInt => DataType::UInt64,
            _ => return Ok(None),
        };
        Ok(Some(Arc::new(Field::new("", data_type, true))))
    }
}
