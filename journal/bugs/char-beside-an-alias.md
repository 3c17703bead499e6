# The alias of a constant was padded beside a `CHAR`

Bug 434, found while checking the fix of [bug 427](delta-char-padding.md).

**How it showed.** For `'a'` in a `CHAR(3)`, `SELECT 'a' AS z, code = z` gives false in Spark 4.1, and gave true in Tidewater. Both give true for `code = 'a'`.

**Cause.** Spark makes such an alias a column, and does not pad a `STRING` column. The binder replaces an alias by its expression, so the comparison saw a constant.

**Fix.** The binder counts the aliases of constants that it resolves, and does not pad a comparison within which that count rose. `CASE code WHEN` is spelled out
before it is bound, so each of its tests is judged alone. Spark does pad in a GROUP BY without grouping sets, and so do we. It has no aliases in WHERE,
where the comparison is now refused. Spark 4.1 has no QUALIFY, which follows HAVING, and no lateral alias within an aggregate or a window, which follow the select list.

In the HAVING or ORDER BY of a grouped query, Spark 4.1 also takes a written constant for a column if the select list has the same one. So adding `'a' AS z` to
`SELECT code … HAVING code = 'a'` makes it lose the group. We pad a written constant whatever else is selected, as [documented](../../docs/guide/lake.md).

**Test.** `a_delta_char_is_padded_as_in_spark` in `crates/programs/cli/tests/storage/lake_cases.py`, and `the_alias_of_a_constant_is_not_padded_beside_a_char` in `tools/reproductions/input.py`.

**Cost.** Release 0.2.0 gave true, unless the value was stored with its padding, and it took the comparison in WHERE. Write the constant itself.
