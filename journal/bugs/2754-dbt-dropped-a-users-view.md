# A lake table dropped a user's view of the same name

Bug 2754, found by an independent model tester of [the fix that caused it](dbt-relation-left-behind.md). No release had it.

**How it showed.** A model in a lake read the cluster's view `db.short`, and had that name too. dbt succeeded, and dropped the view.

**Cause.** The adapter took a view for its model's leftover unless some text had the view's full name. That was a guess, and it destroyed a definition.

**Fix.** It drops nothing. The model is refused, as in the other direction, so a wrong guess costs only a message.

**Test.** `a_model_leaves_no_stale_relation_between_a_view_and_a_lake_table` in `tools/reproductions/dbt_writes.py`.

**Cost.** The user drops the old view.
