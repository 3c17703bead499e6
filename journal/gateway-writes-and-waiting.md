# Writes and overload in the gateway

## A rollback that undid nothing

On a default ADBC connection, `DROP TABLE` and then `rollback()` both returned, and the table was gone. JDBC did the same. In the source of
its release 18.3, `commit` and `rollback` are empty stubs. Neither driver sends its auto-commit setting.

| Option | Result |
|---|---|
| Implement Flight SQL's transactions | Not built. It would help ADBC only, since JDBC never begins one |
| Refuse all writes | Safe, but it removes a feature that works for those who expect auto-commit |
| Require a header | **Chosen.** Both drivers can send one: ADBC as an option, and JDBC as any parameter of the URL that it does not know |

## A batch that ran once

Both drivers send a batch of a prepared statement without parameters as one `CommandPreparedStatementUpdate`, so an INSERT is refused there.

That alone left JDBC with almost no way to insert. We read in 18.3 that `executeQuery` goes as a query, advised it in the message, and were wrong
for 19.0. The driver calls a statement an update if its prepared schema has no columns. So an INSERT is now described with one column.

| Of five ways to run one INSERT, those that insert | JDBC 18.3 | JDBC 19.0 |
|---|---|---|
| Refusing on the update path | 2 | 0 |
| And describing a column | 4 | 4 |

`PreparedStatement.executeUpdate` stays refused, and `Statement.executeUpdate` returns -1 where it gave the count. Both releases are in the tests, since they differ.
That is bug 869, which stays open. Through a proxy, 19.0 sent the same calls, with messages of the same sizes, for one `Statement.executeUpdate` and for a prepared batch of three.
So the gateway could give the count only by running such a batch once.

## Overload

A query waited 10 s for one of 32 permits, and was then refused. It now waits for as long as its client does. The limits on connections and
on the bytes of requests already bound the waiters. The second limit grew from 24 to 72 MiB, which holds the longest statement on each of 256 connections.
We did not make requests wait for those bytes. A request arrives in parts, so waiters would hold some bytes while they wait for more, and could deadlock.

## A cursor that is closed unread

Its result held a permit for 60 s, and the driver says nothing. An [earlier fix](bugs/cursor-closed-unread.md) dropped such results, and so hurt slow clients.
Now a query's task reads up to 1 MiB of rows without waiting for the ticket. If that is all of them, it ends its planner, releases the stored result,
and trades its permit for a share of 16 MiB. No result is dropped early. A larger one still holds its permit for 60 s, which now only delays others.
A download of 1,167 MiB took the gateway to a peak of 46 MiB.
