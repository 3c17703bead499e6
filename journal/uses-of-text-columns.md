# Finding a text column's uses in the bound plan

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

A column that is only parsed is scanned as text. No result can show that type, because a column that is also returned or compared is refused.

**A wrong guess.** The typed plan alone seemed enough. It cannot tell `CAST(s AS BIGINT) = id` from `s = id`, so lowering lists the casts that were written.

**What is left.** Headers are still settled by the names in the syntax. A struct is still inferred apart from its fields (769), and the scan
does not check all that the sample assumed (771). A value is followed through casts, CASE and grouping keys, but not through `max` or `lag`.
