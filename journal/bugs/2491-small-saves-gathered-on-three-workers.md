# Small saves gathered on the same three workers

Bug 2491, found by an independent model tester of saved tables.

**How it showed.** After forty small saves, three workers of twelve held every file.

**Cause.** The first task of every job went to the same worker, which always kept a replica and began with the same copyset.

**Fix.** A worker that holds clearly more than the mean is passed over, even as the writer. See [the ledger](../ledger-of-disk-space.md).

**Test.** `small_saves_are_spread_over_the_workers` in `tools/reproductions/placement.py`, and `uneven_writers_load_the_workers_evenly_and_add_no_copyset` in the scheduler's `placement.rs`.

**Cost.** Such a file crosses the network three times, and not twice. A task has a new optional field.
