//! Divides a script into steps, and completes those of the Spark dialect that depend on what is in the catalog or on the disk.

use tidewater_client::{CheckedQuery, SchemaName, SessionNames, Step, Target, UTC, split_script};

use super::{QueryRun, csv_columns};
use crate::args::RunArgs;
use crate::error::Result;

/// A script in the Spark dialect has no steps if it only sets variables.
pub(super) async fn steps_of(script: &str, args: &RunArgs) -> Result<Vec<Step>> {
    let Some(mut session) = args.planning.spark_session()? else {
        return Ok(split_script(script)?
            .into_iter()
            .map(|sql| Step { sql: sql.into(), ..Step::default() })
            .collect());
    };
    session.names = SessionNames::new(&args.catalogs, &args.tables);
    session.names.current = args.current_schema.clone().unwrap_or_default();
    let (mut steps, session) = args.planning.planner().translate_script(script.into(), session).await?;
    // To a program its connection looks like a session, but each script has its own.
    if args.events {
        session.check_nothing_is_lost()?;
    }
    for step in &mut steps {
        step.time_zone.get_or_insert_with(|| args.planning.time_zone.clone().unwrap_or(UTC.into()));
    }
    Ok(steps)
}

impl QueryRun<'_> {
    /// Call this just before the step runs.
    pub(super) async fn resolved(&self, step: Step) -> Result<Step> {
        if let Some(cluster) = self.args.cluster.as_ref().filter(|_| self.current != SchemaName::default()) {
            self.environment().learn_temporary_names(&self.connect(cluster)?).await?;
        }
        match step.target.clone() {
            Target::NewFolder(location) => {
                Ok(self.environment().make_table_folder(location).await.map(|()| step)?)
            }
            Target::Csv(source) => {
                let environment = self.environment();
                let columns = environment.look_at_storage(move |_| Ok(csv_columns::of(&source)));
                Ok(step.with_columns(&columns.await??)?)
            }
            Target::Table(_) => {
                let mut query =
                    CheckedQuery::parse(step.sql.clone(), self.environment(), self.planner()).await?;
                if let Some(cluster) = self.args.cluster.as_ref().filter(|_| query.changed_path().is_none()) {
                    query.resolve_names(Some(&self.connect(cluster)?)).await?;
                }
                Ok(step.resolved(query.changed_path())?)
            }
            _ => Ok(step),
        }
    }
}
