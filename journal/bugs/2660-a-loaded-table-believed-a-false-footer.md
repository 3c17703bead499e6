# A table that was loaded believed a false footer

Bug 2660, found by an independent model tester of the operator's tools.

**How it showed.** One bit of a maximum was flipped in a backup. The file gave the right answer, but after `table put` a filter lost the row, and a DELETE left it.

**Cause.** `table put` stores a whole Parquet file byte for byte, and scans trust a cluster table's statistics because its replicas have checksums. Those prove only that the file is as it was stored.

**Fix.** The client compares each bound that a scan could prune by with the rows of its row group, and rewrites a file that fails. Confirming by the pages at every scan would have cost each query, and would not help against a faulty writer. Tables that were loaded earlier are not checked: `CREATE OR REPLACE TABLE t AS SELECT * FROM t` rewrites one.

**Test.** `a_table_that_was_put_does_not_believe_a_false_footer` in `tools/reproductions/rescues.py`.

**Cost.** Such a file was decoded twice. It was not timed. Later, `table put` took [1.26 to 1.77 times as long](../speed-beside-0.4.0.md) as in 0.4.0, for this check, as a profile showed.

The check's pass now also serves as the validation, and the scan reads only its first batch, for its checks of the footer. On a busy machine, with six workers in tmpfs and 11 turns each:

| `table put` of | 0.4.0 | Two passes | One pass |
|---|---|---|---|
| 2 million rows: median seconds (worst) | 0.43 (0.48) | 0.58 (0.95) | 0.50 (0.74) |
| The client's processor seconds | 0.128 | 0.233 | 0.184 |
| 100,000 rows: median seconds (worst) | 0.059 (0.099) | 0.066 (0.110) | 0.058 (0.083) |
| The client's processor seconds | 0.019 | 0.024 | 0.022 |

The rest is the comparison of each value with its bounds.
