# JDBC's `executeUpdate` returns -1 for an INSERT

Bug 869, found by an independent model tester of the clients.

**How it showed.** Two rows were inserted, and the count was -1.

**Cause.** The gateway describes an INSERT as a query, since as an update [it cannot be told from a batch](../gateway-writes-and-waiting.md), which would run only once.

**Fix.** The gateway refuses such a write from JDBC, unless the connection says that it ignores counts. See [the decision](../jdbc-times-and-counts.md).

**What failed.** We tried describing it as an update with a parameter that it does not have, so that a batch must send a row for each execution. These are the results on a mock server.

| Call | JDBC 18.3 | JDBC 19.0 |
|---|---|---|
| `Statement.executeUpdate` | The count | The count |
| A prepared batch of three | Fails in the driver | Sends three rows, so it can be refused |
| `PreparedStatement.execute`, which the guide advises | Fails in the driver | Works |
| `Statement.executeQuery` | Sends the update, and then throws | Sends the update, and then throws |

The gateway could do this only for 19.0, which names itself in a header. But an `executeQuery` that works today would then report an error for rows that it has inserted, and a retry would insert them twice.

**Test.** `jdbc_is_told_how_many_rows_an_insert_added` in `tools/reproductions/connectors.py`.

**Cost.** A JDBC program that writes needs one more parameter in its URL.
