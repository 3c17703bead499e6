//! The gateway: what `tidewater serve` puts in front of a cluster.
//!
//! It is a client like any other, and keeps nothing that the cluster does not have. So it may be
//! restarted at will, and several may serve one cluster. One port speaks Arrow Flight SQL (`flight`),
//! and the other HTTP (`web`). Both are behind one [`BearerToken`], and share one accept loop (`listen`).

mod flight;
mod listen;
mod token;
mod web;

use std::sync::Arc;

use futures::FutureExt;
use tidewater_client::{Client, PlannerLimits};
use tidewater_datasource::AllowedPaths;
use tidewater_types::JobReport;

pub use listen::GatewayListener;
pub use token::BearerToken;

pub struct Gateway {
    pub client: Client,
    pub token: BearerToken,
    /// Tables outside the cluster, by name and path. They hide any cluster table of the same name.
    pub tables: Vec<(String, String)>,
    /// Where those tables' files may really be.
    pub allowed: AllowedPaths,
    /// How many Flight SQL queries may be under way at once, from planning to the last row.
    pub max_queries: u16,
    /// For the process in which each query is planned, and is answered if it needs no job.
    pub planner_limits: PlannerLimits,
    /// Puts a report into words, so that EXPLAIN ANALYZE reads as it does on the command line.
    pub describe: fn(&JobReport) -> String,
}

impl Gateway {
    /// Serves until `stop` ends, and then gives the requests under way a little time to finish.
    /// The jobs of those that do not are cancelled.
    pub async fn serve(self, flight: GatewayListener, http: GatewayListener, stop: impl Future<Output = ()>) {
        let (gateway, stop) = (Arc::new(self), stop.shared());
        let queries = flight::QueryRegistry::new(gateway.clone());
        tokio::join!(
            flight.serve(flight::router(gateway.clone(), queries.clone()), &gateway.token, stop.clone()),
            http.serve(web::router(gateway.clone()), &gateway.token, stop)
        );
        queries.stop().await;
    }
}
