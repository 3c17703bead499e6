# Two hyphens in a variable cut a SET short

Bug 2780. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** With `base=/data/scans--test`, `SET out=${base}/daily` gave `/data/scans`, and an overwrite replaced that other folder.

**Cause.** The value was put together from the tokens of the substituted text, in which `--` had begun a comment.

**Fix.** The value is the substituted text as it stands. In a SET, a `--` that follows no space is part of the value, unless its line has a semicolon.

**Test.** `a_set_keeps_two_hyphens_of_a_variable` in `spark_scripts.py`, and a unit test in `spark/session.rs`.

**Cost.** None.
