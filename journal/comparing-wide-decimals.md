# Comparing decimals that together need over 38 digits

**Problem.** Bug 1522: 1.4 as DECIMAL(38,10) equalled 1 as DECIMAL(38,0). Both were cast to their common type, which gives up
decimal places as Spark's does. Sums have 38 digits here, so ordinary statements meet this.

| Option | Outcome |
|---|---|
| Cast to a type with all places (83d2b765, taken back in 9c8ee0ea) | `=` survived an overflow by the value's sign. `IN` and `least` failed where they used to answer, which failed `dialect` and `spark`. The wrong guess was that only huge values overflow: beside 30 places, nine digits do |
| 256-bit decimals, or a new kernel | Not built. Plans refuse that type, and a statement that ran before must not need a new function |
| **Compare the whole parts, and then the fractions** | Chosen. Each fits 38 digits, so nothing overflows |

The rounded comparison stays as a redundant term, since pruning understands only casts. With it, `d < 1.5` and `d IN (1, 2.5)` still
prune three row groups of four. Equality is two equalities, so a join keeps its hash keys. `IN`, `INTERSECT` and `EXCEPT` use one
binary key of both parts. The last two return their left side's type, or `1.4 EXCEPT 1` would print 1. No speeds were measured.
Comparisons whose common type holds both sides are planned as before.

**What still rounds.** The results of `CASE`, `coalesce`, `UNION`, `greatest` and `least` have Spark's type. Rounding keeps order, so
the last two give the rounded value of the right choice. [They now fail if a digit is lost](bugs/1917-wide-decimals-were-rounded.md). Arrays and structs are compared in a type with all places, and fail if a number does not fit it.

**The reference.** Spark rounds too. `ask_spark.py` now replaces its answer by that of Python's exact decimals, in just the rows where they differ.
