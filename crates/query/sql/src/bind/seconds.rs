//! Follows extracted seconds to the value of `lag` or `lead`, since they are an integer here and a decimal in Spark.
//!
//! They are followed by name, whatever its table. A result is bound before anything that reads it, so one pass is enough.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::rewrite::extracts_seconds;
use super::scope::is_same_name;
use crate::parse::bare_call;

/// What a statement may compute from `extract(second FROM t)`.
#[derive(Default)]
pub struct Seconds {
    names: RefCell<Vec<String>>,
    has_default: Cell<bool>,
}

impl Seconds {
    /// Whether `lag` or `lead` may read them, with a default that may have a fraction.
    pub fn have_default(&self) -> bool {
        self.has_default.get()
    }

    /// Notes a result, as it is written.
    pub(super) fn note_result(&self, name: &str, expr: &ast::Expr) {
        if self.may_be_in(expr) {
            self.names.borrow_mut().push(name.into());
        }
    }

    /// Notes that the values of one column go into another.
    pub(super) fn note_renaming(&self, old: &str, new: &str) {
        if self.may_be_named(old) {
            self.names.borrow_mut().push(new.into());
        }
    }

    /// Notes a call, as it is written.
    pub(super) fn note_call(&self, call: &ast::Function) {
        let is_whole = |number: &FunctionArg| number.to_string().parse::<i64>().is_ok();
        if matches!(call.name.to_string().to_lowercase().as_str(), "lag" | "lead")
            && let FunctionArguments::List(list) = &call.args
            && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(value)), _, default] = &list.args[..]
            && !is_whole(default)
            && self.may_be_in(value)
        {
            self.has_default.set(true);
        }
    }

    fn may_be_in(&self, expr: &ast::Expr) -> bool {
        let search = ast::visit_expressions(expr, |node| {
            let is_suspect = match node {
                ast::Expr::Identifier(name) => self.may_be_named(&name.value),
                ast::Expr::CompoundIdentifier(parts) => {
                    parts.last().is_some_and(|name| self.may_be_named(&name.value))
                }
                // With a wildcard, it need not name what it reads.
                ast::Expr::Subquery(_) => !self.names.borrow().is_empty(),
                _ => extracts_seconds(node) || bare_call(node).is_some_and(|it| self.may_be_named(&it.value)),
            };
            if is_suspect { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        search.is_break()
    }

    /// Only the last part counts, since `a.b` finds a result that is named `"a.b"`.
    fn may_be_named(&self, name: &str) -> bool {
        fn last_part(name: &str) -> &str {
            name.rsplit_once('.').map_or(name, |(_, last)| last)
        }
        self.names.borrow().iter().any(|known| is_same_name(last_part(known), last_part(name)))
    }
}
