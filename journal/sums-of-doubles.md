# Exact sums of doubles in half the bytes

**The problem.** Four sums of doubles for 6 million groups shuffled 31.6 bytes a row. An amount from 0.01 to 50 has bits
from 2^-59 to 2^5, so it took 65 bits in two limbs, although it is one of 5,000 values. The limbs were also made a row at a time.

| Option | Outcome |
|---|---|
| Align the limbs to the column, from the sample | On paper: still 65 bits, which is what the values span |
| Sum `round(100 x)` as a decimal | Not exact: the double nearest to 0.1 is not 0.1 |
| Send `round(100 x)`, and expand it in the reducer | On paper: 13 bits, but only for rows that were not combined, and runs would have to know about doubles |
| **Sum `k = round(10000 x)` and `r = 10000 x - k` in two lanes** | Chosen: 15.8 bytes a row |

One fused multiply-add gives `r` exactly if it is small, and it is small just when `x` is close to a short decimal. The sum is
`(sum(k) + sum(r)) / 10000`, and that division is exact, because the true sum is a multiple of a power of two. The scale is fixed,
so the plan holds nothing: for cents, both lanes are multiples of 100, and a run's layout divides that out.

A batch with any other value takes the limbs as before, but in one vector pass for each limb, by adding and subtracting a large
constant. A group may hold both forms, which are added at the end.

**The trap.** The lanes of `sum(DISTINCT x)` are part of a key. If their form depended on the batch, one value could count twice.
They keep the old form, which depends on the value alone.

On 50 million rows and a busy machine, the four sums went from 16.3 to 12.3 CPU seconds, with the faster Parquet decoding of the
same day, against DuckDB's 14.2 to 16.3. A mean no longer needs arbitrary precision when its sum fits 128 bits.

**A wrong guess** was that adding would dominate. Finding the limbs that a batch touches took a tenth of the pivot's time, until it
was written so that it vectorises, and slicing 400 mostly empty lanes for every 1,024 rows took 5%.

## Outliers in one lane

**The problem.** A sum had a lane for each of its 45 limbs. One NaN sent its whole batch to the limbs. With a tenth of the values
between 1e-250 and 1e250, 16 sums took 3.7 KB a row, and an audit saw such jobs run out of memory. Even while they were zero, the 52 lanes
were charged 35 KB of a task's memory, so 550 sums took nearly half of it.

| Option | Outcome |
|---|---|
| Only size each step by the table's width | Built first, and kept. The rows stay as wide, and the job below took 7.0 s |
| Choose the limbs from the sample | On paper: the sample misses just the values that matter |
| **Lanes for six fixed limbs, and one opaque lane for every other value** | Chosen. A sum has 12 lanes |

The opaque state lists up to 32 doubles, and then becomes all 45 limbs. A NaN absorbs it. Sixteen such sums over 400,000 rows took
2.9 s against 10.3 s on two workers of 64 MiB, and 6.3 s against 19.7 s beside a distinct count, in one run each on a very busy machine.
A column that lies wholly beyond 1e-33 to 1e38 now takes the scalar merge for every value. That was not timed.
