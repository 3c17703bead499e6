# In the Spark dialect, descriptions lost their backslashes

Bug 2251, found by an independent model tester of the connectors.

**How it showed.** `\d+` was stored as `d+`. With `${…}` the model failed after its rows were committed, so each retry added them again.

**Cause.** The adapter escaped only quotes.

**Fix.** Strings are spelled for the dialect, and [a retry repeats no write](2261-dbt-retry-wrote-twice.md).

**Test.** `dbt_stores_descriptions_and_properties_as_written` in `tools/reproductions/dbt_writes.py`.

**Cost.** None.
