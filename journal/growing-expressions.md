# Expressions that make more than they read

**The problem.** The scan sizes a batch by its input, and DataFusion makes a function's result for the whole batch at
once. `repeat('a', n)` took a worker of 64 MiB to 80.5 MiB. The first answer was to refuse `repeat`, and `lpad` and
`rpad` beyond 128, when the query is planned. That left `replace`, `regexp_replace`, chains of `||`, a long constant,
and a dictionary column that is written out for a function. It also refused harmless queries.

Options, weighed on paper:

| Option | Why not |
|---|---|
| Measure results, and shrink the next batch | The first batch has broken the cap by then |
| A bound from the expression's tree alone | It cannot see `repeat`'s count when that is computed. Worst cases multiply, so a few nested calls would refuse a value that fits |
| **Bound each operation from its real operands, just before it runs** | Chosen. It is pessimistic by one step only |

An operation that would pass 1 MiB gives up, and the evaluator halves its slice. Only a single row that cannot fit fails
the job. Arithmetic and bare columns are not wrapped at all. The limits on `repeat`, `lpad` and `rpad` are gone.
`strings_that_grow_stay_within_the_cap` makes 100 MB or more from 5,000 rows in seven ways, on a worker of 64 MiB.

Not counted: a function's scratch space for one value, as in `levenshtein`. Regular expressions and values that are not
strings were bounded later: see [hostile-queries.md](hostile-queries.md).
