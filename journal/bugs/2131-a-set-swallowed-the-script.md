# A SET swallowed the rest of its script

Bug 2131. It was found by an independent model tester of the Spark dialect.

**How it showed.** After `SET source=/data/*/scans;` nothing ran, and the exit code was 0.

**Cause.** The `/*` of the value opened a comment, which hid every later semicolon. An apostrophe did the same.

**Fix.** `/*` within a word of a SET opens no comment. A SET is refused if a quote or a comment in it holds a semicolon.

**Test.** `a_variable_with_a_glob_does_not_swallow_the_script` in `tools/reproductions/spark_scripts.py`.

**Cost.** A value with a semicolon needs backticks.
