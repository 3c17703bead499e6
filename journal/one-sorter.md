# One sorter

**The problem.** Ordered aggregations, percentiles and partitioned exports had an external sort of their own, over rows of bytes. Plain sorts and windows had
[a newer one](row-operators.md), over columns. Each had its own buffer, spills, merge and top K.

| Option | Outcome |
|---|---|
| End an ordered aggregation in an exchange of plain rows | Not built. The carries of percentiles and the threshold of a top K both work on encoded keys |
| Give the newer sorter the key and the payload as two columns of bytes | Built, and [reverted](#why-it-was-reverted). It removed about 500 lines |
| **Keep both sorters** | Chosen |

**The result,** as the seconds of all tasks of the stage `order`, for 4.8 million scans on two workers of 256 MiB. Both versions ran side by side, twice.

| Query | Old | New |
|---|---|---|
| A median for each depot | 1.13, 1.09 | 0.77, 0.80 |
| All groups by a sum, with many ties | 3.76, 3.40 | 1.00, 0.92 |
| All groups by two long strings | 5.08, 5.38 | 5.55, 5.23 |
| The top 10, in the stage `group` | 0.36, 0.44 | 0.51, 0.39 |

**What those queries hid.** A random test with tasks of 2 MiB went from 9 s to 27. The newer sorter spilled blocks of a 192nd of its memory, and waited for the disk each time.
With blocks of 64 KiB, or a 24th of the memory if that is less, the test took 10 s.

**A wrong guess.** A sorter made for byte strings was expected to win on them. A first comparison on overloaded cores varied by a factor of ten between repeats, and was thrown away.

## Why it was reverted

Two cases of `long_strings_stay_within_the_cap` failed: those that [order groups by the largest keys](bugs/order-by-long-keys.md), of 2.5 MiB, on a worker of 64 MiB.
The task of the stage `order` needed more than its 39.2 MiB. The measurements above had no such keys.

Such a row takes 5 MiB, as a key and a payload. The likely cause is that the newer sorter holds more copies of it: its merge needs about three times each run's block, and takes at least two runs.
That was read from the code, and not measured. No fix was tried.

`03e583a1` and `1e5fde9b` have the code, and both were reverted, so the gains above and the larger blocks are gone. Before another try, make the newer sorter merge rows that are larger than a block with fewer copies.
