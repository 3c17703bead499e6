//! The memory budgets of a plan's tasks. The policy itself is in the `types` crate.

use tidewater_sql::AggregateQuery;
use tidewater_types::{ByteCount, MapRequirements, OperatorBudgets, QueryRequirements, TaskBudget};

use crate::overhead::QueryOverhead;
use crate::{ExchangeKind, PhysicalPlan};

/// The budget that remains of a `task`'s memory after the job's code and the query's overhead are subtracted.
pub fn task_budget(task: ByteCount, query: &AggregateQuery, reads_s3: bool) -> TaskBudget {
    let overhead = ByteCount(QueryOverhead::of(query).bytes());
    let program_text = ByteCount(query.footprint().program_text as u64);
    TaskBudget::new(
        task,
        QueryRequirements {
            has_expressions: query.has_computed_expressions(),
            program_text,
            reads_s3,
            overhead,
        },
    )
}

impl PhysicalPlan {
    pub fn map_budget(&self) -> OperatorBudgets {
        let columns = self.query.columns().fields().len();
        self.budget.map(MapRequirements {
            columns,
            dictionaries: self.input_dictionaries,
            combines: self.map_combines,
        })
    }

    pub fn merge_budget(&self, kind: ExchangeKind) -> OperatorBudgets {
        self.budget.merge(kind == ExchangeKind::Distinct && self.sends_only_rows())
    }

    pub fn reduce_budget(&self, kind: ExchangeKind) -> OperatorBudgets {
        let result_columns = self.query.result_schema().fields().len();
        match kind {
            ExchangeKind::Distinct => self.budget.distinct(self.routes_by_value()),
            ExchangeKind::Group if self.query.is_ordered() => self.budget.group_to_order(),
            ExchangeKind::Group => self.budget.group(result_columns),
            ExchangeKind::Order => self.budget.order(result_columns),
        }
    }
}
