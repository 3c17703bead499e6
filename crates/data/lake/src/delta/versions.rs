//! The versions of a Delta table, and their times.

use std::collections::BTreeSet;

use delta_kernel::snapshot::SnapshotRef;
use serde_json::Value;
use tidewater_datasource::parallel_map_with;
use tidewater_types::{Failure, FailureKind, Moment};

use super::engine::DeltaEngine;
use crate::description::{parse_time_ms, time_text};
use crate::{HistoryEntry, storage};

impl DeltaEngine {
    /// Returns the names in the log's folder, with their times.
    fn list_log(&self) -> Result<Vec<(String, i64)>, Failure> {
        let failed = |error| self.failure(error);
        let folder = self.url.join(&format!("{}/", super::LOG_FOLDER)).expect("the name is plain");
        let mut files = Vec::new();
        for file in
            self.engine.storage_handler().list_from(&folder.join("0").expect("so is this")).map_err(failed)?
        {
            let file = file.map_err(failed)?;
            let name = file.location.as_str().strip_prefix(folder.as_str());
            files.extend(name.map(|name| (name.to_owned(), file.last_modified)));
        }
        Ok(files)
    }

    /// Returns the version of the oldest checkpoint that is whole.
    pub(super) fn oldest_checkpoint(&self) -> Result<Option<SnapshotRef>, Failure> {
        let version_of = |(name, _): (String, i64)| name.split_once(".checkpoint.")?.0.parse::<u64>().ok();
        for version in BTreeSet::from_iter(self.list_log()?.into_iter().filter_map(version_of)) {
            match self.snapshot_at(version) {
                // A clean-up has deleted a part of it, or its commit.
                Err(failure) if failure.kind != FailureKind::Faults => {}
                snapshot => return snapshot.map(Some),
            }
        }
        Ok(None)
    }

    /// Returns each version whose commit the log still has, with the time of its file. As in Spark, each is later than the one before.
    pub(super) fn commit_times(&self) -> Result<Vec<(u64, i64)>, Failure> {
        let commit =
            |(name, time_ms): (String, i64)| Some((name.strip_suffix(".json")?.parse().ok()?, time_ms));
        let mut commits = Vec::<(u64, i64)>::from_iter(self.list_log()?.into_iter().filter_map(commit));
        commits.sort_unstable();
        let mut last = i64::MIN;
        for (_, time) in &mut commits {
            last = (*time).max(last + 1);
            *time = last;
        }
        Ok(commits)
    }

    /// Returns the actions of a commit that must still be in the log.
    pub(super) fn all_actions(
        &self,
        version: u64,
    ) -> Result<impl Iterator<Item = Result<Value, Failure>>, Failure> {
        self.actions_if_kept(version)?.ok_or_else(|| {
            Failure::invalid(format!(
                "the log of the Delta table {} no longer has commit {version}",
                self.name
            ))
        })
    }

    /// Returns `None` only if the commit's file does not exist, as after a clean-up of the log.
    pub(super) fn actions_if_kept(
        &self,
        version: u64,
    ) -> Result<Option<impl Iterator<Item = Result<Value, Failure>>>, Failure> {
        let location = self.locate(&format!("{}/{version:020}.json", super::LOG_FOLDER))?;
        let Some(commit) = storage::read_if_exists(&self.allowed, &location, None)? else { return Ok(None) };
        super::counted_commits::check_count(&commit, version)?;
        let damaged = move |error| {
            Failure::data(format!("the Delta table {} has a damaged commit {version}: {error}", self.name))
        };
        let actions = serde_json::Deserializer::from_reader(std::io::Cursor::new(commit)).into_iter();
        Ok(Some(actions.map(move |it| it.map_err(damaged))))
    }

    /// Returns the first action of a commit that is wanted, or `None` if it has none or is no longer in the log.
    pub(super) fn find_action(
        &self,
        version: u64,
        is_wanted: impl Fn(&Value) -> bool,
    ) -> Result<Option<Value>, Failure> {
        let mut actions = self.actions_if_kept(version)?.into_iter().flatten();
        actions.find(|action| action.as_ref().map_or(true, &is_wanted)).transpose()
    }

    /// Returns what a commit says about itself, which is null if it says nothing or is no longer in the log.
    pub(super) fn commit_info(&self, version: u64) -> Result<Value, Failure> {
        let found = self.find_action(version, |action| action.get("commitInfo").is_some())?;
        Ok(found.map_or(Value::Null, |mut action| action["commitInfo"].take()))
    }

    /// The latest comes first.
    pub(crate) fn history(&self, limit: usize) -> Result<Vec<HistoryEntry>, Failure> {
        let commits = Vec::from_iter(self.commit_times()?.into_iter().rev().take(limit));
        let entry = |&(version, time_ms): &(u64, i64), (): &mut ()| {
            let info = self.commit_info(version)?;
            let text = |key: &str| info[key].as_str().map(String::from);
            Ok(HistoryEntry {
                version: version as i64,
                time_ms: info["inCommitTimestamp"].as_i64().unwrap_or(time_ms),
                operation: text("operation"),
                engine: text("engineInfo").or(text("clientVersion")),
                details: info.to_string(),
            })
        };
        parallel_map_with(&commits, || (), entry)
    }

    pub(super) fn version_at(&self, moment: &Moment) -> Result<u64, Failure> {
        let refuse =
            |why: String| Failure::invalid(format!("the Delta table {} has no version {why}", self.name));
        let time_ms = match moment {
            Moment::Version(text) => {
                return text.parse().map_err(|_| refuse(format!("\"{text}\": it must be a number")));
            }
            Moment::Time(text) => parse_time_ms(text)?,
        };
        let has_own_times = self
            .latest_snapshot()?
            .is_some_and(|it| it.table_properties().enable_in_commit_timestamps == Some(true));
        let commits = match has_own_times {
            true => Vec::from_iter(
                self.history(usize::MAX)?.iter().rev().map(|it| (it.version as u64, it.time_ms)),
            ),
            false => self.commit_times()?,
        };
        let found = commits.iter().rfind(|(_, time)| *time <= time_ms).map(|(version, _)| *version);
        found.ok_or_else(|| {
            let first = commits
                .first()
                .map_or(String::new(), |(_, time)| format!(": its history begins at {}", time_text(*time)));
            refuse(format!("as of {}{first}", time_text(time_ms)))
        })
    }
}
