# Sharing the slots beside a crowd of small queries

## The problem

Six workers of 256 MiB and one slot each shared three cores with 50 clients, which ran a query of 200,000 rows without pausing. The rollup of 12 million rows takes 2.0 s alone. Beside them it was still in its map
after 85 s, when the clients were stopped, and it had redone 91 tasks to finish 66.

There were two causes. Up to 32 jobs run, and each had an equal share. And once the rollup had used 2 s of slot time, every small job could kill its only attempt.

## The options

| Option | Result |
|---|---|
| One pool for jobs that have used under 2 s, and one for the rest | Not built. The rollup would start in the crowded pool, and stay there for about 10 s |
| Half of the slots for the oldest job | Not built. Equal jobs would get unequal shares, and an older query would take the rollup's half |
| Weights by bytes of input | Not built. A count of the rollup's table would weigh as much as the rollup |
| **Weights by slot time, projected from the attempts so far** | Chosen |

A job's weight is 1 + k × its size ÷ the mean size. Sizes are capped at 20 s of the whole cluster, so that a huge job does not crowd out a large one. The share is the weight's part of the slots, rounded down, so
some slot is left for the jobs whose share is zero. A priority can later multiply the weight.

These are single runs on a machine that other work loaded heavily and unevenly, so the time alone is given from before and after.

| Shares | Alone | Beside the clients | Small queries a second | Their median |
|---|---|---|---|---|
| None | 5.4, 3.6 s | Still mapping when the clients stopped, at 41 s | 11.9 | 4.3 s |
| k = 1 | 4.7, 2.0 s | 17.4 s | 12.5 | 4.1 s |
| k = 3 | 6.8, 3.3 s | 11.7 s | 13.2 | 3.7 s |
| k = 9 | 2.8, 2.6 s | 11.7 s | 11.2 | 4.6 s |
| **k = (jobs − 1) ÷ 2** | 9.9, 8.1 s | 20.4 s | 5.0 | 9.6 s |
| The same again | 7.1, 4.9 s | 11.5 s | 9.0 | 5.7 s |

No small query failed in any run. We had expected half of the slots to give twice the time. But most of a small query's processor time is outside its slots, in its planner and in the log, and at a higher priority than
tasks have. Slots limit that only through the rate of queries. A large fixed k would be unfair to the smaller of two jobs, so k grows with the crowd. Two jobs split the slots two to one at worst.

## On a quiet machine

The ratios above were flattered by a slow time alone. On a quiet machine, a rollup of 32 million rows held under three of the six slots. Every task of a job that had not been timed counted as a whole tick of 100 ms, so
31 small jobs outweighed it. Such a task now counts as 5 ms. Six workers of 256 MiB shared the cores with the 50 clients. Each figure is a whole command, and every small query's answer was checked.

| Cores | An untimed task counts as | Alone | Beside 50 clients | Ratio of medians |
|---|---|---|---|---|
| 3 | 100 ms | 3.6, 2.9, 2.8 s | 11.2, 9.5, 9.7 s | 3.3 |
| 3 | **5 ms** | 3.4, 2.5, 2.2 s | 7.1, 8.0, 7.0 s | 2.8 |
| 6 | 100 ms | 1.8, 1.4, 1.3 s | 6.8, 7.0, 6.8 s | 4.9 |
| 6 | **5 ms** | 2.1, 1.5, 1.3 s | 4.4, 4.0, 4.2 s | 2.8 |

## What is left

- With links of 2 MiB/s and k = 3, the job took 48 s against 24 s, but the command took 110 s against 27 s. The difference passed outside the job, probably because 50 clients that sample their table fill such links. Slots cannot fix that.
- A cluster with a single slot has no whole slot to give, so its jobs still take turns task by task.
- The rollup still waits for one of the 32 places among the running jobs.
