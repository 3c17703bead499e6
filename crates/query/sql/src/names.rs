//! Names of columns and expressions.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion_common::tree_node::{Transformed, TreeNode};
use datafusion_common::{Column, ScalarValue};
use datafusion_expr::Expr;
use tidewater_nested::children;

const ID_SEPARATOR: char = '#';

pub fn column(name: &str) -> Expr {
    Expr::Column(Column::new_unqualified(name))
}

/// Makes a name unique within a statement, as Spark's expression ids do.
pub fn with_id(name: &str, id: usize) -> String {
    format!("{name}{ID_SEPARATOR}{id}")
}

pub fn without_id(name: &str) -> &str {
    name.rsplit_once(ID_SEPARATOR)
        .filter(|(_, id)| id.parse::<usize>().is_ok())
        .map_or(name, |(name, _)| name)
}

/// Names that differ from each other in more than case. Parquet readers cannot tell columns apart by position,
/// and some ignore case.
#[derive(Clone, Default)]
pub struct UniqueNames(HashSet<String>);

impl UniqueNames {
    /// Appends a number to a name that is taken.
    pub fn claim(&mut self, name: &str) -> String {
        let mut candidate = name.to_owned();
        let mut repeats = 0;
        while !self.0.insert(candidate.to_lowercase()) {
            repeats += 1;
            candidate = format!("{name}_{repeats}");
        }
        candidate
    }
}

/// Formats an expression roughly as it was written. DataFusion would show each literal with its type.
pub fn display_name(expr: &Expr) -> String {
    let plain = expr.clone().transform_up(|expr| {
        Ok(match &expr {
            Expr::Literal(ScalarValue::Utf8(Some(text)), _) => {
                Transformed::yes(column(&format!("'{}'", text.replace('\n', "\\n"))))
            }
            Expr::Column(it) if it.relation.is_some() => Transformed::yes(column(without_id(&it.name))),
            _ if let Some((_, operation)) = crate::spark::Dialect::of_operation(&expr) => {
                Transformed::yes(operation.clone())
            }
            // DataFusion names a call after the synonym that it was written with.
            Expr::Alias(alias) => Transformed::yes(*alias.expr.clone()),
            Expr::Literal(..) => Transformed::yes(column(&expr.human_display().to_string())),
            _ => Transformed::no(expr),
        })
    });
    plain.as_ref().map_or(expr, |plain| &plain.data).to_string()
}

/// Returns the position of an item in a list, to which it is added if it is new.
pub fn position_or_push<T: PartialEq>(items: &mut Vec<T>, item: T) -> usize {
    items.iter().position(|known| *known == item).unwrap_or_else(|| {
        items.push(item);
        items.len() - 1
    })
}

pub fn sql_type_name(data_type: &DataType) -> String {
    use DataType::*;
    match data_type {
        Int8 => "TINYINT".into(),
        Int16 => "SMALLINT".into(),
        Int32 => "INT".into(),
        Int64 => "BIGINT".into(),
        UInt8 => "TINYINT UNSIGNED".into(),
        UInt16 => "SMALLINT UNSIGNED".into(),
        UInt32 => "INT UNSIGNED".into(),
        UInt64 => "BIGINT UNSIGNED".into(),
        Float32 => "FLOAT".into(),
        Float64 => "DOUBLE".into(),
        Decimal128(precision, scale) => format!("DECIMAL({precision}, {scale})"),
        Utf8 => "STRING".into(),
        Date32 => "DATE".into(),
        Time64(_) => "TIME".into(),
        Timestamp(_, None) => "TIMESTAMP_NTZ".into(),
        Timestamp(_, Some(_)) => "TIMESTAMPTZ".into(),
        Duration(_) => "INTERVAL".into(),
        Boolean | Binary => data_type.to_string().to_uppercase(),
        List(_) | Map(..) => {
            let parts =
                Vec::from_iter(children(data_type).iter().map(|part| sql_type_name(part.data_type())));
            format!("{}<{}>", if parts.len() == 1 { "ARRAY" } else { "MAP" }, parts.join(", "))
        }
        Struct(fields) => {
            let fields =
                fields.iter().map(|field| format!("{}: {}", field.name(), sql_type_name(field.data_type())));
            format!("STRUCT<{}>", Vec::from_iter(fields).join(", "))
        }
        other => other.to_string(),
    }
}
