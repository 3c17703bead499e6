# The shell did not stay in the schema that USE chose

Bug 2252. It was found by an independent model tester of the connectors.

**How it showed.** After a later SET, a DELETE emptied the table of another schema. After a DROP SCHEMA, every statement failed.

**Cause.** The shell kept the text of every USE, and ran them all again before each statement.

**Fix.** It keeps the resolved schema, and hands that to each statement's process. See [one resolution](../one-resolution.md).

**Test.** `the_shell_stays_in_the_schema_that_use_chose` in `tools/reproductions/sessions.py`.

**Cost.** None.
