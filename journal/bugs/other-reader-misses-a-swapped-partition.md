# Another engine can miss a partition that is swapped while it lists it

Bug 706, found by an independent model tester of the known issues. **No fix exists for a plain folder, so one is now [created only on request](../safe-output-defaults.md).**

**How it showed.** DuckDB was stalled between opening `day=1` and listing it, and summed only the other partition.

**The cause that was suspected.** The old folder is emptied 250 ms after the swap, so the reader lists nothing.

**What was tried.** The old folder was kept whole for ever, which is the most that a writer can do for it.

| Reader, stalled in `getdents64` | Old folder deleted | Old folder kept |
|---|---|---|
| DuckDB 2.0.1 | misses the partition | misses the partition |
| pyarrow | misses the partition | misses the partition |
| Polars | misses the partition | fails |

**The real cause.** Those readers list the old folder, then look each name up by its path, which now leads into the new folder, and skip a
name that is not there. So the race needs no deletion, only a swap between the listing and the lookup.

**Why no fix exists.** Take an old partition of two files, `a` and `b`. If the new folder has no `b`, a reader that has listed it and not yet
looked it up skips it, and misses rows. If it has a readable `b`, a reader that has already read the old `a` mixes two versions. If it has an
unreadable `b`, every later reader fails. Only a table format, whose readers take the names from a log, avoids all three.

The manual now states this, and points to Delta. Keeping the old folder would help only Polars, and would leave a hidden copy beside every table.

**Test.** `another_engine_that_pauses_does_not_miss_a_replaced_partition` in `tools/reproductions/replacing.py`.
