# The retry of an INSERT was refused after its table had been replaced

Bug 720, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** It exited with 2, which says that nothing ran, although the first try had inserted its rows.

**Cause.** The version of the statement's own table was compared as if it were input.

**Fix.** The retry of an INSERT or of a change of rows leaves that version out. The job still records it, so the leader and a client of 0.3.0 need no change.

**Test.** The cases of this bug in `tools/reproductions/outcomes.py`, and `a_change_is_the_same_request_whatever_has_become_of_its_table` in the `commands` suite.

**Cost.** None.

**Tried.** Leaving it out for every request was rejected. A query that reads `t` and saves `t` has new input once another client has replaced `t`, and must not get the old result.
