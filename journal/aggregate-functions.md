# One file for an aggregate function

**The problem.** A new function touched about seven files, could have only one argument, and could keep only words that add or
compare. A `match` with a default arm let a forgotten one compile.

| Option | Outcome |
|---|---|
| An accumulator object with `update` and `merge`, as in DataFusion | On paper: each function would have its own loops, its own memory to account for and its own serialization, and `sum(x)` and `avg(x)` would share nothing |
| A function that encodes its own lanes | On paper: it would have to know about carries, NULL counts and dictionaries |
| **A function declares states over Arrow arrays, and only finishes them** | Chosen |

A state is a count, an exact sum, a minimum, a maximum, or an opaque byte string with a merge. Its input is an argument, or a column
that the function derives from all of its arguments. What DISTINCT means for a function follows from its states.

- `arg_max` is the maximum of one derived string, which sorts as (order, value) does. Ties are therefore deterministic, and it needed
  no new kind of state.
- `approx_count_distinct` is an opaque HyperLogLog sketch. An input row is a sparse sketch of four bytes, so rows still pass a combiner by
  unconverted. Extremes of strings became opaque states too, and now overwrite a beaten string where the new one fits.

Opaque states grow inside a table. Setting aside the worst case for every step was written first, but by arithmetic a few grouping
sets would then have held all the memory in reserves. Instead the heap grows on demand, and a step is short enough that it can pass
the limit by only an eighth.

## Variance and correlation

| Option | Outcome |
|---|---|
| Welford's or Chan's updates, as in Spark and DuckDB | On paper: accurate, but the last bits depend on the order of the merges, so two attempts could disagree |
| Exact sums of `x` and of the rounded `x * x` | On paper: deterministic, but rounding the squares loses the whole variance of values such as 10^9 + 1 and 10^9 + 2 |
| **Exact sums of `x`, of the rounded square and of its rounding error** | Chosen. A fused multiply-add gives the error exactly, so the textbook formula can be evaluated in long integers and rounded once |

It needed no new kind of state. The price is three sums of floats for a variance and eight for a correlation. `bool_and`, `bool_or` and
`any_value` are minima and maxima, and `count_if` counts a derived column. `count(DISTINCT (a, b))` is no new aggregate at all: a scalar
function encodes the pair as one binary value.

An exact median has no bounded state, so it cannot be written behind this interface alone: it must [first group by its value](exact-percentiles.md).
