# A repeated local time was the later instant in a file, and the earlier in SQL

Bug 779, found by an independent model tester of nightly pipelines.

**How it showed.** A filter missed its row on the night when the clocks go back.

**Cause.** The file's parser left the choice to Arrow.

**Fix.** It takes the earlier instant.

**Test.** `a_repeated_local_time_is_the_same_instant_in_a_file_and_in_sql` in `tools/reproductions/files.py`.

**Cost.** None.
