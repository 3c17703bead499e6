# `--save` after USE replaced the default schema's table

A lead of an independent model tester, which the fixing model then reproduced.

**How it showed.** `USE s; SELECT n + 10 AS n FROM z` with `--save z` read `s.z`, and replaced `public.z`.

**Cause.** The command line's names do not follow USE, and the manual did not say so.

**Fix.** A name without a schema is refused if the schema that USE has chosen has a table or a view of that name. Following USE was rejected, since a script of 0.4.0 would then silently replace another table.
Without such a table the name still means the default schema's, as in 0.4.0.

**Test.** `a_save_after_use_does_not_replace_the_default_schemas_table_of_that_name` in `tools/reproductions/sessions.py`.

**Cost.** A script that copies `s.z` to `public.z` in this way must say `--save public.z`.

**Bug 4131.** An independent model tester found that a quoted name with a dot was taken for one with a schema, and so passed. It is now refused too. That tester also showed `USE lake.db` with `--save z`, which
replaces the cluster's `z`. That stays: `--save` only ever writes a table of the cluster, so the name has one meaning there, and this is how a script copies a lake's table into the cluster.
