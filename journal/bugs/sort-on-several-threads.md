# A sort in the client failed with more memory and threads

Bug 123 of the audit of `bdc434ae`.

**How it showed.** A sort of 2.7 GB succeeded with `--planning-memory 512MiB`, and was refused with 1 GiB.

**Cause.** The runtime started a thread for each spilled run that a merge was reading. Each had a stack of 64 MiB, all of which counts against the
process's limit although it is hardly touched. The sort on two threads had 13 threads when it failed.

**Fix.** There is one reading thread for every four that compute, and the limit leaves out these stacks, as it does the planning thread's.
With the first change alone, the sort came within 3 MiB of the limit.

It then still failed now and then, because one partition's last merge took the memory that the other had given up while it spilled. The pool now
guarantees each partition a minimum, and limits a merge to one thread's share.

**Test.** `a_sort_in_the_client_spills_on_any_number_of_threads` in `tools/reproductions/operations.py`, and `one_partitions_merge_leaves_room_for_the_other`
in `crates/query/sql/src/local/sort_pool.rs`.

**Cost.** Fewer spilled runs are read at once. What an expression touches of those stacks is not counted. Beside a join that fills the pool, the
minimums may exceed it by half, though not the process's limit.
