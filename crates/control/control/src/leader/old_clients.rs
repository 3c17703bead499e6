//! Gives the saves of a client of format version 10 the condition that it cannot state.
//!
//! Such a client does not say that it has read the table which it replaces. But it keeps that table open until the
//! save, and reuses its few connections for all its requests. So a save is taken to have read a table that is open on
//! one of the same connections. If that guess is wrong, the save fails only when it races another change to the table.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_types::{JobId, SaveMode, TableState};

use crate::context::ControlContext;
use crate::event::ConnectionId;
use crate::protocol::{ClientRequest, LEASE_DURATION, ReadTarget, ReaderId};

const MAX_READERS: usize = 1024;
const MAX_CALLERS: usize = 12;

#[derive(Default)]
pub(super) struct OldClients {
    readers: BTreeMap<ReaderId, OpenTable>,
}

struct OpenTable {
    /// The table's state when this leader first heard from the reader.
    state: TableState,
    expires_at: Duration,
    /// What is known to belong to the reader's process, with the latest at the back.
    callers: VecDeque<Caller>,
}

#[derive(Clone, Copy, PartialEq)]
enum Caller {
    Connection(ConnectionId),
    Upload(JobId),
}

impl OldClients {
    /// Records what a request shows about its client, and adds the condition if it is a save.
    pub fn amend(&mut self, cx: &ControlContext, connection: ConnectionId, request: &mut ClientRequest) {
        self.readers.retain(|_, open| cx.uptime < open.expires_at);
        let connection = Caller::Connection(connection);
        let tables = &cx.catalog.tables;
        match request {
            ClientRequest::Open { what: ReadTarget::Table(name), reader } => {
                self.hold(cx, *reader, name, connection)
            }
            &mut ClientRequest::Renew { version, reader } => match tables.name_of(version) {
                Some(name) => self.hold(cx, reader, name, connection),
                None => _ = self.readers.remove(&reader),
            },
            ClientRequest::Close { reader, .. } => _ = self.readers.remove(reader),
            ClientRequest::Upload(upload) => {
                let own = self.readers.values_mut().filter(|open| open.callers.contains(&connection));
                own.for_each(|open| open.add(Caller::Upload(upload.id)));
            }
            ClientRequest::Publish { id, name: Some(name), mode, .. } => {
                self.add_condition(cx, name, &[connection, Caller::Upload(*id)], mode)
            }
            ClientRequest::Submit(submission) => {
                let destination = &mut submission.plan.destination;
                if let Some(name) = &destination.table {
                    self.add_condition(cx, name, &[connection], &mut destination.mode);
                }
            }
            _ => {}
        }
    }

    fn hold(&mut self, cx: &ControlContext, reader: ReaderId, name: &str, connection: Caller) {
        let has_room = self.readers.len() < MAX_READERS || self.readers.contains_key(&reader);
        let Some(state) = cx.catalog.tables.state_of(name).filter(|_| has_room) else { return };
        let expires_at = cx.uptime + LEASE_DURATION;
        let open =
            self.readers.entry(reader).or_insert(OpenTable { state, expires_at, callers: VecDeque::new() });
        open.expires_at = expires_at;
        open.add(connection);
    }

    fn add_condition(&self, cx: &ControlContext, name: &str, callers: &[Caller], mode: &mut SaveMode) {
        let Some(version) = cx.catalog.tables.named(name).filter(|_| *mode == SaveMode::Replace) else {
            return;
        };
        let own = self.readers.values().filter(|open| callers.iter().any(|it| open.callers.contains(it)));
        if let Some(read) = own.map(|open| open.state).filter(|state| state.version == version.0).min() {
            *mode = SaveMode::ReplaceUnchanged(read);
        }
    }
}

impl OpenTable {
    fn add(&mut self, caller: Caller) {
        self.callers.retain(|known| *known != caller);
        if self.callers.len() == MAX_CALLERS {
            self.callers.pop_front();
        }
        self.callers.push_back(caller);
    }
}
