//! Lets go of what nobody is using any more: retired versions, unfetched results and abandoned uploads.
//!
//! Leases are the leader's alone and cost no log entries. A new leader cannot know who held one, so it
//! acts as if everything had just been renewed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::{Failure, JobId};

use crate::catalog::{Command, Standing, refusal};
use crate::context::Context;
use crate::protocol::{LEASE, Reader, Version};

/// Time for a job's own client to open a result that another job replaces straight away.
const RETIRED_KEPT: Duration = Duration::from_secs(2);
/// How long an unnamed result waits for a reader, unless more than [`MOST_UNNAMED`] newer ones do.
const UNNAMED_KEPT: Duration = Duration::from_secs(600);
const MOST_UNNAMED: usize = 256;
const MOST_LEASES: usize = 4096;

pub(super) struct Leases {
    /// With when each runs out.
    readers: BTreeMap<(Version, Reader), Duration>,
    uploads: BTreeMap<JobId, Duration>,
    /// Versions up to this one may have readers from an earlier term, until that time.
    inherited: (Version, Duration),
    /// Since when each version without a name has had its present standing.
    noticed: BTreeMap<Version, (Standing, Duration)>,
    /// Proposed to be forgotten, so no lease can be given.
    forgetting: BTreeSet<Version>,
}

impl Leases {
    pub fn new(cx: &Context) -> Self {
        Self {
            readers: BTreeMap::new(),
            uploads: BTreeMap::new(),
            inherited: (cx.catalog.version, cx.awake + LEASE),
            noticed: BTreeMap::new(),
            forgetting: BTreeSet::new(),
        }
    }

    /// Begins or renews a lease. Says whether the version is still there.
    pub fn hold(&mut self, cx: &Context, version: Version, reader: Reader) -> Result<bool, Failure> {
        if cx.catalog.tables.get(version).is_none() || self.forgetting.contains(&version) {
            return Ok(false);
        }
        if self.readers.len() >= MOST_LEASES && !self.readers.contains_key(&(version, reader)) {
            return Err(refusal(format!("{MOST_LEASES} readers have tables open: try again later")));
        }
        self.readers.insert((version, reader), cx.awake + LEASE);
        Ok(true)
    }

    pub fn close(&mut self, version: Version, reader: Reader) {
        self.readers.remove(&(version, reader));
    }

    pub fn renew_upload(&mut self, cx: &Context, id: JobId) {
        self.uploads.insert(id, cx.awake + LEASE);
    }

    pub fn expire(&mut self, cx: &mut Context) {
        self.readers.retain(|_, until| cx.awake < *until);
        let uploads = cx.catalog.jobs.unfinished();
        self.uploads =
            uploads.map(|id| (id, self.uploads.get(&id).copied().unwrap_or(cx.awake + LEASE))).collect();
        let now = cx.awake;
        for (&id, _) in self.uploads.iter().filter(|(_, until)| now >= **until) {
            cx.propose(&Command::Abandon(id));
        }
        self.expire_versions(cx);
    }

    fn expire_versions(&mut self, cx: &mut Context) {
        let (tables, jobs) = (&cx.catalog.tables, &cx.catalog.jobs);
        self.noticed
            .retain(|&version, (was, _)| tables.get(version).is_some_and(|table| table.standing == *was));
        self.forgetting.retain(|&version| tables.get(version).is_some() && !jobs.pins(version));
        let (mut commands, mut forget, mut unnamed) = (Vec::new(), Vec::new(), 0);
        for (version, table) in tables.iter().rev().filter(|(_, table)| table.standing != Standing::Named) {
            let age = cx.awake - self.noticed.entry(version).or_insert((table.standing, cx.awake)).1;
            if table.standing == Standing::Unnamed {
                unnamed += 1;
                if age >= UNNAMED_KEPT || (unnamed > MOST_UNNAMED && age >= LEASE) {
                    commands.push(Command::Release(table.made_by));
                }
            } else if age >= RETIRED_KEPT && !self.may_be_read(cx, version) && !jobs.pins(version) {
                forget.push(version);
            }
        }
        if !forget.is_empty() {
            self.forgetting.extend(&forget);
            commands.push(Command::Forget(forget));
        }
        for command in commands {
            cx.propose(&command);
        }
    }

    fn may_be_read(&self, cx: &Context, version: Version) -> bool {
        (version <= self.inherited.0 && cx.awake < self.inherited.1)
            || self.readers.range((version, Reader(0))..=(version, Reader(u64::MAX))).next().is_some()
    }
}
