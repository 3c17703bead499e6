# A death took over 5 s to be declared across a change of leader

Bug 135 of the audit of `bdc434ae`.

**How it showed.** A worker died, and the leader died just before declaring it. The next leader still showed the worker as joining up to 6.8 s after
its death.

**Cause.** A silence was forgotten with the leader that timed it, and the next leader gave everyone a further second.

**Fix.** Twice a second at most, the leader tells the workers who has been silent for a second, if that has changed. A new leader shows such a worker
as down until it reports. It does not tell jobs or workers so before its own second has passed, so a worker that was only late keeps its runs.

**Test.** `a_new_leader_shows_a_worker_as_down_that_was_silent_under_the_last` and
`a_worker_that_was_only_late_for_the_last_leader_is_not_declared_dead` in `crates/control/control/tests/scenarios/members.rs`.

**Cost.** One more broadcast for each silence, in format version 11. It takes effect only after `cluster finalize`.

**Leaders that do not last (bug 141).** Found while checking the fixes for 0.2.1. A leader announced only the silence of workers that had reported to it, or that its
predecessor had announced. While each leader lasted less than a second, a silent worker therefore stayed `joining`: for 9.6 s in a storm on 15 workers.
A leader now also announces, as soon as its sync ends, the members that have not reported. It passes on what it inherited with each session that it opens, in case it
is lost during that sync. A live worker is shown as down only if it misses the syncs of two leaders in a row, and no job acts on that. The tests are
both called `a_silent_worker_is_shown_as_down_although_no_leader_lasts`, in `members.rs` and in `tools/reproductions/history_cases.py`.
