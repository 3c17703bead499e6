# Dates of unlikely years sorted as text

Bug 919, found by an independent model tester of the SQL fixes. No release had it.

**How it showed.** `max` of dates in Thai years was wrong.

**Cause.** The fix of bug 766 made such a column text without a doubt.

**Fix.** The column is doubtful.

**Test.** `dates_of_unlikely_years_do_not_sort_as_text` in `tools/reproductions`.

**Cost.** Such a statement needs an option.
