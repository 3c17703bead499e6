# In the Spark dialect, `insert_overwrite` erased every other partition

Bug 2241, found by an independent model tester of the connectors.

**How it showed.** A run for day 2 exited with 0, and erased day 1.

**Cause.** The adapter sent the same text in both dialects, and Spark's default mode of an overwrite is static. Only one test used that dialect.

**Fix.** The statement gets the dynamic mode. The adapter's tests now run in both dialects.

**Test.** `dbt_overwrites_only_the_models_partitions` in `tools/reproductions/dbt_writes.py`.

**Cost.** The tests take twice as long.
