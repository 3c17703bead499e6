# The gateway refused statements without effect

Bug 2638. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** REFRESH, ANALYZE and the like failed with advice about `--var`. `? DIV 2` was a syntax error, and a table in a new folder
was refused.

**Cause.** A statement that gave no step was taken for a SET, and `?` was no operand.

**Fix.** Such statements give an empty result, and `?` is an operand. Later the gateway also made a new table's folder, with the code that `run` uses. It does so only once the
caller may write and name paths, and makes each level through the descriptor of an allowed parent. The test of that is `a_gateway_makes_the_folder_of_a_new_table`.

**Test.** `a_gateway_keeps_the_dialects_of_its_callers_apart` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
