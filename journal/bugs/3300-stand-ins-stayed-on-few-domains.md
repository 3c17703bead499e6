# Stand-ins stayed for ever on a cluster of few failure domains

Bug 3300, found by an independent model tester of disks. It came with [the ledger](../ledger-of-disk-space.md).

**How it showed.** With two failure domains, each restart of 20 s left a third replica of the worker's files. With four replicas on three domains, the idle leader also planned and called off the same moves twice a second.

**Cause.** A stand-in is known by being one more than the table asks for, but such files have fewer than that. And any move of a file with a holder too many was taken for a repair that was no longer needed.

**Fix.** Such a file gets no stand-in. The copy replaces the absent holder, which is filled up to its share when it returns, and the leader remembers which moves to call off. Dropping every second holder in a domain was rejected: it would also drop the third replica of files whose holders have come to share one.

**Test.** `no_stand_in_stays_if_a_table_wants_more_replicas_than_there_are_failure_domains` in `crates/control/control/tests/scenarios/ledger.rs`.

**Cost.** On such clusters a worker that was replaced gets its share back by copies, and not always the same files.
