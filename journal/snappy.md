# Decoding Snappy with AVX2

**The problem.** Snappy was the largest single function in the rollup's profile, at 16 ns a row. Columns of numbers compress to
elements of about three bytes, five of them to a row. The loop already had no unpredictable branch, yet took 3.2 ns an element.
The position of each tag depends on the tag before it, so the loop runs at the latency of a load and a few additions.

**Options.** All decode every byte of a 512-byte window as if it were a tag, 32 at a time, into small tables. The figures are
nanoseconds an element, the best of 150 alternated runs in a program of its own, on a busy machine. The first three columns are
the rollup's, and the others are from Spark's wide files.

| | Times | Routes | Customers | UUIDs | E-mail addresses | Doubles |
|---|---|---|---|---|---|---|
| The scalar loop | 3.2 | 3.6 | 3.3 | 3.4 | 5.0 | 3.2 |
| A table of each element's size | 3.1 | 3.6 | 3.2 | 3.4 | 4.5 | 3.0 |
| A table of the size of two elements | 1.8 | 2.5 | 1.9 | 2.2 | 3.5 | 1.7 |
| The same, unrolled twice | 1.8 | 2.4 | 1.9 | 2.2 | 3.5 | 1.7 |
| **Two elements, moving 32 bytes and not 16** | 1.9 | 2.3 | 2.0 | 2.2 | 1.9 | 1.8 |

The first guess, that parsing the tags ahead would be enough, was wrong: a load from the table of sizes is the same chain. The
gain comes from pointer doubling, which a byte shuffle does for a whole vector, so that one dependent load covers two elements.
Moves of 32 bytes cost numbers 5%, and keep strings with longer matches on the fast path. A window of 2,048 bytes gained 1%, and
would waste more on data that has mostly long literals.

**In the engine** the gain is smaller: from 16.2 to 12.3 ns a row, by one profile of each. The machine was overloaded, and
the new loop is limited by throughput where the old one was limited by latency, so a shared core may explain the difference.
The first version used `array::map` inside the kernel. The compiler did not inline it, which cost a tenth of the decoder's time.

The scalar loop stays for other processors and for the ends of buffers. A property test gives both loops arbitrary and damaged
elements, and requires the library's result from each.

**Left.** After Snappy, no part of Parquet decoding has 2% of the rollup. On Spark's files, zstd has 40% of a scan. Plain strings
and their UTF-8 check have 11%. A faster loop for those was reasoned to be worth about 2% of a whole job, and was not built.
