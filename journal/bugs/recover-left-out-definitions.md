# `recover` left out views, macros, schemas and remembered tables

Bug 821, found by an independent model tester of the known issues.

**How it showed.** It exited with 0, and a confirmed view was nowhere but in the copied logs.

**Cause.** It replayed the whole catalog, and wrote only its tables.

**Fix.** It writes `definitions.sql`, in which each definition follows those that it uses. Temporary ones are left out.

**Test.** The case of this number in `tools/reproductions/old_disks.py`.

**Cost.** Recovery now depends on the SQL parser.

**Rejected.** The first version ordered views by the words in their text. A column with the name of a view closes a cycle there.
