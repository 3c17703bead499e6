# `recover` exited with 1 long after a damaged log had healed

Bug 134 of the audit of `bdc434ae`.

**How it showed.** A worker's log was damaged, and the worker caught up. After the later loss of another machine, `recover` exported every
table and then said that saves might be missing.

**Cause.** Any log in `quarantine/` made the folder's current log count as damaged.

**Fix.** The current log counts as intact if its claim has a later epoch than every quarantined log's, and it reaches the position that the
claim names. A worker gets such a claim only from a recovery query.

That first fix missed damage near the start of a log, after which the worker rejoins under a new id. The new id has forgotten nothing, so a
quarantined log no longer counts against it if that log is damaged and names another id, or if it has no state at all. In the second case
the copy must still match the hash in its name: otherwise it was damaged later, and the worker may have restarted from a part of it.
An old id that is still a member counts as having no intact log, as before.

A quarantined log that ends without a claim, as it does while a worker recovers, counts as having the first epoch. That is sound only if the worker
restarted from exactly those bytes, so the copy must match its hash. The current log still counts as damaged if a log was quarantined undamaged because
it had diverged.

**Test.** `a_log_that_was_damaged_counts_as_intact_once_its_worker_has_caught_up`,
`the_log_of_a_worker_that_rejoined_under_a_new_id_counts_as_intact` and
`a_log_that_is_behind_is_not_trusted_because_its_quarantined_copy_has_become_unreadable` in `crates/programs/cli/tests/durability/recovery.rs`,
and `a_log_shows_that_it_has_caught_up_since_a_prefix_that_ends_during_a_recovery` in `crates/control/consensus/tests/log/restarts.rs`.

**Cost.** None.
