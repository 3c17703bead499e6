//! What a program's tasks need, in the terms of the memory policy.

use tidewater_sql::Query;
use tidewater_types::{ByteCount, FixedNeeds, MapNeeds, Shares, TaskBudget};

use crate::overhead::Overhead;
use crate::{Program, Purpose};

/// What is left of a worker's memory for a `task`, once the job's code and the query's overhead are set aside.
pub fn task_budget(task: ByteCount, query: &Query, reads_s3: bool) -> TaskBudget {
    let overhead = ByteCount(Overhead::of(query).bytes());
    let program_text = ByteCount(query.footprint().program_text as u64);
    TaskBudget::new(task, FixedNeeds { has_expressions: query.computes(), program_text, reads_s3, overhead })
}

impl Program {
    pub fn map_shares(&self) -> Shares {
        let columns = self.query.columns().fields().len();
        self.budget.map(MapNeeds {
            columns,
            dictionaries: self.input_dictionaries,
            combines: self.map_combines,
        })
    }

    pub fn merge_shares(&self, purpose: Purpose) -> Shares {
        self.budget.merge(purpose == Purpose::Distinct && self.sends_only_rows())
    }

    pub fn reduce_shares(&self, purpose: Purpose) -> Shares {
        let result_columns = self.query.result_schema().fields().len();
        match purpose {
            Purpose::Distinct => self.budget.distinct(self.routes_by_value()),
            Purpose::Group if self.query.is_ordered() => self.budget.group_to_order(),
            Purpose::Group => self.budget.group(result_columns),
            Purpose::Order => self.budget.order(result_columns),
        }
    }
}
