# The gateway named the wrong quote to callers in the Spark dialect

Bug 2635. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** A JDBC tool quoted a column as it was told to, which makes a string in that dialect.

**Cause.** The server's description knew no dialect.

**Fix.** Such callers are told of backticks, and that NULLs sort low.

**Test.** `a_gateway_keeps_the_dialects_of_its_callers_apart` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
