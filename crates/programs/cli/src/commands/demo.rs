//! `tidewater demo`, which runs a small version of the nightly rollup on a temporary cluster.

use std::time::Duration;

use tidewater_client::{
    CheckedQuery, Client, JobIdentity, JobOptions, LastStep, PlanOverrides, Planner, PlannerLimits,
    QueryEnvironment, QueryStep,
};
use tidewater_datagen::{DatasetSpec, ROLLUP};
use tidewater_types::OutputDestination;

use super::monitor::JobMonitor;
use super::run::run_job;
use crate::args::{DeliveryArgs, DemoArgs};
use crate::error::Result;
use crate::interrupt::Interrupts;
use crate::local::{ClusterKind, TemporaryCluster};
use crate::terminal::report::describe;
use crate::terminal::rows::Format;
use crate::terminal::{count, note, print};

const PLANNING_TIMEOUT: Duration = Duration::from_secs(300);
const ROWS_PER_FILE: u64 = 1_000_000;
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);

/// The title, the key and the value of GROUPING for each of the rollup's grouping sets.
const TOTALS: [(&str, &str, u8); 3] =
    [("depots", "depot", 5), ("routes", "route_id", 3), ("customers", "customer_id", 6)];

pub async fn demo(DemoArgs { rows, size }: DemoArgs) -> Result<()> {
    let interrupts = Interrupts::listen()?;
    let mut temporary = TemporaryCluster::new()?;
    let scans = temporary.folder().join("scans");
    note(format!("Making {}, 30% of them at one hub.", count(rows, "sample scan")));
    interrupts
        .guard(super::scans::write(
            DatasetSpec { rows_per_file: ROWS_PER_FILE, ..DatasetSpec::new(1, rows) },
            &scans,
        ))
        .await?;

    let cluster = interrupts.guard(temporary.start(size, ClusterKind::Demo)).await?;
    let workers = count(cluster.workers().len() as u64, "worker");
    note(format!("Started {workers} of {} each, on this machine. Running:\n\n{ROLLUP}", cluster.memory()));
    let client = cluster.connect(None, &Default::default(), LEADER_TIMEOUT)?;
    let tables = vec![("scans".into(), scans.to_string_lossy().into())];
    let rollup = run_query(&client, ROLLUP.into(), tables, Some("totals"), &interrupts).await?;
    print(describe(rollup.report()))?;

    for (title, key, level) in TOTALS {
        print(format!("\nThe busiest {title}"))?;
        let sql = format!(
            "SELECT {key}, scans, shipments, weight_g, charge FROM totals WHERE level = {level} \
             GROUP BY {key}, scans, shipments, weight_g, charge ORDER BY scans DESC LIMIT 5"
        );
        run_query(&client, sql, Vec::new(), None, &interrupts).await?;
    }
    note("\nNext, try your own data: tidewater run --table t=PATH 'SELECT count(*) FROM t'");
    Ok(())
}

/// Runs a query, and saves its result or prints it.
async fn run_query(
    client: &Client,
    sql: String,
    tables: Vec<(String, String)>,
    save: Option<&str>,
    interrupts: &Interrupts,
) -> Result<JobMonitor> {
    let destination = OutputDestination::new(save.map(String::from), 3);
    let options = JobOptions { destination, overrides: PlanOverrides::default() };
    let planning = async {
        let environment = QueryEnvironment::unrestricted(tables);
        let limits =
            PlannerLimits { timeout: PLANNING_TIMEOUT, memory: crate::args::PlanningArgs::client_memory() };
        let mut query = CheckedQuery::check(sql, environment, Planner::new(limits)).await?;
        query.advance(client, &options).await
    };
    let QueryStep::Last(LastStep::FinalJob(prepared)) = interrupts.guard(planning).await? else {
        unreachable!("each of the demo's queries is one job");
    };
    let name = JobIdentity::new(None);
    let format = save.is_none().then_some(Format::Table);
    let mut monitor = JobMonitor::new(name.id, DeliveryArgs { format, ..DeliveryArgs::default() }).await?;
    run_job(client, name, Some(prepared), &mut monitor, interrupts).await?;
    Ok(monitor)
}
