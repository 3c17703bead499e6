# A join's key failed beside an empty CROSS JOIN

Bug 1219, found by checking the fix of [bug 680](key-after-an-empty-join.md) with variations.

**How it showed.** `u CROSS JOIN empty JOIN t ON u.id = CAST(t.s AS INT)` failed for a word in `t.s`.

**Cause.** The key's guards and its check read only the inputs that conditions link to the key.

**Fix.** Both also test that each cross joined part has a row, after its own conditions.

**What was rejected.** Testing the inputs of later joins too would add a subquery for each pair of a key and an input in a chain.

**Test.** `a_key_does_not_fail_beside_an_empty_cross_join` in `tools/reproductions/conversions.py`.

**Cost.** Beside a key that can fail, a cross joined part is read twice, a table only up to its first row. A part that is itself a join or a filtered aggregate is [not tested](key-beside-an-empty-subquery.md)
if it has a condition that can fail, or if a later condition links it to the key, since its copy could be far more work than the query.
