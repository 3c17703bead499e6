//! Shows a relational plan as an indented tree, with the result at the top.

use std::fmt;

use super::{JoinSpec, JoinType, NodeId, Relation, RelationalPlan, SortColumn, WindowSpec};
use crate::query::{AggregateQuery, ColumnDef, NamedExpr};

impl fmt::Display for RelationalPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let readers = self.reader_counts();
        let mut is_shown = vec![false; self.nodes.len()];
        let mut pending = vec![(self.root(), 0)];
        while let Some((node, depth)) = pending.pop() {
            let indent = "  ".repeat(depth);
            if std::mem::replace(&mut is_shown[node], true) {
                writeln!(formatter, "{indent}Shared {node}")?;
                continue;
            }
            let label = if readers[node] > 1 { format!("Shared {node} = ") } else { String::new() };
            let rows = self.nodes[node].estimated_rows;
            writeln!(formatter, "{indent}{label}{} (about {rows} rows)", self.describe(node))?;
            pending.extend(self.nodes[node].relation.inputs().into_iter().rev().map(|it| (it, depth + 1)));
        }
        Ok(())
    }
}

impl RelationalPlan {
    /// Says in one line what a node does.
    pub fn describe(&self, node: NodeId) -> String {
        match &self.nodes[node].relation {
            Relation::Scan { name, columns, .. } => {
                format!("Scan {name}{}", clause(":", columns.iter().map(|it| it.name.clone())))
            }
            Relation::Values { .. } => "Values".into(),
            Relation::Project { filter, outputs, .. } => {
                format!("Project{}{}", clause("", names(outputs)), clause("", names(filter)))
            }
            Relation::Join { left, right, spec } => join(spec, self.columns(*left), self.columns(*right)),
            Relation::Aggregate { query, .. } => aggregate(query),
            Relation::Window { input, spec } => window(spec, self.columns(*input)),
            Relation::Sort { input, spec } => {
                let order = clause(" by", sort_keys(&spec.order, self.columns(*input)));
                let name = if spec.order.is_empty() { "Take" } else { "Sort" };
                format!("{name}{order}{}", range(spec.limit, spec.offset))
            }
            Relation::Generate { input, spec, .. } => {
                format!("Generate from {}", self.columns(*input)[spec.source].name)
            }
            Relation::UnionAll { .. } => "Union all".into(),
        }
    }
}

fn join(spec: &JoinSpec, left: &[ColumnDef], right: &[ColumnDef]) -> String {
    let kind = match spec.kind {
        JoinType::Inner if spec.keys.is_empty() => "Cross",
        JoinType::Inner => "Inner",
        JoinType::Left => "Left",
        JoinType::Full => "Full",
        JoinType::Semi => "Semi",
        JoinType::Anti => "Anti",
        JoinType::Mark => "Mark",
        JoinType::NullAwareMark => "Null-aware mark",
        JoinType::Single => "Single",
    };
    let keys = spec.keys.iter().map(|key| {
        let operator = if key.null_equals_null { "<=>" } else { "=" };
        format!("{} {operator} {}", left[key.left].name, right[key.right].name)
    });
    format!("{kind} join{}{}", clause(" on", keys), clause("", names(&spec.condition)))
}

fn aggregate(query: &AggregateQuery) -> String {
    [
        clause("", query.aggregates.iter().map(|it| it.name.clone())),
        clause("", names(&query.filter)),
        clause(" by", names(&query.keys)),
        clause("", names(&query.having)),
        clause(" order by", names(query.order.iter().map(|key| &key.expression))),
        range(query.limit, query.offset),
    ]
    .into_iter()
    .fold("Aggregate".into(), |text, part| text + &part)
}

fn window(spec: &WindowSpec, input: &[ColumnDef]) -> String {
    format!(
        "Window{}{}{}{}",
        clause("", spec.calls.iter().map(|call| call.column.name.clone())),
        clause(" partition by", spec.partition.iter().map(|&key| input[key].name.clone())),
        clause(" order by", sort_keys(&spec.order, input)),
        clause(" top", spec.top.map(|top| top.limit.to_string())),
    )
}

fn range(limit: Option<u64>, offset: u64) -> String {
    clause(" limit", limit.map(|it| it.to_string()))
        + &clause(" offset", (offset > 0).then(|| offset.to_string()))
}

fn sort_keys(order: &[SortColumn], input: &[ColumnDef]) -> impl Iterator<Item = String> {
    order.iter().map(|key| format!("{}{}", input[key.column].name, if key.descending { " DESC" } else { "" }))
}

fn names<'a>(exprs: impl IntoIterator<Item = &'a NamedExpr>) -> impl Iterator<Item = String> {
    exprs.into_iter().map(|it| it.column.name.clone())
}

/// A label and a list, or nothing if the list is empty.
fn clause(label: &str, items: impl IntoIterator<Item = String>) -> String {
    let items = Vec::from_iter(items);
    if items.is_empty() { String::new() } else { format!("{label} {}", items.join(", ")) }
}
