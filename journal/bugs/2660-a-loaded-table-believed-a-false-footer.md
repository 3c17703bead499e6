# A table that was loaded believed a false footer

Bug 2660, found by an independent model tester of the operator's tools.

**How it showed.** One bit of a maximum was flipped in a backup. The file gave the right answer, but after `table put` a filter lost the row, and a DELETE left it.

**Cause.** `table put` stores a whole Parquet file byte for byte, and scans trust a cluster table's statistics because its replicas have checksums. Those prove only that the file is as it was stored.

**Fix.** The client compares each bound that a scan could prune by with the rows of its row group, and rewrites a file that fails. Confirming by the pages at every scan would have cost each query, and would not help against a faulty writer. Tables that were loaded earlier are not checked: `CREATE OR REPLACE TABLE t AS SELECT * FROM t` rewrites one.

**Test.** `a_table_that_was_put_does_not_believe_a_false_footer` in `tools/reproductions/rescues.py`.

**Cost.** Such a file is decoded twice. It was not timed. Later, `table put` took [1.26 to 1.77 times as long](../speed-beside-0.4.0.md) as in 0.4.0, probably for this check.
