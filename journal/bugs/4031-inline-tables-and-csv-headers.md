# The Spark dialect typed VALUES, and named CSV columns, otherwise than Spark

Bugs 4031 and 4032, found by an independent model tester of the clients, who compared the dialect with Spark 4.1.

**How it showed.** `INSERT … VALUES (1), (2.5)` stored `1` in a STRING column, where Spark stores `1.0`. For a plain folder, `VALUES ('007'), (2)` stored `7`, and Spark refuses it.
A view of CSV files whose headers had different orders gave `sum(a)` of another column than in Spark.

**Cause.** An INSERT cast each value by itself, which is the default dialect's rule. Elsewhere a list of VALUES was a union, which converts strings. The names of CSV columns came from the first file by name, and Spark takes the largest.

**Fix.** In this dialect, a list always gets its common type first, and a column with strings beside another type is refused, also within arrays and structs. Files whose headers differ by more than case are refused unless the columns are declared.
Copying Spark's choice of file was rejected, since it depends on how Spark packs its splits, and misreads the other files anyway.

The same report had three smaller cases. A first row `sep=,` of a table without a header is now a row, and a CSV column `_corrupt_record` is refused. A file named `README` is still skipped, as in any folder, although Spark reads its lines as rows.

**Tests.** `an_inserted_list_of_values_has_its_common_type` and `csv_files_are_read_as_in_spark_or_refused` in `tools/reproductions/spark_scripts.py`.

**Cost.** An INSERT that mixes strings with other values in one column worked for a cluster's table, and now needs casts, as it does in Spark.

## Bugs 4100 to 4103

An independent model tester of that fix found four regressions, none of which was in a release.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 4100 | `VALUES (array())` was refused for an array of dates | The union of the rows had made the untyped part an integer before the cast | Each value is again cast by itself, after the rows have got their common type |
| 4101 | A default view of `VALUES (DATE …), ('…')` was refused in a Spark statement | The rule was the statement's | Binding marks the values of each list that is written in the dialect |
| 4102 | A README or an unfinished upload refused a folder of CSV | Inference read files that the scan skips | It skips the same files, and blank lines before the header |
| 4103 | `VALUES (0.1F), (1)` stored `0.10000000149011612` | Spark widens an inline table by its older rules in either mode | So does this, in a query too |

The tests are the four cases with these numbers in `spark_scripts.py`. A list that an INSERT sorts or limits still goes through the union, so `array()` needs a cast there.
