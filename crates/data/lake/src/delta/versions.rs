//! The versions of a Delta table, and their times.

use serde_json::Value;
use tidewater_datasource::parallel_map_with;
use tidewater_types::{Failure, Moment};

use super::engine::DeltaEngine;
use super::read::read_commit;
use crate::HistoryEntry;
use crate::description::{parse_time_ms, time_text};

impl DeltaEngine {
    /// Returns each version whose commit the log still has, with the time of its file. As in Spark, each is later than the one before.
    pub(super) fn commit_times(&self) -> Result<Vec<(u64, i64)>, Failure> {
        let failed = |error| self.failure(error);
        let folder = self.url.join(&format!("{}/", super::LOG_FOLDER)).expect("the name is plain");
        let mut commits = Vec::new();
        for file in
            self.engine.storage_handler().list_from(&folder.join("0").expect("so is this")).map_err(failed)?
        {
            let file = file.map_err(failed)?;
            let version = file
                .location
                .as_str()
                .strip_prefix(folder.as_str())
                .and_then(|name| name.strip_suffix(".json")?.parse().ok());
            commits.extend(version.map(|version: u64| (version, file.last_modified)));
        }
        commits.sort_unstable();
        let mut last = i64::MIN;
        for (_, time) in &mut commits {
            last = (*time).max(last + 1);
            *time = last;
        }
        Ok(commits)
    }

    /// Unlike [`super::read::actions_of`], this fails unless it can read all of the commit.
    pub(super) fn all_actions(
        &self,
        version: u64,
    ) -> Result<impl Iterator<Item = Result<Value, Failure>>, Failure> {
        let commit = read_commit(self, version)?;
        super::counted_commits::check_count(&commit, version)?;
        let damaged = move |error| {
            Failure::data(format!("the Delta table {} has a damaged commit {version}: {error}", self.name))
        };
        Ok(serde_json::Deserializer::from_reader(std::io::Cursor::new(commit))
            .into_iter()
            .map(move |it| it.map_err(damaged)))
    }

    /// The latest comes first.
    pub(crate) fn history(&self, limit: usize) -> Result<Vec<HistoryEntry>, Failure> {
        let commits = Vec::from_iter(self.commit_times()?.into_iter().rev().take(limit));
        let entry = |&(version, time_ms): &(u64, i64), (): &mut ()| {
            let mut actions = self.all_actions(version)?;
            let found =
                actions.find(|it| it.as_ref().map_or(true, |action| action.get("commitInfo").is_some()));
            let info = found.transpose()?.map(|mut action| action["commitInfo"].take()).unwrap_or_default();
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
