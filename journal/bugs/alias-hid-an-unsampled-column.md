# An alias hid a column that only unsampled files have

It was found while [checking what the manual admits](../admitted-meanings.md), by trying the claim that such a column can only fail a statement.

**How it showed.** `SELECT a AS b FROM t WHERE b = 2` gave no row, and with `schema_files=all` it gave one.

**Cause.** A column wins over an alias, but the sample lacked the column, and no scan looked for it.

**Fix.** The binder lists the names that mean an alias only for want of a column, and a scan fails at a file that has one. That costs a footer or a header nothing,
and JSON one more wanted key. The files that only a condition on the alias prunes are searched by the client, since no scan opens them.

| Other option | Why not |
|---|---|
| The client searches every file, as for a subquery's names | It would read all of the JSON for each `GROUP BY` of an alias |
| The guard of `SELECT *` | It would refuse any late column |
| A new field of the plan | We had taken that for the only right way. But a plan is written in the oldest version that holds it, so an optional field would always be dropped, and a required one would refuse such queries until `finalize`. The names travel as marked entries, like the lenient columns |

**Test.** `an_alias_does_not_hide_a_column_that_only_unsampled_files_have` and `an_alias_hides_no_late_column_of_any_format_or_of_a_pruned_file` in `tools/reproductions/storing.py`.

**Bug 3105.** An independent model tester found that the first version also refused a late column of a table outside the alias's scope. The statement is now planned with such columns, and only the tables that it would
read them from are guarded. If it is invalid with them, all are.

**Cost.** A statement with such an alias over a sampled table is planned once more, and again if the table is partitioned. `SELECT day AS d … WHERE d = …` reads the footers or the text of
the other days. Workers of 0.4.0 ignore the mark, and answer as they did.
