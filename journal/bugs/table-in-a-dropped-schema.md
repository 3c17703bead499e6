# A table outlived its schema

Bug 613, found by an independent model tester of recorded histories.

**How it showed.** CREATE TABLE and DROP SCHEMA CASCADE both succeeded, and the table remained.

**Cause.** Only the client checked the schema.

**Fix.** Each new name carries a `NameScope`, which the catalog checks at the commit. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** A field of format version 13.
