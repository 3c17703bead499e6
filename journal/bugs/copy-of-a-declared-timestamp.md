# A copy of a TIMESTAMP column had local times

Bug 917, found by an independent model tester of the SQL fixes.

**How it showed.** After `CREATE TABLE copy AS SELECT * FROM visits` in UTC, a client in Oslo found other times in the copy.

**Cause.** The fix of bug 650 applied the declaration in scans outside UTC. In UTC, the value did not know that it was an instant.

**Fix.** A scan gives the value an instant's nominal type and `Clock::Declared` in every session. A result's column that has this clock is declared as TIMESTAMP, also in a new lake table.

**Rejected.** Following the column's origins, as for CHAR, misses `at + INTERVAL 1 HOUR`. Giving the column a zone in UTC would change what every client receives.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Within an array or a struct, such a value now has a zone in UTC too.
