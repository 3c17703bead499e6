# A report did not explain the work that a short pause had cost

Bug 3067, found by an independent model tester of the operator's tools, as what was left of 1920 and 2523.

**How it showed.** A follower was paused for 2 s. The report had 7 to 10 redone tasks and named no worker, and its stages' counts added up to one or two fewer. After a change of leader they lacked many more.

**Cause.** A report had no field for a suspected worker. The guess that fragments caused the difference was wrong. A job that had succeeded took its total from all assigned attempts less its tasks, which only a new leader needs.
That also counted the tasks of further passes, and queued attempts that were cancelled before they began.

**Fix.** `redone.silent_workers` names the suspects that had attempts or runs. The total is the sum of the stages. Each task carries its stage's counts of first and repeated starts, and workers give the latest to a new leader.

**Test.** The first two cases in `tools/reproductions/slow_absences.py`, and the unit test of `history.rs`.

**Cost.** Three fields in format 15. If all workers restart together, the earlier redone tasks are no longer in the total, since the log does not have them by stage.
