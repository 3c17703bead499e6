# One sorter

**The problem.** Ordered aggregations, percentiles and partitioned exports had an external sort of their own, over rows of bytes. Plain sorts and windows had
[a newer one](row-operators.md), over columns. Each had its own buffer, spills, merge and top K.

| Option | Outcome |
|---|---|
| End an ordered aggregation in an exchange of plain rows | Not built. The carries of percentiles and the threshold of a top K both work on encoded keys |
| **Give the newer sorter the key and the payload as two columns of bytes** | Chosen. It removes about 500 lines |

**The result,** as the seconds of all tasks of the stage `order`, for 4.8 million scans on two workers of 256 MiB. Both versions ran side by side, twice.

| Query | Old | New |
|---|---|---|
| A median for each depot | 1.13, 1.09 | 0.77, 0.80 |
| All groups by a sum, with many ties | 3.76, 3.40 | 1.00, 0.92 |
| All groups by two long strings | 5.08, 5.38 | 5.55, 5.23 |
| The top 10, in the stage `group` | 0.36, 0.44 | 0.51, 0.39 |

**What those queries hid.** A random test with tasks of 2 MiB went from 9 s to 27. The newer sorter spilled blocks of a 192nd of its memory, and waited for the disk each time.
Its blocks now have 64 KiB, or a 24th of the memory if that is less. The test takes 10 s.

**A wrong guess.** A sorter made for byte strings was expected to win on them. A first comparison on overloaded cores varied by a factor of ten between repeats, and was thrown away.
