# `table list` counted replicas that a restored worker had yet to fetch

Found while checking the fixes for 0.2.1. It is bug 138, and 0.2.0 has it too.

**How it showed.** One of three workers was restored from a backup. `table list` showed three replicas of 401 files, while that disk held one
of them. Operators wait for that count before they shrink a cluster or remove `quarantine/`, and repair and drains rely on the same knowledge.

**Cause.** A holder reported a replica as missing only after a fetch had failed, or if no other holder was up.

**Fix.** A holder also reports the files that it lacks and has yet to fetch. A report names at most 4,096 files, so failed fetches come first, and
then one file of each table. The target of a move still reports only a failure, because the leader would give up on the move. So does the holder
of a corrupt replica, whose intact pages may be needed.

A new leader also assumed that a worker had its replicas until it either reported or was declared dead, and could end a drain on that. A worker now
sends its report before it says that it is ready, and `table list` and drains count only ready workers. So the count can be too low for a moment after
a restart or a change of leader. Repair and readers still assume the best. A worker of 0.2.0 reports only the fetches that failed.

**Test.** `replicas_that_a_holder_has_yet_to_fetch_are_not_listed` and the two tests after it in `crates/control/control/tests/scenarios/repair.rs`.

**Cost.** Where another failure domain has room, repair now copies such files there while the holder fetches them too, so some are copied twice.
A drain waits for them. While it fetches, the holder sends a report of up to 4,096 ids every 300 ms. No format changes.
