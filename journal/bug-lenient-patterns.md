# A pattern of a whole date reads texts that Spark rejects

Bug 393, found by comparing random patterns with Spark. 0.2.0 has it too.

**How it showed.** `to_date('2027-7-1', 'yyyy-MM-dd')` gives 2027-07-01, where Spark fails. Also read are further spaces, a short month for `MMMM`, the second 60, a day of the week, and an offset in another form.
Conversely, `strptime('9999-1-1', '%Y-%m-%d')` fails, where DuckDB reads it: outside the years 1678 to 2261, a timestamp must fit any constant pattern exactly.

**Cause.** Spark's patterns are translated to strftime's, which `chrono` reads leniently.

**It is open.** [The exact parser](bug-pattern-without-a-day.md) could read all such texts, but a plan with a constant pattern does not say whether that was Spark's. Saying so takes a function that
workers of 0.2.0 lack, so everyday queries would fail during an upgrade. That was not tried. No text that Spark reads is known to give another value.

**Test.** `a_text_must_fit_its_pattern` in `tools/reproductions/sql.py` is expected to fail.

**Cost.** None, as nothing has changed.
