# A large CSV file with `Total` in its last row fails its job

Bug 1284, found by an independent model tester of the last fixes.

**How it showed.** A task of a 1.4 GiB file computed for 35 s without a batch. 0.3.0 reads it.

**Cause.** Since the fix of bug 1248, one task parses the whole file, and reports no progress meanwhile.

**Fix.** None has been tried yet. The tester suggests this: report progress and check for cancellation in `WholeFile::has_total_at`.

**Test.** `a_large_csv_whose_last_row_has_a_label_can_be_read` in `tools/reproductions/timed.py`. It is expected to fail.

**Cost.** None so far.
