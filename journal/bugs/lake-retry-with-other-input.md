# A lake INSERT with other input passed for a retry

Bug 710, found by an independent model tester of changes to tables.

**How it showed.** With a used request id and a file that did not fit the table, it exited with 0 and loaded nothing.

**Cause.** If binding failed, only the SQL was compared.

**Fix.** A lake table's digest is cut from the request's fingerprint, with its paths. If binding fails, the inputs are still listed and compared, and only one that is gone is excused. Digests of 0.3.0 are compared in their own layout. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/outcomes.py`.

**Cost.** A 0.3.0 client refuses the retry of a lake change that this release made.
