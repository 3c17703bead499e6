# A long value stopped a backup

Bug 1301, found by an independent model tester of the operator's tools.

**How it showed.** `table get` or `--output` failed on a string of 9 MiB, or an array of a million numbers, beside a column with a declared type, if the client wrote the files. The message asked for larger workers, which did not help.

**Cause.** The client gives a rewrite 40 MiB, and its reader a fifth of that. 0.3.0 met this only with a timestamp in `table get`, or with partitions. The fix that keeps declared types in exports made more of them rewrites.

**Fix.** A rewrite that lacks memory runs again alone, with 320 MiB and then 2.5 GiB, as `table put` does.

**Test.** `a_table_with_a_long_value_can_be_backed_up` and `a_long_array_beside_a_timestamp_can_be_exported` in `tools/reproductions/long_values.py`.

**Cost.** Such an export reads a file up to three times, and the client may take that much more memory.
