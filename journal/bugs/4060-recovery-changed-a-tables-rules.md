# A recovered table of the Spark dialect got the default dialect's rules

Bug 4060, found by an independent model tester of upgrades.

**How it showed.** 0.4.0 declared a folder as a table in the Spark dialect. After an upgrade its sum was Spark's, and after `recover` and `definitions.sql` it included a subfolder. Tables that were refused as ambiguous were answered.

**Cause.** Only [the spelling of an old path](2781-old-folder-tables-kept-old-rules.md) shows that it may be Spark's. The script gave it to `CREATE TABLE … LOCATION`, which respells a new table's path to rule that out.

**Fix.** The script's statements have a comment, with which the path is remembered as it is. Clients of 0.4.0 ignore it, and respell nothing. An option such as `rules=unknown` was rejected, since it would have changed what the default dialect reads.

**Test.** `a_recovered_folders_table_has_the_rules_that_it_had` in `tools/reproductions/spark_upgrades.py`.

**Cost.** None. A script that 0.4.0's `recover` wrote has no such comment, so run the new `recover` on that output first.

**Also in `recover`.** The model that checked the manual found that a table whose own name is `public.t` was to be loaded without quotes, which `table put` refuses. It now has them, and a quoted dot gets no warning.
The test is `a_name_gets_quotes_if_its_dot_would_be_misread` in `crates/programs/recovery/src/definitions.rs`.
