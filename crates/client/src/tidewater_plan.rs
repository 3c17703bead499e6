//! The planner's interface, until its crate lands.

#![allow(dead_code)]

use tidewater_model::{ByteCount, Destination, Failure, JobPlan, Member};

#[derive(Clone, Debug, Default)]
pub struct Overrides {
    pub fan_in: Option<u32>,
    pub levels: Option<u32>,
    pub task_memory: Option<ByteCount>,
    pub split_size: Option<ByteCount>,
}

pub struct Request<'a> {
    pub sql: &'a str,
    pub query: tidewater_sql::Query,
    pub source: &'a tidewater_format::Source,
    pub open: &'a dyn tidewater_format::Open,
    pub workers: &'a [Member],
    pub destination: Destination,
    pub overrides: Overrides,
}

pub struct Planned {
    pub plan: JobPlan,
    pub explanation: String,
}

pub fn plan(_: Request) -> Result<Planned, Failure> {
    Err(Failure::internal("there is no planner yet"))
}
