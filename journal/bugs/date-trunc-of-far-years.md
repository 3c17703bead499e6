# `date_trunc` failed for 9999-12-31

Bug 1218, found by an independent model tester of the clients.

**How it showed.** It failed outside the years 1678 to 2261, which includes the usual end of validity.

**Cause.** DataFusion's kernel computes in nanoseconds.

**Fix.** A time outside 1700 to 2199 is truncated in a year that has the same calendar and offsets, and is moved back. That replaces the correction of the years 2200 to 2261, row by row.

**Test.** `refusals` in `crates/programs/cli/tests/slt`.

**Cost.** One more pass over each batch. Workers of 0.3.0 still fail.

**What failed.** The first version matched only the calendar of the year in UTC. A comparison with Spark showed that the last evening of 2401 in New York was then truncated to 2400-12-31.
