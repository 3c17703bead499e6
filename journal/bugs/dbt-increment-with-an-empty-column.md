# dbt refused an increment whose CSV column had no values

Bug 1365, found by an independent model tester of the clients. The fix of [bug 1281](dbt-incremental-rounding.md) caused it.

**How it showed.** The run failed for a day without any `delay`.

**Cause.** Such a column is text, and text for a column of numbers was refused by its type.

**Fix.** It is refused only if [it has a value](increment-rounded-from-an-integer.md).

**Test.** `a_day_with_an_empty_column_can_be_added_by_dbt` in `tools/reproductions/connectors.py`.

**Cost.** None.
