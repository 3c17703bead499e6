# From a statement to one relational plan

**The problem.** SQL had two back ends. `pushdown` folded what it could into jobs, and `local` rebuilt the rest for DataFusion's operators in the
client. Together with their guards, sorts and phases they had 6,600 lines. Each typed unions, aggregates and subqueries in its own way, and they
disagreed often enough to be the largest source of wrong answers. A subquery that DataFusion could not turn into a join ran once for each value.

**Options.**

| Option | Outcome |
|---|---|
| Type DataFusion's logical plan, and use its optimizer | Not built. `local` was this. It had to turn filter pushdown off, since that moves a failing expression ahead of its guard, and it planned a statement up to three times to see whether DataFusion could unnest it |
| Optimize the positional plan that the workers get | Not built. Every rewrite would renumber columns |
| An algebra of our own with column ids, which gets positions last | Chosen |

**What made it small.**

- An operator never drops a column. A projection only adds some, and the last step works out what each operator must pass on. So unnesting and
  pushdown never rebuild a select list, and a filter means the same wherever it moves.
- A sort is no operator. Its order is carried upwards until a limit, a window or the result uses it. That replaced a pass which dropped sorts and put them back above joins.
- Constants and intervals are written out where they are read, and all else is a column. The rules for types depend on their values.
- A constant subquery is a call without operands, so it moves like a literal. Only the last step makes it a join, directly below its reader.

**Unnesting.** The general method of Neumann and Kemper reads the enclosing query twice. So filters are first pulled up into the join, and an equality
passes an aggregation, a window or a limit by becoming one of its keys. Three cases are simpler than in the paper:

- An aggregate without keys at the top of a subquery is left-joined, and its counts are coalesced. Elsewhere, each row of the domain gets one input row of NULLs,
  which also serves grouping sets.
- `x > ANY` and its kin aggregate the subquery to its extreme and two counts. They need no join on an inequality.
- An outer join with a subquery in `ON` is planned as a correlated filter on its other side.

**Subqueries that planning needs.** Evaluating every constant subquery first had made `LIMIT (SELECT ...)` and `date_trunc((SELECT ...), t)` work. They still run
first, but only where planning fails without the value. My first guess was that a refusal would reveal all such places. Comparing 73 odd statements with 0.2.1 showed
three that it does not: `round` of a decimal got another scale, a date plus an interval became a timestamp, and `date_trunc` failed only at run time.

**What the tests found.** On the first run, 10 of the 11 `.slt` files passed, and the other differed in one message. The differential tests found one wrong answer: with percentiles of
several expressions, each read the first. `plans.py` then agreed with DuckDB or SQLite on 1,000 of 1,000 random statements. So did 0.2.1.

**Not done.** Names are still bound in the syntax tree, and DataFusion still builds the untyped plan from that. The binder's rules for keys of grouping sets
record many differences between Spark and DuckDB, and a new one would have to repeat them.
