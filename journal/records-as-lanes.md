# One form for every record

**The problem.** The engine must take any SQL type as a key or a value, sum floats exactly, and still run the rollup in
about 200 ns a row, which is what three cold floors leave on 8 cores. A row meets three hash tables and is packed and
unpacked twice, so each step has 5 to 10 ns.

| Option | For | Against |
|---|---|---|
| Arrow's row format for keys, an accumulator object for each aggregate | Least code | Every key is a byte string to hash and compare. A group's state is in as many cache lines as it has aggregates |
| Code generated for each query | Fastest | A compiler does not fit beside the data in 64 MiB |
| **Every record as lanes of 64-bit words or of strings** | One table, one packer, loops over plain slices | Each type needs a mapping to words |

Only the third was built. Two rules made it small:

- **An input row is a partial aggregate of one row.** There is no separate "update" and "merge", and passing the
  combiner by costs nothing.
- **A lane of zeros is free.** A sum has a carry lane and a count of NULLs, and a float sum has 48 lanes, but a table
  gives a lane room only when it first holds something. A group of the rollup is 8 or 9 words, and a float sum over
  ordinary data takes two or three. This is why exactness needed no special path.

Strings would have spoilt it: `depot` is a key in every row. The planner takes the common strings from its sample and
fixes them in the plan as a dictionary, so they are small numbers everywhere. A string that the sample missed travels
as itself. [run-format.md](run-format.md) has what that is worth.

## What the profile then said

96 million rows on 4 workers, data in memory, user time over two runs of each, alternately:

| | User seconds |
|---|---|
| `a5d4a66` | 16.5, 16.9 |
| `db0d7d0`, with the three changes below | 15.0, 14.3 |

- Keys that are small numbers find their group in an array, with no hash. `Table::probe` fell from 10.5% to 8.3%.
- The compiler had vectorised the hash loop, moving each word between scalar and vector registers for a multiplication
  that no vector unit has. Stopping it took `hash_lanes` from 4.6% to 2.9%.
- Lanes are combined 256 records at a time, so that a group stays in the first-level cache from lane to lane. **This
  guess did not show:** the adding loop stayed at 5%. It is bound by loads and stores, not by misses. Since `31c54d3`
  several lanes of a record are combined at once.

Combining several lanes at once (`31c54d3`) was expected to halve the updates' share. In one profile each, on a busy
machine, it fell only from 8.5% to 7.0%. Not zeroing a transfer's buffer (`f10efce`) took `memset` from 1.7% to 1.0%.

## The combiner

A full table is emptied whole. One that removed under a fifth of its records shrinks to 16,384 groups, and if even that
catches less than a hot key's share, rows pass it by, with a fresh look every 262,144. So a key that turns hot late is
caught late, but caught. On 32 million near-unique groups, three runs each at `5b20dbf`, user seconds were 8.8, 7.1 and
7.8 with the bypass and 8.8, 7.9 and 8.4 without. That is small because the planner had already given that job a small
table. Keeping the heaviest groups when a table is emptied was not tried: the rollup's partials are a tenth of its
shuffle, so it could win a few percent at most.

## Bugs

The differential test found two here: see [bugs/early-answers.md](bugs/early-answers.md).
