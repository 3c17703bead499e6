# A paused writer committed into the log of a Delta table that was started afresh

Bug 3039, found by an independent model tester of the connectors.

**How it showed.** The table's folder in S3 was removed and made again just before a commit. The writer exited with 0, and the new table was unreadable for the gap in its log.

**Cause.** A conditional put shows only that its version is free.

**Fix.** After the put, the writer checks that the version before it is still the file that it read. If not, and the commit is in another log, the statement exits with 4. After a gap it deletes the commit, which nobody can have read.

The put itself cannot be prevented. If the new table has exactly as many versions, the commit stays, since another writer may have built on it, and the error says which version to restore. A gateway with restricted paths
deletes nothing, and names the file. A client that dies between the put and the check leaves the file too.

**Test.** `a_commit_into_the_successor_of_a_removed_delta_table_is_no_success` in `tools/reproductions/lake_restores.py`.

**Cost.** One more request for each Delta commit.

**Later.** The check took its own failure for a pass, so the statement exited with 0 if the log could not be read after the put. It passed a successor whose early commits had been cleaned up, too. Both now exit with 4, and
on a disk the times are compared in milliseconds. The test is `a_commit_whose_log_cannot_be_checked_afterwards_is_no_success`. An outage that begins just after a confirmed put now costs its outcome, as one that begins just before the reply does.

**Why the commit can still arrive.** The client may pause after its last read, and S3 judges a put only by that object. A copy from a staged object in the old folder would fail once that is removed, but only some stores honor
a condition on a copy, and one that ignores it overwrites a commit. The expected failure is in `tools/reproductions/lake_limits.py`.
