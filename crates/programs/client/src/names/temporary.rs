//! The schema that holds one session's temporary tables and views.
//!
//! They are ordinary ones in every other way. The leader drops the schema if its lease runs out. A session
//! creates its schema only once, so from then on it can resolve no name, and none can come to mean a lasting table.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_control::protocol::{ClientRequest, NameRequest};
use tidewater_types::{Definition, JobId, NameAction, NameChange, ObjectKind, TEMPORARY_PREFIX};
use tokio::time::{sleep, timeout};

use super::Listing;
use crate::{Client, QueryEnvironment, Result};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
const CLOSING_TIMEOUT: Duration = Duration::from_secs(2);

pub struct TemporarySchema {
    pub id: u64,
    /// Whether another process has created the schema, and will close it.
    is_inherited: bool,
    /// The client that renews the lease.
    keeper: OnceLock<Client>,
    /// See [`QueryEnvironment::learn_temporary_names`].
    pub(crate) names: Mutex<Vec<String>>,
}

impl QueryEnvironment {
    /// After USE, a temporary table hides one of the current schema, so call this before each statement. No other session can
    /// change these names.
    pub async fn learn_temporary_names(&self, client: &Client) -> Result<()> {
        if let Some(schema) = self.temporary.as_ref().filter(|it| it.is_open()) {
            let relations = Listing::of(client, self).await?.relations;
            *schema.names.lock() =
                relations.into_iter().filter(|it| it.is_temporary).map(|it| it.name).collect();
        }
        Ok(())
    }
}

impl TemporarySchema {
    pub fn new(inherited: Option<u64>) -> Self {
        let id = inherited.unwrap_or_else(rand::random);
        Self { id, is_inherited: inherited.is_some(), keeper: OnceLock::new(), names: Mutex::default() }
    }

    fn name(&self) -> String {
        format!("{TEMPORARY_PREFIX}{:016x}", self.id)
    }

    pub(crate) fn qualify(&self, name: &str) -> String {
        format!("{}.{}", self.name(), name.to_lowercase())
    }

    /// Returns the schema's name, once it has been created.
    pub(crate) fn session(&self) -> Option<String> {
        self.is_open().then(|| self.name())
    }

    pub fn is_open(&self) -> bool {
        self.is_inherited || self.keeper.get().is_some()
    }

    /// Creates the schema unless that has been done, and renews its lease until the process ends.
    pub async fn open(&self, client: &Client) -> Result<()> {
        if self.is_open() {
            return Ok(());
        }
        self.change(client, NameAction::Define { definition: Definition::Schema, replaces: true }).await?;
        if self.keeper.set(client.clone()).is_ok() {
            let (client, request) = (client.clone(), ClientRequest::KeepSchema(self.name()));
            tokio::spawn(async move {
                loop {
                    sleep(RENEWAL_INTERVAL).await;
                    let _ = client.leader.call(&request).await;
                }
            });
        }
        Ok(())
    }

    /// Drops the tables, which would otherwise stay until the lease runs out. This is best effort.
    pub async fn close(&self) {
        let Some(client) = self.keeper.get().filter(|_| !self.is_inherited) else { return };
        let action = NameAction::Drop { kind: ObjectKind::Schema, cascades: true };
        let _ = timeout(CLOSING_TIMEOUT, self.change(client, action)).await;
    }

    async fn change(&self, client: &Client, action: NameAction) -> Result<()> {
        let as_of = client.cluster().await?.as_of;
        let change = NameChange { name: self.name(), action };
        let request = NameRequest {
            id: JobId(rand::random()),
            as_of,
            change,
            scope: Default::default(),
            finishes: None,
        };
        client.leader.call(&ClientRequest::ChangeName(request.into())).await.map(drop)
    }
}
