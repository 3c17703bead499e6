# A plain folder stored text beyond its VARCHAR's length

Bug 1912. It was found by the check of the promises of 0.4.

**How it showed.** An INSERT that Spark refuses succeeded.

**Cause.** The table's path had the column as plain text.

**Fix.** The path has the lengths in the option `lengths`, and an INSERT checks them.

**Test.** `a_plain_folder_keeps_a_varchar_within_its_length` in `tools/reproductions/spark_answers.py`.

**Cost.** A table that 0.4.0 remembered must be made again to get the check.
