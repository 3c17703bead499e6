//! `tidewater demo`: the nightly rollup in small, from nothing to totals.

use std::time::Duration;

use tidewater_client::{Client, JobName, Options, PlanOverrides, Planner, PlannerLimits, Query};
use tidewater_datagen::{DatasetSpec, ROLLUP};
use tidewater_types::Destination;

use super::follow::Follower;
use super::run::see_through;
use crate::args::{Delivery, Demo};
use crate::error::Result;
use crate::interrupt::Interrupts;
use crate::local::Temporary;
use crate::terminal::report::describe;
use crate::terminal::rows::Format;
use crate::terminal::{count, note, print};

const PLANNER_LIMITS: PlannerLimits =
    PlannerLimits { timeout: Duration::from_secs(300), memory: crate::args::Planning::CLIENT_MEMORY };
const ROWS_PER_FILE: u64 = 1_000_000;
const PATIENCE: Duration = Duration::from_secs(30);

/// Each of the rollup's grouping sets: its key, and its value of GROUPING.
const TOTALS: [(&str, &str, u8); 3] =
    [("depots", "depot", 5), ("routes", "route_id", 3), ("customers", "customer_id", 6)];

pub async fn demo(Demo { rows, size }: Demo) -> Result<()> {
    let interrupts = Interrupts::listen()?;
    let mut temporary = Temporary::new()?;
    let scans = temporary.folder().join("scans");
    note(format!("Making {}, 30% of them at one hub.", count(rows, "sample scan")));
    interrupts
        .guard(super::scans::write(DatasetSpec { rows_per_file: ROWS_PER_FILE, ..DatasetSpec::new(1, rows) }, &scans))
        .await?;

    let cluster = interrupts.guard(temporary.start(size)).await?;
    let workers = count(cluster.slots().len() as u64, "worker");
    note(format!("Started {workers} of {} each, on this machine. Running:\n\n{ROLLUP}", cluster.memory()));
    let client = Client::new(cluster.addresses(), PATIENCE, None);
    let tables = vec![("scans".into(), scans.to_string_lossy().into())];
    let rollup = ask(&client, ROLLUP.into(), tables, Some("totals"), &interrupts).await?;
    print(describe(rollup.report()))?;

    for (title, key, level) in TOTALS {
        print(format!("\nThe busiest {title}"))?;
        let sql = format!(
            "SELECT {key}, scans, shipments, weight_g, charge FROM totals WHERE level = {level} \
             GROUP BY {key}, scans, shipments, weight_g, charge ORDER BY scans DESC LIMIT 5"
        );
        ask(&client, sql, Vec::new(), None, &interrupts).await?;
    }
    note("\nNext, try your own data: tidewater run --table t=PATH 'SELECT count(*) FROM t'");
    Ok(())
}

/// Runs a query, and saves its result or prints it.
async fn ask(
    client: &Client,
    sql: String,
    tables: Vec<(String, String)>,
    save: Option<&str>,
    interrupts: &Interrupts,
) -> Result<Follower> {
    let destination = Destination { table: save.map(String::from), copies: 3 };
    let options = Options { destination, overrides: PlanOverrides::default() };
    let prepared = interrupts
        .guard(async {
            client.prepare(Query::check(sql, tables, Planner::new(PLANNER_LIMITS)).await?, options).await
        })
        .await?;
    let name = JobName::new(None);
    let format = save.is_none().then_some(Format::Table);
    let mut follower = Follower::new(name.id, Delivery { format, ..Delivery::default() }).await?;
    see_through(client, name, Some(prepared), &mut follower, interrupts).await?;
    Ok(follower)
}
