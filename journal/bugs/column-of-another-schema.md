# `public.orders.id` was a column of `staging.orders`

Bug 619, found by an independent model tester of changes to tables.

**How it showed.** `DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM staging.orders WHERE id = public.orders.id)` deleted every row.

**Cause.** A scope kept no schema, and a leading `public.` was skipped. `USING (x.id)` and `EXCLUDE (x.id)` dropped their qualifiers in the same way.

**Fix.** A `RelationName` has the schema of a table or a view that has no alias, and a qualifier must match it. The target and the source of a change keep theirs. See [resolving columns](../resolving-columns.md).

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** `public.alias.column` and `USING (x.id)` are refused.
