# `information_schema` failed in a large catalog

Bug 616, found by independent model testers of names and of the connectors.

**How it showed.** `information_schema.views` was refused with 300 KiB of views, and `tables` with 4,500 relations.

**Cause.** The rows were pasted into the statement, which may take 256 KiB.

**Fix.** They go to the planner beside the statement, and are planned as those of `partitions(t)` are.

**Test.** `all_views_that_can_be_stored_can_be_listed` in `tools/reproductions/table_names.py`. The next case there has many views.

**Cost.** None.
