# Drivers run a batch without parameters once, and JDBC ignores a rollback

Bug 455.

**How it showed.** ADBC's `executemany("INSERT INTO t VALUES (1)", [(), (), ()])` inserted one row. So did three calls of `addBatch()` on such a
prepared statement in JDBC 18.3, whose `executeBatch()` returned one count. With auto-commit off, a row outlived JDBC's `rollback()`.

**Cause.** ADBC turns empty tuples into a batch of no rows, and JDBC does not send their number either. JDBC raises nothing for a transaction,
although the gateway says that it supports none.

**Fix.** None. The count never reaches the gateway, and an empty batch is also how a driver may run a plain update, so it cannot be refused.
[A count that does arrive is checked](empty-rows-of-parameters.md).

**Test.** `flight_batch_without_parameters_runs_each_time_or_is_refused` in `tools/reproductions/clients.py` is expected to fail. JDBC is not in the tests.

**Cost.** None, as nothing has changed.

**Fixed in 0.3.0,** by [refusing what the gateway cannot tell apart](../gateway-writes-and-waiting.md).
