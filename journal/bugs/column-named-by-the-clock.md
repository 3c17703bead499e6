# A subquery that selected `current_date` hid the function

Bug 314, found by comparing statements with Spark and DuckDB.

**How it showed.** After the fix of bug 260, `current_date` over two subqueries that both select it was refused as ambiguous.
Over one, it had to be grouped by, and an outer join could make it NULL. Spark gives the date. No release had this.

**Cause.** A result without an alias is named by its text, and that fix lets any column win over the function.

**Fix.** A column that has its name only from the call does not win.

**Test.** `literals` in `crates/programs/cli/tests/slt`.

**Cost.** None.
