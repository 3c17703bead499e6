# Some expressions differed between the workers and the client

Bug 63 of the audit of `bdc434ae`.

**How it showed.** A decimal divided by a constant column had fewer places on the workers, `coalesce` of a column of NULLs and `'007'` gave 7 there,
and a sum of Booleans was a decimal in the client.

**Cause.** An inlined integer kept the narrow type of a literal. A bare NULL became an INT when it passed through a left join, a union or a grouping
key. The client took an aggregate's nominal type before it had coerced the argument.

**Fix.** An inlined integer has its column's type, a bare NULL is written out wherever it is read, and the client coerces first.

A constant with a suffix, such as `3L`, is treated in the same way.

`min`, `max` and the other aggregates that pick a value also made an INT of a bare NULL, in both places. They now give a bare NULL.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** A decimal quotient by a constant column of a subquery now has Spark's scale on the workers too, which changes the type of such a result.
