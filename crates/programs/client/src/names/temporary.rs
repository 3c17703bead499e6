//! The schema that holds one session's temporary tables and views.
//!
//! They are ordinary ones in every other way. The leader drops the schema if its lease runs out.

use std::sync::OnceLock;
use std::time::Duration;

use tidewater_control::protocol::{ClientRequest, NameRequest};
use tidewater_types::{JobId, NameAction, NameChange, ObjectKind, TEMPORARY_PREFIX};
use tokio::time::{sleep, timeout};

use crate::Client;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
const CLOSING_TIMEOUT: Duration = Duration::from_secs(2);

pub struct TemporarySchema {
    pub id: u64,
    /// Whether another process has created the schema, and will close it.
    is_inherited: bool,
    /// The client that renews the lease.
    keeper: OnceLock<Client>,
}

impl TemporarySchema {
    pub fn new(inherited: Option<u64>) -> Self {
        let id = inherited.unwrap_or_else(rand::random);
        Self { id, is_inherited: inherited.is_some(), keeper: OnceLock::new() }
    }

    fn name(&self) -> String {
        format!("{TEMPORARY_PREFIX}{:016x}", self.id)
    }

    pub(crate) fn qualify(&self, name: &str) -> String {
        format!("{}.{}", self.name(), name.to_lowercase())
    }

    pub(crate) fn may_have_tables(&self) -> bool {
        self.is_inherited || self.keeper.get().is_some()
    }

    /// Renews the lease until the process ends.
    pub fn keep_alive(&self, client: &Client) {
        if self.keeper.set(client.clone()).is_ok() {
            let (client, request) = (client.clone(), ClientRequest::KeepSchema(self.name()));
            tokio::spawn(async move {
                loop {
                    sleep(RENEWAL_INTERVAL).await;
                    let _ = client.leader.call(&request).await;
                }
            });
        }
    }

    /// Drops the tables, which would otherwise stay until the lease runs out. This is best effort.
    pub async fn close(&self) {
        let Some(client) = self.keeper.get().filter(|_| !self.is_inherited) else { return };
        let action = NameAction::Drop { kind: ObjectKind::Schema, cascades: true };
        let dropping = async {
            let (as_of, change) = (client.cluster().await?.as_of, NameChange { name: self.name(), action });
            let request = NameRequest { id: JobId(rand::random()), as_of, change };
            client.leader.call(&ClientRequest::ChangeName(request.into())).await
        };
        let _ = timeout(CLOSING_TIMEOUT, dropping).await;
    }
}
