# Aggregates that collect

**Problem.** `string_agg` and `array_agg` have a state that grows, and a result that depends on order. Rows meet in any order here, and attempts must agree bit for bit.

**Decision.** The planner turns the ORDER BY into one byte string for each row. The state is an unordered bag of keys and values, which is sorted once, when
the group is complete. Ties fall to the values. It is an ordinary opaque state, so it combines, spills and works in grouping sets, beside any other aggregate.

| Option | Why it lost |
|---|---|
| Sort all rows, then fold each group | It needs a second plan and a join beside other aggregates, and a sort for each ORDER BY |
| Keep each state sorted | Each merge would move the whole state |
| Follow the order of the files | It changes with the splits, so a retry could change the answer |

A state doubles its room as it fills, so that adding a value costs a constant on average. Its result is one value, which must fit in memory anyway, so it has a limit.
A state beyond it becomes a mark, which fails the job when the group is completed. Whether a job fails therefore depends only on its rows and its memory cap.

`first` and `last` are `min_by` and `max_by` of the same key. `mode` counts each value and takes `max_by` of the counts. Neither has a state that grows.
`percentile_approx` is the exact percentile, because Spark's sketch depends on the order of its merges.

Over 48 million realistic scans, on 8 workers of 64 MiB, each shipment's path of depots took 6.0 s. DuckDB took 12.3 s on the same 8 cores, without a cap.
