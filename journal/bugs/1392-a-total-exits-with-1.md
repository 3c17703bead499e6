# A file with a total exits with 1, and not 2

Bug 1392, found by an independent model reader of the manual.

**How it showed.** A CSV file of four lines ended in `Total,3`. The message named the option `totals`, but the exit code was 1, where an ambiguous file is promised 2.

**Cause.** Only the scan looks for totals and empty rows, since they are usually beyond the sample.

**Fix.** After 0.3.1, the scan's error says that the row is ambiguous, and the exit code follows from that, wherever the row is.

**Test.** `a_small_file_with_a_total_exits_with_2` in `tools/reproductions/sampled_types.py`.

**Cost.** None.
