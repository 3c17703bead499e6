# The client ordered intervals field by field

Bug 392, found while fixing [bug 312](constant-interval-in-the-client.md).

**How it showed.** In a column that may have months, `ORDER BY` and `max` put one month after 40 days, and a day after 30 hours, although `<` says otherwise. DISTINCT kept both a day and 24 hours.

**Cause.** Arrow compares the months, then the days, and then the rest.

**Fix.** The client orders such a column by its length, and carries its hours to days before it groups it. It refuses `min` and `max` of it, as the workers do. A month and 30 days remain two groups, since they add differently.

**Test.** `dates.slt`.

**Cost.** `min` and `max` are refused even if the column has only months, where they were right.
