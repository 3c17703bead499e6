# A query failed if the workers that were left shared one failure domain

Bug 386. These are the cases that the fix of [bug 384](drain-to-one-worker.md) left.

**How it showed.** In a scripted cluster, one of two workers was drained while a query ran, and another joined in the failure domain of the one that stayed.
The query waited 60 s for a second replica of its result, and failed, although one that starts then needs none. That breaks promise 4.21.
The same happened after the removal of a dead worker, and to a save if one of the last two workers was drained after that.

**Cause.** One replica was enough only with one worker, which is the rule for saves. And the jobs were not told when a drain began.

**Fix.** A result that is not saved needs one replica if all members are in one failure domain. The rule for saves is the same as before, but is also applied when a drain begins.

**Test.** `a_query_outlives_changes_that_leave_several_workers_in_one_failure_domain` and the test after it in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** None. No format or message changed.
