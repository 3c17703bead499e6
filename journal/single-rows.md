# Each argument of a single row travels once

## The problem

A row carried states, not values. A float travelled as limbs, and again for each extreme. A NULL gave the minimum and the maximum different
identities, so each took 64 bits. FILTER copied its column. The map of the shape `wide` wrote 59 bytes a row.

## Options

| Option | Verdict |
|---|---|
| A record kind of values, which the plan chooses | Not built. A plan that chose it could not merge neighbours, and partials would need a second such kind |
| Subtract a prediction from each state, as was done for the residuals of money | Not built. It is lossless for any record, but costs the map a pass for each state, and needs a vector of flags |
| **Put the value in the place of one state, and mark the count of rows** | Chosen. Records keep their vectors, so presets, forwarding and mixed batches work unchanged. It replaces the predicted residuals, and the form with shared extremes |

**A count of one does not prove that a partial is one row.** An outlier of a float sum leaves the distinct stage in a partial of its own, and a compact shuffle
takes counts back. So a partial is packed only if unpacking it gives the same words. The map's rows are single by construction.

Which arguments share a value is read from the query: they are equal once their `CASE WHEN` is removed. Comparing the data would find more,
but its result would change from batch to batch, and each such batch would miss the preset.

A preset from a client of 0.3.1 expects a count of one, so its rows are exceptions on newer workers, and the other way round. That costs time during an upgrade, and no answer.

## Numbers

16 million rows, four workers of 64 MiB.

| Shape | Bytes a row from the map, before and after |
|---|---|
| `wide`, plain shuffle | 59, 40.3 |
| `ledger` | 34.2, 18.5 |
| `flat` | 23.2, 23.2 |

The partials of `flat` stay at 22.9 bytes a row. They already wrote their time once. At 11.8 bytes each they are at the width of their fields,
so only fewer partials would reach the target.
