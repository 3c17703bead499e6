//! What every kind of reduce task knows about its input.

use std::ops::Range;

use tidewater_memory::OperatorBudgets;
use tidewater_run::Buckets;
use tidewater_types::TaskError;

use crate::context::AggregationTask;
use crate::reader::ShuffleReader;
use crate::services::InputStats;

#[derive(Clone, Copy)]
pub struct ReduceContext<'a> {
    pub attempt: &'a AggregationTask<'a>,
    pub exchange: usize,
    pub budget: OperatorBudgets,
    pub input: &'a InputStats,
}

impl<'a> ReduceContext<'a> {
    /// The range's buckets, joined into spans of up to `bytes`. Each span is finished before the next.
    pub fn spans(&self, bytes: usize) -> Vec<Range<u32>> {
        self.attempt.services.plan_spans(self.input, bytes as u64)
    }

    pub fn read(&self, spans: &[Range<u32>]) -> Result<ShuffleReader<'a>, TaskError> {
        let exchange = &self.attempt.aggregation.exchanges[self.exchange];
        ShuffleReader::new(self.attempt, exchange, exchange.reduce_level(), spans, self.budget.input)
    }

    /// The buckets that the task reads, and the number of sub-buckets in each.
    pub fn buckets(&self) -> (Buckets, u32) {
        let exchange = &self.attempt.aggregation.exchanges[self.exchange];
        self.attempt.input_buckets(exchange, exchange.reduce_level())
    }
}
