# `INTERVAL 24 HOURS` was an hour off Spark's value when the clocks change

Found while checking the fixes for 0.2.1.

**How it showed.** In Oslo, noon before the change plus `INTERVAL 24 HOURS` was 13:00. Spark gives noon.

**Cause.** Spark keeps one length for an interval, and adds its whole days by the calendar. Here only the field of days was added in that way.

**Fix.** Outside UTC, the whole days of any interval without months are added by the calendar. `timestampadd` and differences of instants still count
elapsed time. The first fix missed an interval that the client reads from a column, as of `VALUES` (bug 202). So the client moves a constant's whole days to
its field of days. That left a sum of such columns, and made 24 hours less 2 a day less 2 hours (bug 207). So the days of a computed interval are
carried for each row, as it is added to an instant.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** Outside UTC, a few more operations for each row to which a computed interval is added.
