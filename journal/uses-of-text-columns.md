# Finding a text column's uses in the bound plan

[One type for each column](one-type-for-a-column.md) has since replaced most of this design.

**The problem.** Whether a doubt about a CSV or JSON column mattered was decided by counting names in the syntax. The count mixed
tables (bug 764), knew 21 functions (765), and could not see a join (761) or a union (762).

**The options.** None was timed, since they differ in their answers.

| Option | Why not |
|---|---|
| One type for a column, and refuse every use as text | `strptime(day, '%d.%m.%Y')` and `replace(kg, ',', '.')` are what people write, and they were right |
| Read only the typed plan | Lowering folds `'0123'` to 123, drops a cast of text to text, and fails on `strptime` of a DATE |
| Read only the untyped plan | It has no implicit casts |
| Plan once with each column as text | A statement that needs two such columns fails each trial |

**The choice.** `column_uses` follows each scanned column through both plans. The untyped one gives what the statement spells out,
and the typed one what the types imply. One table in `text/doubts.rs` says which uses each doubt allows. A column that only breaks
ties has no use, so its doubt fails nothing.

A column that is parsed, and otherwise only returned, is scanned as text.

**A wrong guess.** The typed plan alone seemed enough. It cannot tell `CAST(s AS BIGINT) = id` from `s = id`, so lowering lists the casts that were written.

**A second wrong guess.** We listed the operators that pass a value on, and a tester found `max`, `lag`, `list` and `greatest` within the hour (bug 924). A value is now followed
wherever the result's type could hold it, except through arithmetic, sums, counts and functions of plain values. A mistake in that rule refuses a query, and hides nothing.
No analysis of one statement can see a table that an earlier one stored, so the comparison of long ids with text has its own check.

**What is left.** Headers are still settled by the names in the syntax. Parsing a column changes its type, and so the winner of a tie on it (927). Scanning its text beside its
value would cure that, but needs a hidden column to pass through every subquery.
