# Keys chosen to collide

**The problem.** Every hash seed was a constant, and the hash of one word can be inverted. So whoever supplies some of the
input could choose keys that collide. This was a suspicion from reading the code, and a test confirmed it. The times are for
`GROUP BY` on local workers of 64 MiB, on a busy machine.

| Keys | Before | After |
|---|---|---|
| 200,000 random integers | 0.05 s | 0.06 s |
| 100,000 integers with one home slot in the table | 13.8 s | 0.03 s |
| 200,000 of those | Cancelled after 25 s | 0.06 s |
| 2,000,000 integers with one range, for four ranges | 2.5 s, all in one task | 0.9 s, from 498,798 to 501,376 in each |
| 262,144 keys of six columns that vary only in their top bits | Cancelled after 25 s | 0.2 s |

## Seeds

- **A table draws its own seed.** Groups are numbered in the order of their arrival, so no output depends on it.
- **A job draws the seed that routes its records**, and fixes it in the plan. Every attempt therefore routes alike, and a
  compressed run can still invert the hash. The seeds of each exchange, spill pass and stream, and that of the sample, derive
  from it. The order of a result without ORDER BY now differs between runs, which was never promised not to.

A fixed seed with a limit on probes was rejected unbuilt: it adds a branch to the hottest loop, and does nothing for routing.

## A wrong guess: that random seeds were enough

Each lane added `(word ^ word >> 32) * multiplier` to a sum. A product's top bits depend on the operand's top bits, but no
lower bit does. So keys that vary only in three top bits of each of six lanes have just eight hashes, whatever the multipliers.
That is the last row above. No seed helps, and so no spill pass can divide such keys into more than eight parts.

| Term for a lane | Outcome |
|---|---|
| Add a secret before the fold | On paper, the top bit alone still cancels for half of all seeds |
| XOR of the halves of a 128-bit product | On paper, -1 gives the same term under every seed, so (-1, 0) and (0, -1) collide |
| **`word * a + (word >> 32) * b`** | Chosen. It is multilinear in the two halves, and zero still adds nothing |

The first lane keeps the old term, which is a bijection and cannot collide by itself. Strings already took a seed, through XXH3,
which is not a cryptographic hash: this defends against input that is prepared in advance, not against somebody who can watch
a job's routing and add input to that same job.

The generator of multipliers also dropped a seed's top 20 bits, which did not matter while seeds were small.

## Cost

Each key of the rollup is one lane, so it does the same arithmetic as before. On 30 million rows, the workers' user CPU time had
a median of 7.23 s against 7.07 s before, over seven alternating runs that ranged from 6.4 to 7.9 s. The table's probe took 9.3
to 10.2% of the samples, against 9.0 to 10.5%. A key of several columns pays one more multiplication for each later lane.
