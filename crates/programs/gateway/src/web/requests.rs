//! The two routes that reach the cluster. The page uses them only when it is clicked.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Form};
use serde_json::{Value, json};
use tidewater_client::Error;
use tidewater_types::JobState;
use tokio::sync::Semaphore;

use super::poller::ClusterPoller;
use crate::{Gateway, User};

/// Finding the columns of an external table takes a planner process.
static TABLE_READERS: Semaphore = Semaphore::const_new(2);
const CANCEL_TRIES: u32 = 50;
const CANCEL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

type Refusal = (StatusCode, String);

#[derive(serde::Deserialize)]
pub struct TableName {
    table: String,
}

pub async fn columns(
    Extension(gateway): Extension<Arc<Gateway>>,
    Form(TableName { table }): Form<TableName>,
) -> Result<impl IntoResponse, Refusal> {
    let _permit = TABLE_READERS.acquire().await;
    let planner = gateway.planners.planner();
    let schema =
        gateway.environment.table_schema(&gateway.client, &table, &planner).await.map_err(refusal)?;
    let schema = tidewater_nested::top_level(&schema);
    let columns = schema
        .fields()
        .iter()
        .map(|it| json!({"name": it.name(), "type": tidewater_client::sql_type_name(it.data_type())}));
    Ok(([(CONTENT_TYPE, "application/json")], Value::from_iter(columns).to_string()))
}

pub async fn cancel(
    State(poller): State<Arc<ClusterPoller>>,
    Extension(gateway): Extension<Arc<Gateway>>,
    Extension(user): Extension<Arc<User>>,
    Path(id): Path<String>,
) -> Result<(), Refusal> {
    let view = poller.view();
    let job = id.parse().ok().and_then(|id| view.job(id));
    let job = &job.ok_or((StatusCode::NOT_FOUND, "There is no such job.".into()))?.summary;
    if !user.may_cancel_job_of(job.metadata.user.as_deref()) {
        return Err((StatusCode::FORBIDDEN, "A read-only token may cancel only its own user’s jobs.".into()));
    }
    tracing::info!(job = %job.id, user = user.name, "cancelling a job from the page");
    // A statement may be between two of its jobs, or have gone on to the next.
    for _ in 0..CANCEL_TRIES {
        if gateway.client.cancel_claim(job.id).await.map_err(refusal)?.is_some() {
            return Ok(());
        }
        let statement = gateway.client.statement(job.id).await.map_err(refusal)?;
        let latest = statement.as_ref().map_or(job.id, |it| it.listed_id());
        if gateway.client.cancel(latest).await.map_err(refusal)?.state != JobState::Succeeded {
            return Ok(());
        }
        if statement.is_none_or(|it| it.has_ended() || it.id == latest) {
            return Err((StatusCode::CONFLICT, "The job had already succeeded.".into()));
        }
        tokio::time::sleep(CANCEL_RETRY_INTERVAL).await;
    }
    Err((
        StatusCode::CONFLICT,
        "The statement has no work on the workers now. To cancel it, stop its client.".into(),
    ))
}

fn refusal(error: Error) -> Refusal {
    let is_final = matches!(error, Error::Failed(_));
    (
        if is_final { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::SERVICE_UNAVAILABLE },
        error.to_string(),
    )
}
