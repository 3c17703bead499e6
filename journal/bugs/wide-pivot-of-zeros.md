# A wide pivot of mostly zero columns ran out of memory

Bug 128 of the audit of `bdc434ae`.

**How it showed.** A pivot of 1,200 sums failed on workers of 64 MiB with "crashed 2 times", but only if most of its columns were zero.

**Cause.** A hash table sizes its batches by the words that it stores, and it stores no vector of zeros. Finishing 2,048 groups made 16
bytes for each group and sum, which was 39 MB.

**Fix.** Groups are finished in slices of about 1 MiB of values, whatever the table stored. The planner does the same with its sample.

**Test.** "wide: 1,200 sums that are mostly zero" in `crates/programs/cli/tests/hostile/known.py`.

**Cost.** None. A query with up to 32 keys and aggregates has the same batches as before.
