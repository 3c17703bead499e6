# `recover` exited with 1 long after a damaged log had healed

Bug 134 of the audit of `bdc434ae`.

**How it showed.** A worker's log was damaged, and the worker caught up. After the later loss of another machine, `recover` exported every
table and then said that saves might be missing.

**Cause.** Any log in `quarantine/` made the folder's current log count as damaged.

**Fix.** The current log counts as intact if its claim has a later epoch than every quarantined log's, and it reaches the position that the
claim names. A worker gets such a claim only from a recovery query. If a quarantined log is too damaged to show its epoch, the current log
still counts as damaged.

**Test.** `a_log_that_was_damaged_counts_as_intact_once_its_worker_has_caught_up` in `crates/programs/cli/tests/durability/recovery.rs`.

**Cost.** None.
