# DROP SCHEMA dropped a table of `public`

Bug 604, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** `"scans.2026"` went with the later schema `scans`.

**Cause.** A schema is a prefix of a name, and nothing checked the prefix when the schema was created.

**Fix.** Such a schema is refused, and so is such a table while the schema exists. A drop compares the prefix exactly. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`.

**Cost.** The table must be renamed before the schema is created. One that 0.3.0 has moved into a schema stays there.
