# A view read the columns of the statement that used it

Bug 620, found by an independent model tester of changes to tables.

**How it showed.** After the table of `to_erase` had lost its `id`, `DELETE … WHERE id IN (SELECT to_erase.id FROM to_erase)` deleted every row. An alias in a view's WHERE was hidden in the same way.

**Cause.** A view was pasted as an ordinary subquery, which may be correlated.

**Fix.** The pasted query is marked, and the binder gives it no enclosing scopes and no CTEs. See [resolving columns](../resolving-columns.md).

**Test.** `scopes` in `crates/programs/cli/tests/slt`.

**Cost.** Each use of a view takes about 40 more bytes of a statement's 256 KiB.
