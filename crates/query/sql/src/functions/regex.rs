//! Functions of regular expressions. Only DuckDB has options, so a pattern with options is DuckDB's in any function.

use arrow::datatypes::DataType;
use datafusion_common::{Result, plan_err};
use tidewater_expr::Engine;
use tidewater_expr::kernels::{self, Kernel};
use tidewater_expr::regex::{check, is_anchored};

use super::Call;
use crate::typed::TypedExpr;

pub(super) fn like(call: Call) -> Result<TypedExpr> {
    is_match(&call, Engine::Spark)
}

pub(super) fn matches(call: Call) -> Result<TypedExpr> {
    is_match(&call, Engine::DuckDb)
}

fn is_match(call: &Call, engine: Engine) -> Result<TypedExpr> {
    let 2..=3 = call.args.len() else { return call.mismatch() };
    Search::new(call, engine, 2)?.by(kernels::REGEXP_LIKE, [])
}

/// Lowers the operator `~`, or `~*`.
pub fn operator(text: TypedExpr, pattern: TypedExpr, ignores_case: bool) -> Result<TypedExpr> {
    if ![&text, &pattern].iter().all(|it| it.storage.is_string() || it.storage.is_null()) {
        return plan_err!("~ cannot take {} and {}", text.storage, pattern.storage);
    }
    let options = if ignores_case { "i" } else { "" }.into();
    Search { text, pattern, engine: Engine::DuckDb, options }.by(kernels::REGEXP_LIKE, [])
}

pub(super) fn extract(call: Call) -> Result<TypedExpr> {
    let 2..=3 = call.args.len() else { return call.mismatch() };
    Search::new(&call, Engine::Spark, 3)?.by(kernels::REGEXP_EXTRACT, [number(&call, 2, 1)?])
}

pub(super) fn extract_all(call: Call) -> Result<TypedExpr> {
    let 2..=3 = call.args.len() else { return call.mismatch() };
    Search::new(&call, Engine::Spark, 3)?.by(kernels::REGEXP_EXTRACT_ALL, [number(&call, 2, 1)?])
}

pub(super) fn split(call: Call) -> Result<TypedExpr> {
    let 2..=3 = call.args.len() else { return call.mismatch() };
    Search::new(&call, Engine::Spark, 3)?.by(kernels::REGEXP_SPLIT, [number(&call, 2, -1)?])
}

/// DuckDB's `string_split`, whose separator is plain text.
pub(super) fn string_split(call: Call) -> Result<TypedExpr> {
    let [text, separator] = &call.args[..] else { return call.mismatch() };
    let Some(separator) = separator.text() else {
        return plan_err!("the separator of string_split must be a constant");
    };
    let escaped =
        separator.chars().flat_map(|it| it.is_ascii_punctuation().then_some('\\').into_iter().chain([it]));
    split(call.with(vec![text.clone(), TypedExpr::constant(String::from_iter(escaped))?]))
}

pub(super) fn count(call: Call) -> Result<TypedExpr> {
    let 2..=4 = call.args.len() else { return call.mismatch() };
    Search::new(&call, Engine::Spark, 3)?.by(kernels::REGEXP_COUNT, [number(&call, 2, 1)?])
}

pub(super) fn instr(call: Call) -> Result<TypedExpr> {
    match call.args.len() {
        2 | 4..=6 => Search::new(&call, Engine::Spark, 4)?
            .by(kernels::REGEXP_INSTR, [number(&call, 2, 1)?, number(&call, 3, 1)?, number(&call, 5, 0)?]),
        3 => plan_err!(
            "the third argument of regexp_instr is a group in Spark: to search from a position, also give the \
             occurrence, as in regexp_instr(s, pattern, start, 1)"
        ),
        _ => call.mismatch(),
    }
}

pub(super) fn replace(call: Call) -> Result<TypedExpr> {
    let ([_, pattern, replacement] | [_, pattern, replacement, _]) = &call.args[..] else {
        return call.mismatch();
    };
    let written = replacement.text();
    let engine = if written.as_deref().is_some_and(has_spark_group) { Engine::Spark } else { Engine::DuckDb };
    if call.args.len() == 3 && !is_anchored(&pattern.text().unwrap_or_default(), engine)? {
        return plan_err!(
            "regexp_replace replaces every match in Spark and only the first in DuckDB: add a fourth argument, \
             'g' for every match or '' for the first"
        );
    }
    let search = Search::new(&call, engine, 3)?;
    if let Some(pattern) = pattern.text() {
        check(&pattern, search.engine, &search.options, written.as_deref())?;
    }
    search.by(kernels::REGEXP_REPLACE, [replacement.clone()])
}

fn has_spark_group(replacement: &str) -> bool {
    let unescaped = replacement.replace(r"\\", "").replace(r"\$", "");
    unescaped.split('$').skip(1).any(|rest| rest.starts_with(|it: char| it == '{' || it.is_ascii_digit()))
}

fn number(call: &Call, position: usize, default: i64) -> Result<TypedExpr> {
    match call.args.get(position) {
        Some(number) if number.storage.is_integer() || number.storage.is_null() => {
            number.clone().cast(&DataType::Int64)
        }
        Some(_) => call.mismatch(),
        None => TypedExpr::constant(default),
    }
}

/// The operands that all the kernels start with.
struct Search {
    text: TypedExpr,
    pattern: TypedExpr,
    engine: Engine,
    options: String,
}

impl Search {
    fn new(call: &Call, engine: Engine, options_position: usize) -> Result<Self> {
        let (engine, options) = match call.args.get(options_position).map(TypedExpr::text) {
            None => (engine, String::new()),
            Some(Some(options)) => (Engine::DuckDb, options),
            Some(None) => return plan_err!("the options of {} must be a constant, such as 'i'", call.name),
        };
        Ok(Self { text: call.args[0].clone(), pattern: call.args[1].clone(), engine, options })
    }

    /// A bad constant is refused before anything runs.
    fn by(self, kernel: Kernel, others: impl IntoIterator<Item = TypedExpr>) -> Result<TypedExpr> {
        let Self { text, pattern, engine, options } = self;
        if options.contains('g') && kernel.name() != kernels::REGEXP_REPLACE.name() {
            return plan_err!("only regexp_replace takes the option 'g'");
        }
        check(&pattern.text().unwrap_or_default(), engine, &options, None)?;
        let operands = [text, pattern, TypedExpr::constant(engine.name())?, TypedExpr::constant(options)?];
        TypedExpr::call(kernel.name(), operands.into_iter().chain(others).collect())
    }
}
