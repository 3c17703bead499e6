# A save kept one replica although a second worker had joined

Bug 385. It is older than the fix of [bug 384](drain-to-one-worker.md), whose review found it.

**How it showed.** In a scripted cluster of one worker, a second was admitted while a save ran, and was then paused. The save succeeded with one replica.
Promise 2.1 allows that only in a cluster of one worker. Nothing was lost.

**Cause.** A running job learned of a new member only when that was up, which it is not until it has caught up with the log.

**Fix.** After each change of the membership, the leader tells the running saves if the members are in two failure domains. They then need both, as a save that starts then does.
A save whose end was proposed before the leader applied the admission still has one replica, and says so.

**Test.** `a_running_save_needs_a_replica_on_a_worker_that_has_joined_but_is_not_up_yet` in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** Such a save waits for the new worker, and fails if that stays down for 60 s. No format or message changed.
