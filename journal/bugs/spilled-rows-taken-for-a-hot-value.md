# Ordinary rows were counted as if they had a hot value

[The nights on 66 machines](../a-third-goes-away.md) showed it.

**How it showed.** Five of eleven nights retried about 200 tasks of the distinct stage for memory, and took 13 to 17 s in place of 10 to 12. They were the nights in which the planner chose a compact shuffle, whose ranges were sorted again on disk.

**The wrong guess.** An executor had 2 to 4 MiB less than its plan assumed, so the first fix took that from the combiner. It halved the retries. A debugger on the remaining ones showed tasks that were making pairs of a group and a value, which only a hot value should cause.

**Cause.** A task reads its spilled partitions back in spans as large as its buffer. But the sizes are estimates, and since [the fix of compact merges](compact-merges-out-of-memory.md) the buffer also holds its own lists.
A span that did not fit was taken for one oversized partition, and all its rows went the slow way, through a hash table and a second spill.

**Fix.** Spans fill nine tenths of the buffer, and one that does not fit is halved. Only a single partition is ever counted in parts. The combiner is as it was.

**Test.** `small_buckets_are_restored_although_their_lists_take_much_of_the_buffer` in `crates/data/run/tests/round_trip.rs`. Three workers with a planner that was patched to make such ranges retried 5 of 12 tasks before, and none in four runs after.

**Cost.** None was measured.
