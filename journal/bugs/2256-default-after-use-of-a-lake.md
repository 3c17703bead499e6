# `default.t` left the lake after USE

Bug 2256. It was found by an independent model tester of the connectors.

**How it showed.** In the Spark dialect, after `USE lake`, `default.t` did not mean `lake.default.t`.

**Cause.** The dialect respelled `default` as `public`, whatever the current catalog was.

**Fix.** See [one resolution](../one-resolution.md).

**Test.** `spark_sql_finds_a_catalogs_default_schema` in `tools/reproductions/sessions.py`.

**Cost.** None.
