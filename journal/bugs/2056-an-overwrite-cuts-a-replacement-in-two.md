# An overwrite cut a replacement of partitions in two

Bug 2056, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** An overwrite of a whole folder ended between two swaps of `--replace-partitions`. Both exited with 0, and the folder had rows of each.

**Cause.** The overwrite did not take the folder's lock, and the other client went on swapping by path.

**Fix.** An exchange holds the lock of its folder, and those of the tables of which that is a partition. [One publisher](../one-publisher.md) has the design.

**Test.** `an_overwrite_waits_for_a_replacement_that_is_between_its_swaps` in `tools/reproductions/overwrites.py`.

**Cost.** Overwrites of one table's partitions take turns at their exchanges.
