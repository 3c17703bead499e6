# A committed write could be reported as failed, and held its permit for a minute

Bug 440.

**How it showed.** ADBC's `execute` sends an `INSERT` as a query. If its empty result was fetched late, or from a gateway that had restarted, the
client got `NOT_FOUND` and the advice to run it again, which would insert twice. If the result was never fetched, as is usual, the write counted
towards `--max-queries` for 60 s, so a loop of inserts stopped the gateway after about 32.

**Cause.** A write got a single-use ticket, like a result that has rows.

**Fix.** Its ticket is a constant that any gateway answers with no rows, and its permit is released at once. An `EXPLAIN ANALYZE` of a write has text
to fetch, so it keeps its ticket, whose error now says that the table has been changed.

**Test.** `a_committed_write_holds_no_permit_and_its_ticket_does_not_expire` in `crates/programs/cli/tests/flight/main.rs`.

**Cost.** None.
