# Correlated aggregates mishandled HAVING, ANY and ALL

Bug 57 of the audit of `bdc434ae`.

**How it showed.** Outer rows without a match got the wrong answer, so a search for invoices whose payments are less than their amount missed those
with no payment.

**Cause.** DataFusion turns such a subquery into a join. It makes up for the aggregate's missing row correctly only for some of the conditions above
it.

**Fix.** Each aggregate becomes a scalar subquery with no condition above it, and the enclosing query computes the HAVING and the comparison. A
subquery with anything but filters, projections, DISTINCT and a constant LIMIT or OFFSET above such a tested aggregate is refused. The same rewrite
answers IN of such an aggregate, and one that is combined with an outer column, which failed with an internal message.

The limit was at first recognized only as a literal, so `LIMIT NULL` and `LIMIT 1 + 1` were refused. It is now evaluated as any other limit is.

**Test.** `subqueries` in `crates/programs/cli/tests/slt`.

**Cost.** The subquery's input is read once for each use of an aggregate. A join above a tested aggregate is refused.
