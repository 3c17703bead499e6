# A dbt hook's SET TIME ZONE was ignored

Bug 1270, found by an independent model tester of the clients and connectors.

**How it showed.** The model's days were those of UTC, and dbt succeeded.

**Cause.** Each statement of Python or dbt is a script of its own, and a zone lasts for one script.

**Fix.** A program's script that ends by changing the zone is refused, and the message names `time_zone`.

**Test.** `a_dbt_hook_that_sets_the_zone_is_applied_or_refused` in `tools/reproductions/connectors.py`.

**Cost.** Such a hook now fails. A longer script may still end by setting the zone back.
