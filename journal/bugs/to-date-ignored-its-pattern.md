# `to_date` ignored its pattern beside `*`

Bug 916, found by an independent model tester of the SQL fixes. No release had it.

**How it showed.** `SELECT *, to_date(day, 'MM.dd.yyyy')` swapped day and month.

**Cause.** The fix of bug 764 left a column that is also returned a DATE, and `to_date` ignores the pattern of a DATE.

**Fix.** Parsing a column that stays rewritten is refused.

**Test.** `to_date_keeps_its_pattern_when_the_column_is_also_returned` in `tools/reproductions`.

**Cost.** Such a statement needs an option.
