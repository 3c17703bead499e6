# A table took a schema's folder

Bug 2257. It was found by an independent model tester of the connectors.

**How it showed.** A user who could write only `lake.default` made the table `lake.default.sales`, in the folder of the schema `sales`.

**Cause.** In a catalog that is a folder, the default schema's tables lie beside the other schemas, and a creation looked only for a table
there.

**Fix.** The catalog refuses a new table whose folder is a schema. A folder with only what an unfinished creation leaves is none, so a retry
works.

**Test.** `a_user_of_the_default_schema_cannot_take_another_schema` and `a_creation_that_failed_leaves_no_schema_in_the_way` in
`tools/reproductions/sessions.py`.

**Cost.** A creation in the default schema lists the catalog's folder. The check is not atomic with the creation of a schema at the same
moment.
