# The compact shuffle

[A second design](compact-columns.md) has replaced point 5 below, and the figures.

## The problem

The clean night is bound by bytes. Every row of the rollup crossed the disk and the network as 18.8 bytes, and the distinct stage's partials added 1.6.
Of a row's 150 bits, 52 are the shipment, 44 the three keys, 50 the measures and 4 padding. The shipment and the keys must travel. The measures need not.

## The design

1. **Common keys have positions.** The plan gives each key a number of *common codes*: ranks, or places in its dictionary of strings. A grouping set's groups
   whose keys are all common have positions in an array, by mixed radix. Whether a key is common depends only on the plan.
2. **The map adds the measures of common groups** to such arrays, which last for one task and leave as ordinary partials.
3. **A row whose groups are all common travels bare:** its keys, its value and a count of rows. Any other row carries its measures once, and the reducer adds
   them only to its rare groups. Both forms have the same hash.
4. **The reducer counts common groups with stamps,** in eight bytes each. Only rare groups go through the cache of whole groups.
5. **Both forms are rows of the existing format,** each with its own preset. So merges, splits, passes, spills and sorted blocks work as before, and so does the fuzzed decoder.

### Options that were weighed before any code

| Question | Options | Choice |
|---|---|---|
| The block | The prototype's columns, which need a second scatter, a new decoder and a path for strings, wide values and outliers. Or today's rows with a second preset | Rows. The prototype's AVX2 form was no faster than the engine (122 against 118 ns), and sorted blocks already gap-code the hash. By arithmetic rows cost about 0.3 bytes more |
| Where a rare key's measures go | Once for each rare key, as in the prototype. Or once in the row | In the row. It is never larger, and needs no side columns |
| Who decides what is common | Each task, with a bit for each set in the row. Or the plan | The plan. Short keys need a shared dictionary anyway, and every fallback can tell from a key alone whether its measures are still owed |
| The large sample | A stage of the job, with a materialized edge. Or the planner process, which reads only the keys' columns | The planner. A task's flush limits the useful dictionary to a few hundred thousand keys, which fit in a plan, and presets need the ranks before the job starts |
| Checking that bare rows arrive | The tally of exchanges of rows. Or the existing check of row counts | Row counts, see below |

**The check of row counts covers both routes.** In one grouping set, the map counts each row of a common group twice, and whoever reads the row takes one back.
So a lost or repeated partial changes the total, and so does a lost or repeated bare row. It needs nothing from the scheduler, and holds for fragments and passes.

### What it gives other shapes

| Item | How |
|---|---|
| Narrow counters for each DISTINCT column | Every column that is only counted has its own array of stamps |
| Merging neighbours | A bare row has a count, so equal neighbours become one. That changes a record's form, and never its route |
| Positions for composite keys | Mixed radix |
| Each argument once, and strings | Only rare rows still carry states and literals. They can have an adaptive layout while bare rows keep their preset |

## Measured

48 million regular scans, two workers of 1,800 MiB with two cores each, unless a row says otherwise. Every answer had the digest of 0.3.1's.
The machine's 32 cores had a load of 100 to 300 throughout, so **bytes are exact, and times are rough.** Old and new ran at the same moment, so that they shared the noise.

| Change | Common groups | Bytes a row: map + distinct |
|---|---|---|
| 0.3.1 | | 18.8 + 1.6 = 20.4 |
| Bare rows and stamps, with splits of two million rows | 84,000 | 15.0 + 1.0 = 16.0 |
| Every word that the sample saw twice | 192,000 | 14.7 + 0.8 = 15.5 |
| The same, with sorted blocks | 192,000 | 13.3 + 0.7 = 13.9 |
| Every route that the sample saw, and customers seen four times | 183,000 | 14.9 + 0.8 = 15.7 |
| **Words seen three times** | 125,000 | 14.8 + 0.9 = 15.7 |
| The same, on four workers of 64 MiB | about 40,000 | 15.5 + 1.3 = 16.8 |
| **As chosen for a slow disk:** sorted, with half as many buckets at the map | 125,000 | 13.4 + 0.8 = 14.2, where the plain shuffle's sorted blocks take 18.9 |
| The same, on four workers of 64 MiB | about 40,000 | 14.4 + 1.1 = 15.5 |

A bare row takes 10.9 bytes and a full one 21.2. So the result depends on the share of bare rows, which was 64% with 84,000 groups.
The last doubling of the dictionary gains little at this size, because each task flushes every group that it has touched, at about 15 bytes.

| Data, 16 million rows unless regular | Bytes a row, plain and compact | Processor time, compact over plain in the same build |
|---|---|---|
| Regular | 20.4, 15.7 | 1.10, in two runs |
| Regular, both with sorted blocks | 18.9, 14.2 | 1.04 and 1.14 |
| Realistic | 17.4, 12.3 | 0.94 to 1.03, in three |
| `wide` | 72.4, 52.3 | 0.88, in one |

`together`, `cube` and `strings` were not made compact by the planner.

**The targets were 13.5 and 10 bytes at no more processor time, and they are missed.** Sorted blocks come close to the first, and cost more time.
The stamps do save about a third of the reducer's counting. But the map now copies each batch into two forms, every buffer has twice as many chains,
and the arrays leave the cache. So the planner takes this route where a link or a disk is the limit, and otherwise only if measures are over half of a row and it saves a quarter of the bytes.
Between machines it also sorts the blocks.

### Against 0.3.1, at a load of about 35

Three runs each, side by side, with equal digests. A slow disk was stated but not enforced, so both sort their blocks and the cores are the limit.
Processor time is the workers'. The time of the whole statement includes planning.

| Case | Core-ns a row: 0.3.1, compact | Seconds: 0.3.1, compact | Bytes a row |
|---|---|---|---|
| Regular, 1,800 MiB | 198, 159, 158 against 195, 164, 166 | 2.6, 2.0, 2.0 against 2.8, 2.5, 2.4 | 18.9, 14.2 |
| Regular, 64 MiB | 179, 183, 183 against 191, 194, 193 | 2.5, 2.5, 2.7 against 2.8, 3.1, 2.8 | 19.0, 15.5 |
| Realistic, with no stated disk | 188, 175, 176 against 194, 181, 174 | 0.92, 0.90, 0.90 against 1.07, 1.00, 0.98 | 17.5, 12.3 |
| 24 million rows whose customers change every 246,000, which misleads the sample | 384, 333, 334 against 389, 342, 347 | 2.6, 2.3, 2.2 against 2.9, 2.4, 2.5 | 28.6, 26.0 |

So where only cores count, a job of seconds is 5 to 20% slower. That is why the planner no longer takes the large sample for the rollup unless bytes are the limit.
At first it did, and chose this route for realistic scans on one machine.

On the rented night of `bench/rented.py`, with four workers and real limits on links and disks, one run took 11.9 s against 13.3, and its distinct stage 3.4 s against 4.8.

## What failed

- **The first loop over stamps** stored at an index that depended on its last load, and took 3.4% of the job. It now filters with SIMD and loads eight items before it stores any, and takes 1%.
- **Building the tables of ranks lazily** made them count as a task's leftovers. A worker of 64 MiB then replaced its executor after most tasks: 47 in one job. They are now built with the job.
- **Ranking every word of a key whose sample has few singletons** added 58,000 groups and saved nothing.
- **A wrong guess:** that the sample's limit of bytes kept the first dictionaries small. The ordinary dictionaries had already used most of the plan's room.

## Not done

- A sample that the workers take. The planner reads up to three million rows from 16 places, and only from a plain scan of Parquet. Any other input gets the ordinary sample's words.
- Large dictionaries of strings, DISTINCT sums and percentiles.
- Encoding bare rows in place, without a copy, and a cheaper sort. These are the likeliest ways to the targets.

## The exact rules

The manual of 0.4.0 leaves out these details.

The map adds up the other aggregates of the common groups, so their rows travel without those inputs. Planning then reads the keys of up to three
million rows, and map tasks are longer. The planner chooses it where a link or a disk is the limit, or where the other aggregates are two fifths of a
row.
