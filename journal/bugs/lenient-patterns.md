# A pattern read texts that Spark rejects

Bug 393, found by comparing random patterns with Spark. 0.2.0 has it too.

**How it showed.** `to_date('2027-7-1', 'yyyy-MM-dd')` gave 2027-07-01. Spark fails, under its default `timeParserPolicy` of `CORRECTED`. Also read were further spaces, a short month for `MMMM`, the second 60,
and an offset in another form. With [the fix of bug 368](pattern-without-a-day.md), `+02` for `XX` was read in calls that had failed before. Conversely, `strptime('9999-1-1', '%Y-%m-%d')` failed, where DuckDB reads it.

**Cause.** Spark's patterns were translated to strftime's, which `chrono` reads leniently. A plan did not say whose a constant pattern was.

**Fix.** A plan has each pattern twice: translated, and then as it was written. Workers read Spark's patterns with a parser that follows Java's, and strftime's with `chrono`.

A new function would have failed everyday queries on workers of 0.2.0. Those take the second pattern for an alternative, and as it has no `%`, or equals the first, it fits no further text.
So they answer as they always did, and a job never mixes two releases. A call without such pairs comes from a client of 0.2.0, and is left to DataFusion, so it keeps its meaning too.

Two things that Spark rejects are still read, because `docs/sql.md` has promised them since 0.2.0: a day of the week, which must agree with the date, and a short year for `yyyy` in `to_date`.

**Test.** `dates.slt`, and `a_text_must_fit_its_pattern` in `tools/reproductions/sql.py`. Random texts and patterns were compared with Spark.

**Cost.** A query that relied on the leniency fails, and names the text. Both the client and the workers need this release.
