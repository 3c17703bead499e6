# A missing semicolon hid the next statement

Bug 2141. It was found by an independent model tester of the Spark dialect.

**How it showed.** After REFRESH, MSCK, ANALYZE or ADD PARTITION without a semicolon, the next statement was skipped, and the exit code was
0.

**Cause.** Statements without effect were recognized by their first words, and dropped unread.

**Fix.** Each has a grammar, and is read to its end.

**Test.** `a_statement_without_effect_is_parsed_to_its_end` in `tools/reproductions/spark_scripts.py`.
`a_missing_semicolon_never_hides_the_next_statement` tries every form.

**Cost.** None.
