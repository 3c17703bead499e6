# `recover` preferred the logs of an abandoned history

Bug 2668, found by an independent model tester of the operator's tools.

**How it showed.** A cluster was exported, restored from a cold backup, and confirmed a save. A second `recover` into the same output exited with 0 and the abandoned tables.

**Cause.** The intact logs vouched for the result, but the log with the highest commit index was replayed, even if an earlier run had collected it.

**Fix.** If the intact logs suffice, only they are replayed. They must also suffice among the members that the other logs know of. If another log has later commits, `recover` warns, and needs the operator's word that nothing was rolled back.

**Test.** `recover_does_not_prefer_an_earlier_runs_log_to_the_present_ones` in `tools/reproductions/rescues.py`.

**Cost.** A save that only a damaged log has, and that was never confirmed, is no longer exported beside intact logs that suffice.
