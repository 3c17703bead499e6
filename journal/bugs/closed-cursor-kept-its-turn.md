# A closed cursor counted towards `--max-queries`

Bug 878, found by an independent model tester of release 0.3.0.

**How it showed.** After cursors with large results were closed unread, the next query waited 60 s.

**Cause.** Such a result holds its turn until its ticket expires, and the gateway ignored the closing of its prepared statement.

**Fix.** Each handle has a random id. Closing it drops, 2 s later, those of its unfetched results that still hold a turn.

**Test.** `a_closed_cursor_frees_its_place_in_the_gateway` in `tools/reproductions/connectors.py`.

**Cost.** A client that closes its statement first must begin to fetch a large result within 2 s.
