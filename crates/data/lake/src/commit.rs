//! The one loop that commits to a Delta or an Iceberg table, and decides whether that has happened.
//!
//! A commit is sent for one position in the table's history: a version of Delta, or a sequence number of Iceberg. Only one commit
//! can take a position. Unless the reply confirms the commit, the history says who has taken it, and nothing is sent for a later
//! position before that is known. A recorded id is no substitute, because a table may forget ids.

use std::time::{Duration, Instant};

use tidewater_types::{Failure, FailureKind};

/// A lost race means that another writer has made progress, so many are tolerated.
const MAX_LOST_RACES: u32 = 100;
/// A failure has been retried by the storage's client already, or else is by [`TableHistory::RETRY_WINDOW`].
const MAX_STORAGE_FAILURES: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

#[must_use]
#[derive(Debug, PartialEq)]
pub enum CommitOutcome {
    /// The table has the change, and may refer to the added files.
    Applied,
    /// The table does not refer to the added files, and never will. Only this outcome allows a statement to start again.
    NotApplied(Rejection),
    /// The commit may have taken effect, or may yet.
    Unknown(Failure),
}

#[derive(Debug, PartialEq)]
pub enum Rejection {
    /// Another attempt has recorded the id, with this digest.
    Recorded(i64),
    /// Rows have changed since the version that was read.
    Overtaken,
    /// The table has been created, dropped, replaced or altered.
    Redefined,
    /// The catalog has refused to create the table, and another has its name. The added files must stay, since a proxy may have
    /// sent the request twice, and the table of the first may have been renamed.
    NameTaken,
    Failed(Failure),
}

impl From<Failure> for Rejection {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

/// What a commit records in its table. It is skipped if the table has the id already.
#[derive(Clone, Copy)]
pub(crate) struct CommitRecord<'a> {
    pub id: &'a str,
    pub digest: i64,
}

/// The reply to a commit that was sent.
pub(crate) enum Reply {
    Confirmed,
    /// Its position is taken, which may be by this very commit if something on the way has sent it twice.
    Conflict(SentCommit),
    /// Another try would not help. This too may be the reply to a repetition of a commit that has been applied.
    Refused(SentCommit, Failure),
    Failed(SentCommit, Failure),
    /// It was stored, but not in the table that it was built on.
    Misplaced(Failure),
}

#[derive(Clone)]
pub(crate) struct SentCommit {
    /// The UUID of the table that it was built on. It is `None` if it creates the table.
    pub table: Option<String>,
    pub position: i64,
    /// Whether it may take effect after its reply, as a request that has timed out may.
    pub may_be_in_flight: bool,
    /// Whether it went over a network, where a proxy may have sent it twice.
    pub is_remote: bool,
}

impl SentCommit {
    /// Whether its table may be moved at once, so that a missing table does not show that it has failed. Any local folder may be.
    fn creates_movable_table<T: TableHistory>(&self) -> bool {
        self.table.is_none() && (T::CAN_BE_RENAMED || !self.is_remote)
    }
}

/// What a table's history has at a position.
pub(crate) enum Position {
    Free,
    OwnCommit,
    OtherCommit,
    /// A commit was made there, and has expired.
    Forgotten,
}

/// One version of a table that may not exist.
pub(crate) trait TableHistory: Sized {
    /// Whether a table can take another name and keep its files, so that its absence does not show that it was never created.
    const CAN_BE_RENAMED: bool = false;
    /// For how long a commit that has failed is sent again, whatever the number of tries.
    const RETRY_WINDOW: Duration = Duration::ZERO;

    /// Returns the latest version of whichever table has this one's name.
    fn reopened(&self) -> Result<Self, Failure>;

    fn uuid(&self) -> Option<String>;

    /// Returns the digest that was recorded with this id, if the table still has it.
    fn recorded(&self, id: &str) -> Result<Option<i64>, Failure>;

    fn commit_at(&self, position: i64, record: CommitRecord) -> Result<Position, Failure>;
}

/// `send` builds the commit on the table's latest version, and sends it once. It fails only if that has had no effect.
pub(crate) fn commit<T: TableHistory>(
    table: &T,
    record: CommitRecord,
    mut send: impl FnMut(T) -> Result<Reply, Rejection>,
) -> CommitOutcome {
    let mut tries = Tries::default();
    loop {
        let is_last_look = tries.final_failure.is_some();
        let reply = table.reopened().map_err(Rejection::from).and_then(|latest| {
            if tries.settle(&latest, record)? {
                return Ok(Reply::Confirmed);
            }
            tries.final_failure.take().map_or_else(|| send(latest), |failure| Err(failure.into()))
        });
        match reply {
            Ok(Reply::Confirmed) => return CommitOutcome::Applied,
            Ok(Reply::Misplaced(failure)) => return CommitOutcome::Unknown(failure),
            Ok(Reply::Conflict(sent)) => {
                tries.add(sent);
                tries.count_lost_race();
            }
            Ok(Reply::Refused(sent, failure)) => {
                tries.add(sent);
                tries.final_failure = Some(failure);
            }
            Ok(Reply::Failed(sent, failure)) if sent.creates_movable_table::<T>() => {
                tries.add(sent);
                tries.has_failed_reply = true;
                tries.final_failure = Some(failure);
            }
            Ok(Reply::Failed(sent, failure)) => {
                tries.add(sent);
                tries.has_failed_reply = true;
                tries.count_failure(Failure::new(FailureKind::Faults, failure.message), T::RETRY_WINDOW);
            }
            Err(Rejection::Failed(failure))
                if failure.kind == FailureKind::Faults
                    && !is_last_look
                    && tries.storage_failures + 1 < MAX_STORAGE_FAILURES =>
            {
                tries.count_failure(failure, Duration::ZERO)
            }
            Err(rejection) => return tries.outcome_of(rejection),
        }
    }
}

#[derive(Default)]
struct Tries {
    /// What has been sent, and is not known to have failed for good. All such tries are for the same position.
    unsettled: Option<SentCommit>,
    was_sent: bool,
    /// On a file system, only a conflict proves that a commit was not made. A failure may come after it, as when its table is moved.
    has_failed_reply: bool,
    lost_races: u32,
    storage_failures: u32,
    first_failure: Option<Instant>,
    /// Once this is set nothing more is sent, and the table is looked at one last time.
    final_failure: Option<Failure>,
}

impl Tries {
    fn add(&mut self, mut sent: SentCommit) {
        sent.may_be_in_flight |= self.unsettled.is_some();
        self.unsettled = Some(sent);
        self.was_sent = true;
    }

    fn count_lost_race(&mut self) {
        self.lost_races += 1;
        if self.lost_races > MAX_LOST_RACES {
            self.final_failure =
                Some(Failure::new(FailureKind::Faults, "other writers keep changing the table"));
        }
    }

    fn count_failure(&mut self, failure: Failure, window: Duration) {
        self.storage_failures += 1;
        let has_time = self.first_failure.get_or_insert_with(Instant::now).elapsed() < window;
        match self.storage_failures < MAX_STORAGE_FAILURES || has_time {
            true => std::thread::sleep(MAX_RETRY_DELAY.min(RETRY_DELAY * self.storage_failures)),
            false => self.final_failure = Some(failure),
        }
    }

    /// Returns whether a try has been applied. It fails if the commit must not be sent to `latest`.
    fn settle<T: TableHistory>(&mut self, latest: &T, record: CommitRecord) -> Result<bool, Rejection> {
        let recorded = latest.recorded(record.id)?;
        if self.was_sent && recorded == Some(record.digest) {
            return Ok(true);
        }
        if let Some(sent) = &self.unsettled {
            let is_replaced = sent.table.is_some() && sent.table != latest.uuid();
            let position = match is_replaced {
                true if sent.is_remote || self.has_failed_reply => return Err(Rejection::Redefined),
                true => Position::OtherCommit,
                false => latest.commit_at(sent.position, record)?,
            };
            let may_be_elsewhere =
                sent.creates_movable_table::<T>() && (sent.is_remote || self.has_failed_reply);
            match position {
                Position::OwnCommit => return Ok(true),
                Position::OtherCommit if may_be_elsewhere && self.final_failure.is_none() => {
                    self.unsettled = None;
                    return Err(Rejection::NameTaken);
                }
                _ if may_be_elsewhere => {
                    return Err(self.final_failure.take().map_or(Rejection::Redefined, Rejection::Failed));
                }
                Position::Free if sent.may_be_in_flight => {}
                Position::Free | Position::OtherCommit => {
                    (self.unsettled, self.has_failed_reply) = (None, false)
                }
                Position::Forgotten => {
                    let why = "it was not confirmed, and that part of the table's history has expired since";
                    return Err(Failure::data(why).into());
                }
            }
        }
        recorded.map_or(Ok(false), |digest| Err(Rejection::Recorded(digest)))
    }

    fn outcome_of(self, rejection: Rejection) -> CommitOutcome {
        match (self.unsettled, rejection) {
            (None, rejection) => CommitOutcome::NotApplied(rejection),
            (Some(_), Rejection::Failed(failure)) => CommitOutcome::Unknown(failure),
            (Some(_), _) => CommitOutcome::Unknown(Failure::data(
                "it was not confirmed, and another writer has changed the table since",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    const RECORD: CommitRecord = CommitRecord { id: "own", digest: 0 };

    /// A table that forgets every id at once. Its history has the author of each commit.
    impl TableHistory for &RefCell<Vec<&'static str>> {
        fn reopened(&self) -> Result<Self, Failure> {
            Ok(self)
        }

        fn uuid(&self) -> Option<String> {
            Some(self.borrow().contains(&"replaced").to_string())
        }

        fn recorded(&self, _: &str) -> Result<Option<i64>, Failure> {
            Ok(None)
        }

        fn commit_at(&self, position: i64, _: CommitRecord) -> Result<Position, Failure> {
            Ok(match self.borrow().get(position as usize) {
                None => Position::Free,
                Some(&"own") => Position::OwnCommit,
                Some(&"expired") => Position::Forgotten,
                Some(_) => Position::OtherCommit,
            })
        }
    }

    /// The first try fails, and leaves the history `after`. A second would find that it has been overtaken.
    fn outcome(after: &[&'static str], may_be_in_flight: bool) -> CommitOutcome {
        let history = RefCell::new(Vec::new());
        let mut is_first = true;
        commit(&&history, RECORD, |table| {
            if !std::mem::take(&mut is_first) {
                return Err(Rejection::Overtaken);
            }
            let sent = SentCommit { table: table.uuid(), position: 0, may_be_in_flight, is_remote: true };
            table.borrow_mut().extend(after);
            Ok(Reply::Failed(sent, Failure::data("no reply")))
        })
    }

    #[test]
    fn only_the_history_can_show_that_a_sent_commit_was_not_applied() {
        let not_applied = CommitOutcome::NotApplied(Rejection::Overtaken);
        assert_eq!(outcome(&["own", "other"], true), CommitOutcome::Applied);
        assert_eq!(outcome(&["other"], true), not_applied);
        assert_eq!(outcome(&[], false), not_applied);
        assert!(matches!(outcome(&["replaced"], false), CommitOutcome::Unknown(_)));
        for after in [&[][..], &["expired", "other"], &["replaced"]] {
            assert!(matches!(outcome(after, true), CommitOutcome::Unknown(_)), "{after:?}");
        }
    }

    #[test]
    fn the_last_try_is_looked_for_too() {
        let history = RefCell::new(Vec::new());
        let outcome = commit(&&history, RECORD, |table| {
            let position = table.borrow().len() as i64;
            table.borrow_mut().push(if position == i64::from(MAX_LOST_RACES) { "own" } else { "other" });
            Ok(Reply::Conflict(SentCommit {
                table: table.uuid(),
                position,
                may_be_in_flight: true,
                is_remote: true,
            }))
        });
        assert_eq!(outcome, CommitOutcome::Applied);
    }
}
