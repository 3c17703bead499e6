# Combining coarser grouping sets from finer ones

## The problem

The map added every row to the table of every grouping set. A CUBE of three keys did eight lookups and updates a row.

## Options

| Option | Verdict |
|---|---|
| A child gets what its parent's table emits | Chosen. It works for partials and for pairs, and changes no record or route |
| Send only the finest set, and derive the others after the shuffle | Not built. It needs one more exchange, since a coarser key has another route |
| The planner chooses the parents | Not built. It needs a field in the plan. A task counts the groups in its first 1,024 rows instead |
| One combiner for all sets | Rejected on paper. A child that needs memory could evict the parent that is feeding it |
| Memory that moves between the generations | Rejected on paper. A table does not shrink when its limit falls. The derived sets get a fixed third |

## Numbers

Four workers of 64 MiB, 16 million rows of the shape `cube`, alternately on a busy machine. Processor seconds are the median and
range of three runs. The build also had the bounded estimates, which change the plan of the first query.

| Query | Before | After | Bytes a row |
|---|---|---|---|
| `CUBE (depot, service, hour)`, no DISTINCT | 2.12 (2.08 to 2.32) | 1.21 (1.10 to 1.31) | 0.5 to 0.4 |
| `CUBE (depot, service)` with a DISTINCT of 20 values, as pairs | 1.69 (1.40 to 1.91) | 1.26 (1.19 to 1.32) | **0.5 to 0.8** |
| `ROLLUP (service, depot, route_id)`, whose finest set hardly combines | 3.87 (3.75 to 4.14) | 3.73 (3.66 to 3.83) | 7.0 to 7.1 |
| The shape's own query, one run with this change switched off and on | 15.5 | 15.5 | 40.4 to 39.9 |

The pairs take more bytes, probably because the finest table has less memory. The shape's own query gains nothing, because its rows are
routed by value, and are added to their sets in the distinct stage.
