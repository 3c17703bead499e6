# Encoding each row once

**The problem.** A row of the rollup cost 230 ns of a core, and about a third of that went on changing its form: pack, scatter,
compress, expand, pack, scatter, unpack. Tuning had given 0.97. An experiment for the rollup alone had shortened each row with
`PEXT` as it was scattered, and restored it with `PDEP`. It was much faster, but one row outside its frames sent a whole batch
down a slow path, and it needed instructions that ARM lacks and older AMD processors run slowly.

## The design

A row gets its final bytes in the map's buffer. Width classes and ranks, which used to be a second encoding of each block, are part of the row.

| Question | Choice | Why |
|---|---|---|
| How are fields of varying width joined? | A field at a time, over 256 rows, with a shift count for each row | AVX2 and NEON both have such shifts, and the compiler finds them. So there is one path, no `unsafe`, and a limit of eight classed fields in place of four |
| How does a row reach a finer bucket? | The plan fixes a *preset* layout. Only the row's first word is rewritten, and the rest is shifted | A merge then decodes nothing, and a reducer's buffer, a second spill and a merged run are about as compact as the wire |
| How does time take 19 bits and not 27? | Each writer has its own *window* on a drifting lane, in that first word | A merge widens the window as it meets other writers' |
| What about a row that does not fit? | It goes to blocks of its own, in a layout that its writer fits and widens | That codec is needed anyway, for partials and strings. No escape code is needed, and the other rows do not notice |
| How are the bucket's bits left out? | The routing hash is a keyed permutation of the value, as wide as the value, and is stored in its place | It works for ids of 24 to 64 bits. The map also sorts into about 2,048 sub-buckets, whatever the exchange needs |

A preset is fitted to the bulk of the sample. A frame is tried with up to a 64th of the rows left out, and each of those is costed at 600 bits.

## What was tried

The machine was shared, with a load of 50 to 200 on 32 cores, and had no instruction counters. These figures are from a benchmark of the codec
alone, on rows like the rollup's with 2,048 buckets. Each is the best of 60 rounds, in nanoseconds a row. Runs differed by up to a third.

| Step | Encode | Move to a finer bucket | Decode |
|---|---|---|---|
| First version. A move loads the rows' words into columns, changes them there, and scatters them as the map does | 21 to 32 | 17 to 28 | 14 to 20 |
| The move in one loop, with the head in one word | | 8 | |
| The scatter in two loops; one load to find a rank; fewer passes for each field | 20 | 8 | 12 |
| The same, with a second copy of each loop for AVX-512 | 17 to 19 | 8 | 11 |

- **The first version gained nothing.** In the engine its functions took about 80 ns a row, and so did the old format's. The estimate
  beforehand had been 38. The move had looked cheap because it reused the other two steps' loops.
- **AVX-512 was removed.** It saved about 3 ns, or under 2% of the job, and would have been the crate's only `unsafe`.
- **A wrong guess.** The single-loop scatter took 30 cycles for 22 instructions, which looked like a host that forbids loads to pass stores.
  A test showed that it does not. Splitting the loop helped all the same. The likely cause is that cursors sometimes do alias, so the processor stops guessing that they do not.
- **The compiler needed watching.** The loop for ranked fields stayed scalar, at 10 ns, until it wrote three arrays in place of four.
- **Only 64-bit ids were hashed at first.** A query with three DISTINCT columns then wrote 1,942 MB against 1,406 before. The narrower permutation and
  sub-buckets brought that to 1,702.
- **One missed string was contagious.** It gave every later partial of its writer a string field, and made the group table hash every key. Both now
  part such rows from the rest.
- **Classes were counted from zero, and had to save two bits.** Counting from the least word, which is often the commonest, and asking for one bit
  took the rollup's runs from 19.2 to 18.8 bytes a row.
- **A fitted layout could only widen.** One query's partials then took 142 MB against 32 before, probably because a table's first groups were unlike its last.
  A writer now compares its layout with a fresh one from time to time, which brought that to 66 MB.
- **The preset's sample had a fixed stride,** which would see a false step in a column with a short period. That was found by reading, and it now picks rows at random.

These were only reasoned about:

| Option | Estimate |
|---|---|
| `PEXT` and `PDEP`, with a portable path beside them | About the same work as the vector shifts, in twice the code |
| Decode and encode again at each hop, with no preset | 10 ns more at each hop |
| Sort each block by its hash, as the old format did | 6.5 bits fewer for about 11 ns. That is even where a byte costs 13 ns, and a gain where the disk is the limit |
| Rows that do not end on a byte | 3.5 bits fewer, but every copy of a block would shift it |

## Results

On 96 million rows in memory, or 48 million of the wide ones, with 8 workers of 64 MiB. Each pair ran at the same time on the loaded machine, and every
answer matched that of `120d17b` by its row count and a sum of row hashes. The ratios are of user and system time, and are for **all** of that day's
changes together, including the faster Snappy decoder, kept pages and the new group table.

| Measure | Target | Measured |
|---|---|---|
| The rollup, against `120d17b` | 0.7 | **Missed.** 0.80, 0.84 and 0.86 at a load of over 200. An earlier version gave 0.76 to 0.80 at 150 to 185 |
| This format alone, against the commit before it | | 0.88 and 0.91, for that earlier version |
| The rollup on one worker of 16 GiB | 0.7 | **Missed.** 0.88 to 0.93, with 32 slots. A fifth of it was the kernel clearing fresh pages |
| With a reduce-side merge | | 0.78, once. Its merged runs take 19.6 bytes a row, against 25.3 |
| Outliers, NULL measures and missed strings together, in one row of 1,000 | 1.1 | **Missed.** 1.12 to 1.17. The map's runs grow by 0.4%, where the old format's grew by 94% |
| Bytes sent in both exchanges | 18.5, and 16.8 as an aim | 18.0, against 16.6 before |
| Other spilling workloads, once each | 0.85 | Three DISTINCT columns 0.80, near-unique keys 0.88, sums of doubles 0.89, top strings 0.93, one row per shipment 0.94, UUIDs 0.96 |

**The format costs bytes.** Without the sort and with padding, a record is about 10 bits longer than a compressed one was. That is 8% of the rollup's,
but much more of a narrow one: a query with rows of 3 to 5 bytes wrote 1,203 MB against 846. Pairs have also lost their ranks. Where the disk is the
limit and the cores are idle, sorting each block would pay, and it is the next thing to try.

The code did not shrink: it grew by about 1,000 lines, for presets, windows and moving rows undecoded.
