# RESET forgot the value of `--var`

Bug 2151. It was found by an independent model tester of the Spark dialect.

**How it showed.** With `--var` choosing dynamic overwrites, an overwrite after SET and RESET was static, and deleted the other partitions.

**Cause.** RESET removed the setting. Spark returns to the value with which the session began.

**Fix.** The session keeps its first values. A setting that is spelled in another case is refused, as its RESET would do nothing.

**Test.** `reset_returns_to_the_value_that_the_command_gave` in `tools/reproductions/spark_scripts.py`.

**Cost.** None.
