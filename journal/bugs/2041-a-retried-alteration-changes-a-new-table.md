# The retry of an ALTER changed a table that had been made again

Bug 2041, found by an independent model tester of request ids. The fix also covers bug 1901 wherever the retry reaches the same cluster.

**How it showed.** `ALTER TABLE … DROP COLUMN` was repeated with its id after the Iceberg table had been dropped and created. It dropped the new table's column.

**Cause.** The check for a lost receipt listed the kinds of statement that it covered, and believed only a success that the client had lived to report. The cluster also forgot a lake change after 8,192 ids, with no trace in its filter.

**Fix.** Permission to commit names the table's UUID, and the record is bound to the first that was allowed. Every kind of change asks, in both formats of table. A forgotten lake change stays in the filter of old writes, which `recover` also carries over.

**Test.** `a_retry_leaves_a_table_alone_that_was_made_again` and `a_retry_of_an_alteration_leaves_a_recreated_iceberg_table_alone` in `tools/reproductions/records.py`, and `a_record_is_forgotten_as_a_whole_and_never_while_it_is_publishing` in `crates/control/control/tests/scenarios/records.rs`.

**Cost.** Removing a Delta table's folder no longer frees its request ids on that cluster. A client that dies between its permission and its commit cannot be retried once the table has been made again.
