//! The relational plan of a statement: what it computes, with every name, type and subquery resolved.
//!
//! A plan is a list of nodes, each of which reads earlier ones. The last is the result. A node with several readers,
//! such as a CTE that is used twice, is computed once. Columns are referred to by position.
//!
//! Rows have no order, except those of the last node if it is a sort or an ordered aggregation.

mod display;
mod generate;
mod join;
mod sources;
mod window;

use arrow::datatypes::{DataType, SchemaRef};
use serde::{Deserialize, Serialize};
use tidewater_types::{Failure, ensure_valid};

pub use self::generate::GenerateSpec;
pub use self::join::{JoinKey, JoinSpec, JoinType};
pub use self::sources::{TableRead, batch_of_values};
pub use self::window::{
    Frame, FrameBound, FrameRow, PartitionTop, Ranking, SortColumn, WindowCall, WindowFunction, WindowSpec,
};
use crate::kernels::json;
use crate::query::{AggregateQuery, ColumnDef, NamedExpr, schema_of};
use crate::scalar::{Literal, Operation, ScalarExpr};

/// A position in [`RelationalPlan::nodes`].
pub type NodeId = usize;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RelationalPlan {
    pub nodes: Vec<Node>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub relation: Relation,
    /// The columns of its output.
    pub columns: Vec<ColumnDef>,
    /// A guess from the sizes of the tables, which can be wrong by any factor.
    pub estimated_rows: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    /// Some columns of a table, in the table's order and with its names and types. There may be none. A scan has one
    /// reader, whose filter can prune it.
    Scan {
        /// The client's number for the table.
        table: usize,
        name: String,
        columns: Vec<ColumnDef>,
    },
    /// There may be no rows, or no columns.
    Values {
        columns: Vec<ColumnDef>,
        rows: Vec<Vec<Literal>>,
    },
    /// Computes `outputs`, of which there may be none, for the rows that pass `filter`.
    Project {
        input: NodeId,
        filter: Option<NamedExpr>,
        outputs: Vec<NamedExpr>,
    },
    /// A scalar subquery that does not refer to the enclosing query is a [`JoinType::Single`] with neither keys nor a
    /// condition. It lies directly below the node that reads its value.
    Join {
        left: NodeId,
        right: NodeId,
        spec: JoinSpec,
    },
    /// The query's `columns` are those of the input.
    Aggregate {
        input: NodeId,
        query: Box<AggregateQuery>,
    },
    Window {
        input: NodeId,
        spec: WindowSpec,
    },
    Sort {
        input: NodeId,
        spec: SortSpec,
    },
    Generate {
        input: NodeId,
        spec: GenerateSpec,
        kept_columns: usize,
    },
    /// All inputs have the same types. The first gives the names.
    UnionAll {
        inputs: Vec<NodeId>,
    },
}

/// ORDER BY, LIMIT and OFFSET. Ties are put in the order of all the input's columns, so every run keeps the same rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortSpec {
    /// Without any keys, any rows will do as long as every run takes the same ones.
    pub order: Vec<SortColumn>,
    pub limit: Option<u64>,
    pub offset: u64,
    /// The output has this many of the input's first columns. The others are there only to be sorted by.
    pub kept_columns: usize,
}

impl RelationalPlan {
    /// Adds a node whose inputs are in the plan already.
    pub fn push(&mut self, relation: Relation, estimated_rows: u64) -> NodeId {
        let columns = relation.output_columns(&self.nodes);
        self.nodes.push(Node { relation, columns, estimated_rows });
        self.root()
    }

    /// One of the functions that it calls and that the workers of the release before lack.
    pub fn new_function(&self) -> Option<&str> {
        fn within(scalar: &ScalarExpr) -> Option<&str> {
            let ScalarExpr::Apply(operation, operands) = scalar else { return None };
            let own = match operation {
                Operation::Call(name) => {
                    name.strip_prefix("spark.").filter(|_| json::ALL.iter().any(|it| it.name() == name))
                }
                Operation::Transform(lambda) => within(lambda),
                _ => None,
            };
            own.or_else(|| operands.iter().find_map(within))
        }
        let mut expressions = self.nodes.iter().flat_map(|node| match &node.relation {
            Relation::Project { filter, outputs, .. } => Vec::from_iter(filter.iter().chain(outputs)),
            Relation::Join { spec, .. } => Vec::from_iter(&spec.condition),
            Relation::Aggregate { query, .. } => query.expressions().collect(),
            _ => Vec::new(),
        });
        expressions.find_map(|it| within(&it.scalar))
    }

    pub fn root(&self) -> NodeId {
        self.nodes.len() - 1
    }

    pub fn columns(&self, node: NodeId) -> &[ColumnDef] {
        &self.nodes[node].columns
    }

    pub fn result_schema(&self) -> SchemaRef {
        schema_of(self.columns(self.root()))
    }

    /// How many times each node is read by others.
    pub fn reader_counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.nodes.len()];
        self.nodes.iter().flat_map(|node| node.relation.inputs()).for_each(|input| counts[input] += 1);
        counts
    }

    /// Validates the plan: each node must fit the columns of its inputs.
    pub fn check(&self) -> Result<(), Failure> {
        ensure_valid(!self.nodes.is_empty(), "it has no nodes")?;
        for (position, node) in self.nodes.iter().enumerate() {
            let earlier = &self.nodes[..position];
            let reads_earlier = node.relation.inputs().iter().all(|&input| input < position);
            ensure_valid(reads_earlier, "a node reads one that does not come before it")?;
            ensure_valid(node.relation.fits(earlier), "a node does not fit the columns of its inputs")?;
            if let Relation::Aggregate { query, .. } = &node.relation {
                query.check()?;
            }
            let has_its_columns = node.columns == node.relation.output_columns(earlier);
            ensure_valid(has_its_columns, "a node does not produce the columns that it declares")?;
        }
        Ok(())
    }
}

impl Relation {
    pub fn inputs(&self) -> Vec<NodeId> {
        match self {
            Self::Scan { .. } | Self::Values { .. } => Vec::new(),
            Self::Project { input, .. }
            | Self::Aggregate { input, .. }
            | Self::Window { input, .. }
            | Self::Generate { input, .. }
            | Self::Sort { input, .. } => vec![*input],
            Self::Join { left, right, .. } => vec![*left, *right],
            Self::UnionAll { inputs } => inputs.clone(),
        }
    }

    pub fn output_columns(&self, nodes: &[Node]) -> Vec<ColumnDef> {
        let columns_of = |outputs: &[NamedExpr]| outputs.iter().map(|it| it.column.clone()).collect();
        match self {
            Self::Scan { columns, .. } | Self::Values { columns, .. } => columns.clone(),
            Self::Project { outputs, .. } => columns_of(outputs),
            Self::Join { left, right, spec } => {
                spec.output_columns(&nodes[*left].columns, &nodes[*right].columns)
            }
            Self::Aggregate { query, .. } => columns_of(&query.select),
            Self::Window { input, spec } => spec.output_columns(&nodes[*input].columns),
            Self::Sort { input, spec } => nodes[*input].columns[..spec.kept_columns].to_vec(),
            Self::Generate { input, spec, kept_columns } => {
                spec.output_columns(&nodes[*input].columns, *kept_columns)
            }
            Self::UnionAll { inputs } => nodes[inputs[0]].columns.clone(),
        }
    }

    fn fits(&self, nodes: &[Node]) -> bool {
        let columns = |node: &NodeId| &nodes[*node].columns[..];
        let types = |columns: &[ColumnDef]| Vec::from_iter(columns.iter().map(|it| it.data_type.0.clone()));
        match self {
            Self::Scan { .. } => true,
            Self::Values { columns, rows } => {
                let types = types(columns);
                rows.iter().all(|row| row.iter().map(Literal::data_type).eq(&types))
            }
            Self::Project { input, filter, outputs } => {
                filter.iter().all(|filter| filter.column.data_type.0 == DataType::Boolean)
                    && filter.iter().chain(outputs).all(|it| it.fits(columns(input)))
            }
            Self::Join { left, right, spec } => spec.fits(columns(left), columns(right)),
            Self::Aggregate { input, query } => types(&query.columns) == types(columns(input)),
            Self::Window { input, spec } => spec.fits(columns(input)),
            Self::Sort { input, spec } => spec.fits(columns(input)),
            Self::Generate { input, spec, kept_columns } => spec.fits(columns(input), *kept_columns),
            Self::UnionAll { inputs } => {
                !inputs.is_empty() && inputs.iter().all(|it| types(columns(it)) == types(columns(&inputs[0])))
            }
        }
    }
}

impl SortSpec {
    /// Whether a planner could have made this sort for an input with these columns.
    pub fn fits(&self, input: &[ColumnDef]) -> bool {
        self.kept_columns <= input.len()
            && self.order.iter().all(|key| key.column < input.len())
            && self.limit.unwrap_or(0).max(self.offset) <= i64::MAX as u64
    }
}
