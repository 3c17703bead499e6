# `--save` made a second table

Bug 608, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** After `--save Totals` or `--save public.totals`, SQL still read the old `totals`.

**Cause.** The flag was stored as typed, and SQL normalized its names.

**Fix.** `--save` and the `table` commands use the resolver. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** A save is refused if an older catalog has tables under both readings of its name.
