# Each result that Python kept held a file descriptor

Bug 125 of the audit of `bdc434ae`.

**How it showed.** A loop that kept the frames of 1,100 small queries failed with `OSError` under the usual limit of 1,024.

**Cause.** Python's `mmap` duplicates the descriptor, and keeps it for as long as any table uses the memory.

**Fix.** A small result is read into memory. A larger one is mapped by pyarrow, whose mapping outlives its descriptor.

**Test.** `test_results_that_are_kept_hold_no_descriptors` in `python/tests/test_queries.py`.

**Cost.** None.
