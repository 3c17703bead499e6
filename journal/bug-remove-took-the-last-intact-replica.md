# `cluster remove` took the last intact replica away

Bug 224, found while checking the fix for [bug 223](bug-drain-during-a-read-error.md).

**How it showed.** One holder of a file was down, and the other two had reported their replicas missing. `cluster remove` accepted the one that was down, although bringing it back would have repaired the file.

**Cause.** The leader refused only to remove a file's sole listed holder.

**Fix.** It also refuses if every other holder has reported its replica missing, and waits if that depends on a holder that has yet to report. Another holder that is down still counts,
because it may return, and its own removal is checked in turn.

**Test.** `a_dead_worker_cannot_be_removed_if_the_other_holders_have_lost_their_replicas` in `crates/control/control/tests/scenarios/members.rs`.
The reproduction of bug 222 used such a removal to leave its file with one holder. It now drains the other holder, and still fails without that fix.

**Cost.** If such a worker is gone for good, it cannot be removed until the table is dropped or replaced.
