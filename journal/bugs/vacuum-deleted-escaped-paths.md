# Spark's VACUUM deleted live files whose path Tidewater had escaped

**Problem.** A new test changed a Delta table, had Spark run `VACUUM … RETAIN 0 HOURS`, and read the table again. The file in `city=Tromsø` was gone, although the log still listed it.
Release 0.2.1 has the same fault. Of six partitions that it wrote, Spark 4.1 with Delta 4.4 deleted `ø`, `a,b` and `a+b`, and kept `a b`, `a:b` and `ok`.

**Cause.** A path in the log is a URI reference, and we escaped everything but letters, digits and `/=-_.`. That is valid, and every reader decodes it. But VACUUM evidently compares the
log's paths as text with the paths that it lists, which it escapes as Java's `URI` does. `Troms%C3%B8` is not `Tromsø`, so the file counts as garbage once it is older than the retention.

**Wrong guess.** The test's JVM has no UTF-8 locale, which looked like the cause. The comma ruled that out.

**Options.**

| Option | |
|---|---|
| Escape exactly what Java's `URI` escapes | Chosen. It is what Spark's own writes have, so every reader takes it |
| Keep partition values out of paths | Safe against any such comparison, but the folders would no longer tell a person what they hold |

**Cost.** None at run time. Files that 0.2 has written keep their spelling, so the changelog says to rewrite such a table. `tables_that_spark_has_changed_can_be_changed` is the test.
Reading a table back with another engine was not enough to find this. That engine had to maintain it too.
