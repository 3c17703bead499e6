//! What a request asks for besides its SQL.

use tidewater_planner::PlanOverrides;
use tidewater_types::OutputDestination;

#[derive(Clone, Debug)]
pub struct JobOptions {
    pub destination: OutputDestination,
    pub overrides: PlanOverrides,
}
