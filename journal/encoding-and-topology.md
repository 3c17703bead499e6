# The encoding and the topology of the rollup's exchanges

**The problem.** On 800 small workers the network costs about as much processor time as the rows do, and a compact shuffle sends a fifth less. But it [lost at full size](where-the-time-goes.md), its merges
[ran out of memory](bugs/compact-merges-out-of-memory.md), and a special case [failed to keep it out of the default plan](bugs/compact-shuffle-merged-by-default.md).

**The answer.** A compact merge is now a third cheaper, and retries nothing. **It still costs about 15% more processor time than the plain one on 264 workers,** so the model keeps a merged rollup plain.

## Measuring the shape of 800 workers on one machine

Two workers of 64 MiB took 48 million rows each, and a patched planner gave their maps 3,196 buckets. So blocks had their real sizes, but a merge had two sources. The machine had a load of about 100, so **bytes are exact, and times are rough.** Each row is one run.

| Core-ns a row, in the executors | Map | Merge | Distinct | Bytes a row: map | Merged |
|---|---|---|---|---|---|
| Plain | 65 | 22 | 47 | 18.9 | 18.8 |
| Compact, with 6,000 sub-buckets in a merge | 125 | 51 | 54 | 14.8 | 15.4 |
| **Compact, without them** | 115 | 31 | 39 | 14.8 | 13.7 |

Sub-buckets spare a plain reducer a sort. They cut compact blocks to about 90 rows, and those are sorted anyway, so a reducer can copy whole runs of rows from them.

**A merge cannot just copy blocks.** A map's bucket holds 12 million rows of the job, and a reducer has room for half a million. So someone must unpack each block and divide it. Plain rows are already moved without being decoded.

What remains is the map. A spill has about 125 rows for each block, and a block costs about 110 bytes and some microseconds.

| The map's buckets | 3,196 | 1,600 | 800 | 200 |
|---|---|---|---|---|
| Bytes a row | 14.8 | 14.2 | 14.0 | 13.8 |
| Its time, over that of the merge and the distinct stage | 1.28 | 0.98 | 1.06 | 0.98 |

Four buckets for each worker are what lets the leader [size parts](unequal-parts.md), so they stay.

## On 66 machines

264 workers of 64 MiB rolled up 3.2 billion rows, with a forced reduce-side merge. Every answer was exact, and no task was retried for memory. Each figure is one night, and equal nights differed by up to 15%.

| Plan | Seconds | Core-seconds, with the network's | GB sent |
|---|---|---|---|
| Plain | 14.9, 13.5 | 2,303, 2,009 | 102, 93 |
| Plain, with 4 ranges for each worker in place of 12, and 8 splits in place of 24 | 12.3 | 1,953 | 92 |
| Compact | 15.3, 13.3 | 2,457, 2,347 | 79, 78 |
| Compact, with twice the common groups | 14.4 | 2,407 | 77 |
| Compact, with merges 2.4 times as large | 13.7 | 2,269 | 75 |
| Compact, with 4 ranges for each worker | 13.5 | 2,281 | 75 |
| Compact, with the grid of groups in two waves | 13.6 | 2,340 | 77 |

These compact nights fetched in two waves and the plain ones in one, because waves were counted from the rows' size in memory. That doubled their requests, and is now mended. It has not been timed since.

## What changed in the plan

| Change | On 800 workers | The evidence |
|---|---|---|
| A distinct task after a merge is costed at 16 MiB, for its cache of groups | 8 ranges for each worker in place of 20 | About 3% of the processor time above, which is within the noise |
| The first level of a grid of groups gets more waves, while the shorter last merge outweighs their requests and their lost combining | That merge reads about a third as much | Arithmetic. It took about a second of the last two stages' 2.8. On 264 workers it is short anyway, and waves showed no gain |
| A grid's ranges are rounded down if rounding up would take another round | 1,584 ranges in place of 1,617, on 799 slots | 263 slots had 280 ranges |

## One model for both choices

The planner now models the first exchange for each encoding, with that encoding's own map tasks and best topology. It does so twice for the compact one: as if every row were bare, before it waits 0.2 s for the large sample, and then with the real rows.
That replaced the guess at the plain plan's topology, two thresholds for when only cores count, and the rule for when bytes are the limit.

| A compact shuffle adds | From |
|---|---|
| 6 ns a row for the measures, and 12 for packing | The table below, where the model credits 3 ns for each byte saved |
| 10 ns a row in a merge, which also moves whole words | A compact merge took 1.4 times as long as a plain one |
| 5 µs a block | The map's buckets, above. Their times suggest 2.5 µs at the map alone, and the rest was fitted to the loss on 66 machines |

| Two workers of 1,800 MiB, both plans at once, twice | Core-seconds: plain | Compact | MB of runs |
|---|---|---|---|
| The rollup | 8.1, 7.9 | 8.0, 7.7 | 968, 624 |
| One small key | 2.8, 2.6 | 2.9, 2.8 | 388, 316 |
| Three DISTINCT columns | 9.6, 8.3 | 10.0, 8.3 | 800, 451 |
| `wide` | 10.1, 11.4 | 10.0, 10.9 | 820, 514 |
| `cube` | 7.2, 7.1 | 8.4, 8.3 | 407, 267 |

Fourteen queries were explained on nine clusters, before and after. About a sixth of the plans changed their encoding. **Most of those changes have not been timed.** The most doubtful is that three DISTINCT columns by one key are now plain between machines.
They send 44% less when compact, but their rows of words need three times the buckets, and so of requests. `wide` is now plain on one machine's workers of 64 MiB.

Three guards stay, for what the model does not know: the cost of a map's partials, rare groups that would lose the map's combiner, and savings of under a tenth.

## What failed, and wrong guesses

- **Writing a spill behind.** A thread wrote one half of the staging buffer while the task filled the other. A compact map task took 1.18 to 1.28 s in place of 1.31 to 1.35, and a plain one 0.22 to 0.28 in place of 0.24 to 0.29.
  But plain merges took 18% longer, and compact ones 7%. Writes were half the size, and assembling a plain spill takes too little time to hide anything. A real overlap needs a second run buffer, which would halve the blocks. It was committed, and removed.
- **That fewer ranges would send far fewer partials.** Four for each worker in place of twelve sent 9% fewer when plain, and 6% more when compact. The reducer's cache of groups sets their number, and not the length of its task.
- **Twice the common groups** saved 4% of the bytes, but take 2.7 MiB from every task, and double the plan that the leader sends first.
- **Larger merges** were not adopted. Their gain is within the noise. On 800 workers most sets of 87 sources would have a late mapper, and all readers would meet at the few others.
- **Costing merged columns at their size on disk,** which is right for the disk. As [once before](where-the-time-goes.md), it gave the 40 TB night a merge, by 2%. Only a sample with the keys of a full night shows that, so a test now has one.

## Not done

A merge does not fetch ahead for the next one, since it already runs at the link's rate. Planning takes about 0.6 s for the plain plan and 1.0 for the compact one, with the client's start.
