# A worker that could not read its log did not say what to do

Bug 145, from a lead of the audit of `bdc434ae`.

**How it showed.** Reading the log failed with EIO at the start. The worker exited with 1, and named only its data folder.

**Cause.** The error was passed on as it came. Stopping is right, though. An I/O error says nothing about the bytes, and may strike every worker at once, as when
shared storage is offline. If it counted as [damage](../damaged-logs.md), each worker would cut its log at the error, and could quarantine only the part that it had read.
Commits that were intact on every disk would then be lost. A stopped worker loses nothing, and one that a supervisor restarts heals as soon as its disk does.

**Fix.** The message names the log, and says how to bring the worker back if the error stays.

**Test.** `a_worker_that_cannot_read_its_log_keeps_it_and_says_what_to_do` in `tools/reproductions/operations.py`.

**Cost.** None. A sector of the log that stays unreadable still needs an operator.
