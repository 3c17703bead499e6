# A killed overwrite undid a later correction

Bug 2147, found by an independent model tester of the Spark dialect.

**How it showed.** A dynamic overwrite was killed between its swaps. One partition was then corrected, and the next dynamic overwrite finished the killed one over it.

**Cause.** A write to a partition's own path did not look at its table's intent record. `INSERT INTO`, `INSERT OVERWRITE DIRECTORY` and `--output TABLE/day=3` had the same fault.

**Fix.** Every write first finishes the replacements of the tables of which its folder is a partition. [One publisher](../one-publisher.md) has the design.

**Test.** `a_write_to_a_partition_is_not_undone_by_a_killed_replacement` in `tools/reproductions/overwrites.py`.
