# A gateway's user could remember a path that was spelled like a table

Bug 857, found by an independent model tester of connectors.

**How it showed.** At a gateway with `--table scans=scans/public` and without `--paths-in-sql`, `CREATE TABLE mine LOCATION 'scans'` was accepted, and `mine` read `scans/private` too.

**Cause.** A quoted path was looked up among the names of `--table` before the right to name paths was required. It was then stored as a path.

**Fix.** Paths and names have different keys from the parser on, and every path needs that right. See [resolving tables](../resolving-tables.md).

**Test.** The case of this bug in `tools/reproductions/access.py`.

**Cost.** None.
