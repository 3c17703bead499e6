# A hook that set the default zone was refused

Bug 1277, found by an independent model tester of the latest fixes.

**How it showed.** `SET TIME ZONE 'UTC'` failed in dbt, with a message about an undelivered result. After another statement, a new zone was still ignored.

**Cause.** The fix of bug 1270 compared the zone with the absent option, after the statement had succeeded, and only in a script of one statement.

**Fix.** The last statement compares its zone with the one that the next script will have.

**Test.** `a_programs_script_may_end_only_in_the_zone_that_it_began_with` in `tools/reproductions/connectors.py`.

**Cost.** None.
