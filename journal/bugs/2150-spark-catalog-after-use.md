# `spark_catalog.s.t` named a lake's table after USE

Bug 2150. It was found by an independent model tester of the Spark dialect.

**How it showed.** After `USE lake`, a write to `spark_catalog.sales.totals` changed `lake.sales.totals`.

**Cause.** The dialect removed `spark_catalog.` from the text. The rewrite for USE then took the rest for a relative name.

**Fix.** One function reads both, and leaves a full name. See [one resolution](../one-resolution.md).

**Test.** `a_name_in_spark_catalog_is_not_looked_up_in_another_catalog` in `tools/reproductions/sessions.py`.

**Cost.** None.
