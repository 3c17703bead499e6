# A join's key still fails beside some empty subqueries

Bug 1369, which is the rest of [bug 1219](key-beside-an-empty-cross-join.md), found by checking its fix with variations.

**How it showed.** `u CROSS JOIN e JOIN t ON u.id = CAST(t.s AS INT) AND e.id <> t.id` failed for a word in `t.s`, although `e` was a join without rows.

**Cause.** A cross joined part that is itself a join or a filtered aggregate is not tested for rows if a later condition links it to the key, or if it has a join condition that can fail.

**Fix.** None was built. `TRY_CAST` avoids it.

**What was rejected.** Testing every part is a change of one line. But in `FROM a, b, c WHERE …` most inputs are linked only by a later condition, so ordinary queries would run
their subqueries twice, without the conditions that keep them small. And copies of joins that can fail double at each level, as [bug 680](key-after-an-empty-join.md) showed.

**Test.** `a_key_does_not_fail_beside_an_empty_join_that_a_later_condition_reads` in `tools/reproductions/conversions.py`. It is expected to fail.

**Cost.** None.
