# Merging neighbouring rows at the map

## The problem

In the shape `together`, a shipment's dozen scans are consecutive. Only pairs could be combined at the map, so the planner chose
them, and every row paid six hash table probes. Those were 26% of the profile.

## Options

| Option | Verdict |
|---|---|
| Merge runs of equal keys and values on the encoded batch, before routing | Chosen. It needs no new record: an input row already is a partial, with a count. Workers of 0.3.1 read such rows |
| Merge before the keys are encoded | Not built. Packing the UUIDs was 2% of the profile, and it would need a comparison for every Arrow type |
| Merge for each DISTINCT column separately | Not built. It would also serve a query whose second column changes in every row |

The planner merges its sample in the same way, so it sizes rows as they will be sent, and now chooses rows for this shape.
A batch is left alone if its runs average under two rows, if a state is opaque, or if a sum could carry. Seeing that takes
64 comparisons a vector in most batches.

## Numbers

Four workers of 64 MiB, 16 million rows, alternately on a busy machine. Processor seconds are the median and range of three runs.
Neither query has nested sets, or spilled before.

| Query on `together` | Before | After | Bytes a row |
|---|---|---|---|
| The rollup | 4.48 (4.35 to 4.50) | 2.56 (2.42 to 2.61) | 10.3 to 6.1 |
| One group for each shipment, no DISTINCT | 1.78 (1.76 to 1.88) | 1.66 (1.65 to 1.71) | 1.8 |

Two builds of the same code differed by up to 9% in such a comparison, so the second gain is within the noise.
