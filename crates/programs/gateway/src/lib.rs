//! The gateway, which `tidewater serve` runs in front of a cluster.
//!
//! The gateway is an ordinary, stateless client of the cluster. It can be restarted at any time, and several
//! can serve one cluster. One port speaks Arrow Flight SQL (`flight`), and the other HTTP (`web`). Both
//! require the token of one of the [`Users`], and use the same accept loop (`listen`).

mod flight;
mod listen;
mod token;
mod users;
mod web;

use std::sync::Arc;

use futures::FutureExt;
use tidewater_client::{Client, PlannerPool, QueryEnvironment};
use tidewater_types::{JobReport, Priority};

use listen::ConnectionLimits;
pub use listen::GatewayListener;
pub use token::BearerToken;
pub use users::{User, Users};

pub struct Gateway {
    pub client: Client,
    /// What `--cluster` was given, for the commands that the page shows.
    pub cluster_argument: String,
    pub users: Users,
    /// The external tables, and where their files may be.
    pub environment: QueryEnvironment,
    /// The priority of a statement that asks for none, unless its user's highest is lower.
    pub priority: Priority,
    /// The variables and settings of the statements that are in the Spark dialect.
    pub spark: std::sync::Arc<tidewater_client::SparkSession>,
    /// Whether a statement is in that dialect if its connection asks for none.
    pub is_spark_by_default: bool,
    /// The limit on concurrent Flight SQL queries. A query counts from planning until its last row is read.
    pub max_queries: u16,
    /// How many queries may wait for long jobs without counting towards `max_queries`.
    pub max_long_queries: u16,
    pub planners: PlannerPool,
    /// Formats a job's report, so that EXPLAIN ANALYZE reads as it does on the command line.
    pub describe: fn(&JobReport) -> String,
}

impl Gateway {
    pub(crate) fn environment_of(&self, user: &User) -> QueryEnvironment {
        user.grants
            .as_ref()
            .map_or_else(|| self.environment.clone(), |grants| self.environment.restricted_to(grants))
    }

    /// Serves until `stop` completes, and then gives running requests a grace period. The jobs of those that
    /// do not finish in it are cancelled.
    pub async fn serve(self, flight: GatewayListener, http: GatewayListener, stop: impl Future<Output = ()>) {
        let gateway = Arc::new(self);
        let stop = stop.shared();
        let queries = flight::QueryRegistry::new(gateway.clone());
        tokio::join!(
            flight.serve(
                flight::router(gateway.clone(), queries.clone()),
                ConnectionLimits::FLIGHT,
                &gateway.users,
                stop.clone(),
                queries.drain()
            ),
            http.serve(web::router(gateway.clone()), ConnectionLimits::WEB, &gateway.users, stop, async {})
        );
        queries.stop().await;
    }
}
