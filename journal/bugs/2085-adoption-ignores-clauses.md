# Adopting a Delta table ignored the statement's clauses

Bug 2085, found by an independent model tester of lake tables.

**How it showed.** `CREATE TABLE … LOCATION … TBLPROPERTIES` with a retention of a year exited with 0, and VACUUM deleted a version of ten days ago.

**Cause.** Only the set of the columns' names was compared.

**Fix.** The table must agree with every clause that the statement has: types, partitioning, properties and comments. The columns must also be in the same order, since an INSERT goes by position.

**Test.** The two cases of this bug in `tools/reproductions/lake_definitions.py`.

**Cost.** A statement that described its table loosely is now refused.
