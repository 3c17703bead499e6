# A path in a query was not relocated

Bug 2152. It was found by an independent model tester of the Spark dialect.

**How it showed.** `--var tidewater.location.…` moved a LOCATION, but a path in FROM was read where it was written.

**Cause.** Such a path did not pass through the code for locations.

**Fix.** It does now, as in [bug 2137](2137-dbfs-was-a-local-folder.md).

**Test.** `a_replaced_location_applies_to_a_path_in_a_query` in `tools/reproductions/spark_answers.py`.

**Cost.** None.
