# A seed's header became a row after a blank first line

Bug 1371, found by an independent model tester of the fixes to values. The fix of [bug 1362](dbt-seed-blank-lines.md) missed it.

**How it showed.** The table had the row `id,s`.

**Cause.** dbt's reader takes the blank line for the header.

**Fix.** Such a seed is refused, since dbt has already inferred its names and types wrongly.

**Test.** `a_blank_line_in_a_seed_is_no_row` in `tools/reproductions/connectors.py`.

**Cost.** None.
