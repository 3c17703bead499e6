# The alias of a constant is padded beside a `CHAR`

Bug 434, found while checking the fix of [bug 427](bug-delta-char-padding.md).

**How it showed.** For `'a'` in a `CHAR(3)`, `SELECT 'a' AS z, code = z` gives false in Spark 4.1, and true in Tidewater. Both give true for `code = 'a'`.

**Cause.** Spark makes such an alias a column, and does not pad a `STRING` column. The binder replaces an alias by its expression, so the comparison sees a constant.

**Fix.** None. A bound constant does not record that it came from an alias. Such a mark would have to pass through every place that needs a literal, and follow what Spark does with an alias in each clause.

**Test.** `the_alias_of_a_constant_is_not_padded_beside_a_char` in `tools/reproductions/input.py` is expected to fail.

**Cost.** Release 0.2.0 also gave true, unless the value was stored with its padding.
