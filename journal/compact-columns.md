# The compact shuffle's second design: rows of words, blocks of columns

## The problem

The [first design](compact-shuffle.md) moved 14.3 bytes a row in place of 20.3, and took more processor time, so the planner chose it only where bytes were the limit.
This is its profile on 96 million regular scans, with sorted blocks, on two workers of 1,800 MiB and two Zen 5 cores each. No function had over 7%.

| Step | Share | Why |
|---|---|---|
| Scan | 16% | Snappy is half of it, and is already vectorized |
| Keys and ranks | 5% | Cache misses |
| Measures | 8% | Two passes over groups of 64 bytes |
| Copying into two forms, encoding, scattering | 10% | Each row has a length of its own |
| Sorting and writing blocks | 9% | A row's start depends on the row before it, so the sort walks a chain, and then shifts every row by some bits |
| Expanding, forwarding and decoding | 14% | The same chain, walked three more times |
| Counting | 11% | |
| Groups, the worker's copies, page faults, `malloc` | 27% | |

So a third of the job went into rows of variable length. They are short in a buffer, where that matters least.

## Options

| Option | For | Against |
|---|---|---|
| The prototype's one form, with side columns for rare keys | The reducer numbers rare keys as they arrive | The side columns must follow their rows through merges, splits, passes and spills, and the table of rare keys has no bound |
| A bare row, and a separate record for each rare key | No side columns | The value travels twice: 2.2 bytes a row more, by arithmetic |
| A special codec for bare rows only | Little code | A third of the rows would keep the slow path, and so would 128-bit values |
| **Both forms as whole words in buffers, and as bit-packed columns in runs** | One codec for any preset. Merges, splits and passes need no change | A buffered row takes 21 bytes in place of 15 |
