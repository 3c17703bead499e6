# How much of DataFusion to use, and where

**Problem.** A worker has 64 MiB in all, and program text counts. An early measurement had
planning one query take a process from 29 MB to 59 MB. So the client plans, and something small has
to carry the expressions to the workers.

## What travels

| Option | Why not |
|---|---|
| The SQL text, planned again on each worker | The 30 MB above |
| `datafusion-proto` | A heavy build, and far more forms than a worker needs |
| **A form of our own**: column, literal, or one of ten operations | |

Only the last was built. BETWEEN, COALESCE, IS TRUE, LIKE, negation and FILTER are reduced to those
operations in the client. Functions are built by name from a table, so a worker touches only those
that it calls. A bare column runs none of DataFusion's code and keeps the scan's physical form.

## Whole statements or single expressions

The first idea was to let DataFusion plan the statement and to read the query off its logical plan.
Its planner's source showed what that would bring. It joins the nodes of a plan by the names of
expressions, and wants those unique in a select list. It resolves a position only as a whole entry
of GROUP BY, and has no names that match in any case. Each needs a patch before or after. Since a
query here has one shape, we put the clauses together ourselves, and give DataFusion one expression
at a time to plan, coerce and evaluate. Its simplifier is left out: we fold constants and no more.

## What the first tests found

The guess was that DataFusion's implicit casts could be taken as they are. 13 of the first 59 scalar
cases said otherwise:

- A float met a decimal as DECIMAL(30, 15). With `1.5` read as a decimal, which `charge * 1.1` needs
  to stay exact, `f > 1.5` failed on NaN.
- A timestamp met a date, a string or `now()` in nanoseconds, and failed on the year 2540.
- `wide > 1.5` failed on a DECIMAL(38, 0) that uses all its digits.

`plan/coerce.rs` overrules those three. From reading its source: its arithmetic wraps unless asked
not to, its negation always wraps, and Arrow compares floats by their bits. Each has a test.

A chain of 2,000 additions overflowed the stack while the syntax tree was being copied, before the
check on depth was reached. Depth is now checked straight after parsing, on a thread with a deep stack.

## Keeping the planner off the workers was not enough

The guess was that evaluating costs little program text. On 20,000 rows, a worker peaked at 14.3 MiB
for `max(i)` and at 23.1 MiB for a query with a few casts, LIKE and `upper`. With full buffers, a query
with a dozen expressions broke the cap. Two changes were made together: a task unmaps the program's
text once its expressions are built, so that only the code that runs them comes back, and a query that
computes anything gives up 4 MiB of each task's memory.

Peak of two workers, on 16 million rows that are all groups of their own, one run each:

| Cap | Bare columns | Expressions, before | Expressions, after |
|---|---|---|---|
| 64 MiB | 48.1 | **65.9** | 51.7 |
| 48 MiB | 36.3 | **52.2** | 40.5 |

What expressions make is another matter: see [growing-expressions.md](growing-expressions.md).
