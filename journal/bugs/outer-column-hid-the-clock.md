# A column of an enclosing query hid `current_date`

Bug 350, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 260, `current_date` in a subquery read an enclosing query's column of that name. Spark and DuckDB give the date. No release had this.

**Cause.** That fix looked for the column in the enclosing queries too.

**Fix.** Only a column of the same query wins. In ON, one from before a comma is still refused.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
