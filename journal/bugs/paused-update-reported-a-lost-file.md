# A paused UPDATE reported a lost file

Bug 1062, found by an independent model tester of recorded histories.

**How it showed.** An UPDATE that was paused for over 15 s during planning, while another committed, failed because a file could not be read.

**Cause.** Its lease had ended, and the old version was purged.

**Fix.** If planning cannot read a file, the client asks whether its versions still exist. If not, a change starts again.

**Test.** `an_update_that_is_paused_while_it_plans_starts_again` in `tools/reproductions/request_ids.py`.

**Cost.** None known.
