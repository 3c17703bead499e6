# The gateway refused statements without effect

Bug 2638. It was found by an independent model tester, during the work on 0.5.

**How it showed.** REFRESH, ANALYZE and the like failed with advice about `--var`. `? DIV 2` was a syntax error, and a table in a new folder
was refused.

**Cause.** A statement that gave no step was taken for a SET, and `?` was no operand.

**Fix.** Such statements give an empty result, and `?` is an operand. The gateway still makes no folder for a new table.

**Test.** `a_gateway_keeps_the_dialects_of_its_callers_apart` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
