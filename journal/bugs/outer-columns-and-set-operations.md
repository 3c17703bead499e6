# An alias captured an outer column, and INTERSECT kept the left side's type

Bug 65 of the audit of `bdc434ae`.

**How it showed.** In the WHERE of a subquery, a name meant the subquery's alias although the enclosing query had such a column. INTERSECT and EXCEPT
returned values of the left side's type, some of them equal in the common type.

**Cause.** The binder looked at the aliases before the enclosing scopes. A set operation compared its sides in their common type, but returned the
left side as it was.

**Fix.** In WHERE, where Spark sees no aliases, an outer column wins. A set operation whose left side needs a cast returns the cast values, and
removes duplicates again.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** The result of INTERSECT or EXCEPT of unlike types has their common type.
