# `greatest` of a long id and a string rounded the id

Bug 1105, found by an independent model tester of the SQL fixes.

**How it showed.** Two ids of 20 digits became one in `count(DISTINCT greatest(id, s))`.

**Cause.** The fix of [bug 924](long-ids-rounded-after-an-aggregate.md) checks only the string of a comparison. `greatest` and `least` also return what they compare.

**Fix.** Their result is checked too. The planner's own conditional used the unchecked conversion of arithmetic, and now uses that of CASE.

**Test.** `greatest_does_not_round_long_ids` in `tools/reproductions/passed_values.py`.

**Cost.** Such a call fails where Spark gives a rounded number.
