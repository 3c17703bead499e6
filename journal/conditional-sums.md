# Pivots

**The problem.** Eight columns of `sum(CASE WHEN event_type = ... THEN charge ELSE 0 END)` took 20.3 CPU seconds for 50 million rows,
against DuckDB's 2.5 to 2.9. The string column was expanded from its dictionary, every row's string was compared eight times, and
DataFusion filtered and merged the rows of each branch.

| Step, on a busy machine | CPU seconds |
|---|---|
| Before | 20.3 |
| Compare once for each dictionary entry, blend the branches, and [scale the doubles](sums-of-doubles.md) | 5.3 to 6.1 |
| Blend constants without writing them out, vectorise the scaling, and decode faster | 3.1 to 4.0 |
| Add only the words that are not zero, and run no empty splits | 2.3 to 2.9 |

Only comparisons with constants are evaluated on the dictionary. They cannot fail, so it does not matter that an entry or a row
might never have reached them. Doing the same for any function of one column would need a second compiled form to fall back on.

**Not built:** grouping by the condition's column too, and pivoting the groups afterwards. It would do an eighth of the adding, but
needs a second aggregation. Scaling `charge` once, and blending its lanes, would need expressions to know about lanes.

**A wrong guess** was that skipping seven words in eight would save most of the time spent adding. It saved about a third.
