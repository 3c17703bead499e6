# An overwrite after USE replaced another schema's table

Bug 2130. It was found by an independent model tester of the Spark dialect.

**How it showed.** After `USE staging`, `INSERT OVERWRITE totals` replaced the folder of the default schema's `totals`.

**Cause.** To learn whether an INSERT writes a plain folder, the client looked its table up before USE had been applied. USE was a later
rewrite of the text.

**Fix.** No statement can be parsed without its session's names, so that lookup finds the same table as the write. See [one
resolution](../one-resolution.md).

**Test.** `an_overwrite_after_use_leaves_the_default_schemas_table_alone` in `tools/reproductions/sessions.py`.

**Cost.** None.
