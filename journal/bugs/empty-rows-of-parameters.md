# A statement ran once for several empty rows of parameters

Bug 452.

**How it showed.** ADBC's `executemany` of `INSERT INTO u VALUES (2)`, with an Arrow batch of three rows and no columns, succeeded and inserted one row.

**Cause.** The rows of parameters were counted in each column, and these have no column.

**Fix.** The batch's own count is checked, so the call is refused, as it is for rows that have values. The gateway cannot see a count that the
driver drops: ADBC turns `[(), (), ()]` into a batch of no rows, and JDBC sends one request for a batch of a statement without parameters.

**Test.** `refusals` in `crates/programs/cli/tests/flight/reading.py`.

**Cost.** None.
