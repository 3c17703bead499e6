# Priorities

## The problem

Beside 200 clients that never pause, 0.2.1's rollup took 20 times as long as alone. [Weights by size](sharing-slots.md) kept it from starving, but a user could not say
that it matters more. Only 32 jobs ran on a cluster of any size, so 32 long queries held up every short one, at the gateway and again at the leader.

## The options

Only the last was built. The others were reasoned about.

| Option | Result |
|---|---|
| Strict priority | A long job of high priority stops every analyst |
| A priority multiplies each job's weight | A crowd outweighs any factor, and the factor that is needed depends on the crowd |
| Slots that are reserved for a priority | They idle by day, and a cluster of six slots cannot reserve 5% |
| **Pools with weights of 1, 8 and 64, and at least 5%** | A pool's share does not depend on its number of jobs. The older rule divides it among them |

Each priority has three pools: short jobs, long ones, and those that are about to miss a deadline. A share is often less than one slot, so each pool keeps a credit of
slot time, as in deficit round robin. The places for running jobs are counted for each kind of job too, and grow with the slots.

## Measurements

`bench/sharing.py --rows 60000000`: six workers of 256 MiB and one slot, and the gateway, on six cores. Other work loaded the machine's other cores. Each figure is one run.
No query failed, and every answer was right.

| | 0.2.1 | With priorities | Target |
|---|---|---|---|
| The rollup alone, at best | 2.1 s | 1.9, 2.0 s | |
| Beside 200 clients | 43.4 s | 2.8, 2.8 s | |
| Times its time alone | 20.4 | 1.50, 1.39 | 1.5 |
| Their queries a second | 33 | 37, 34 | |
| Beside 20 clients, while a worker falls silent | 22.8 s | 3.1, 3.3 s | |
| Their slowest 1% | 1.06 s | 1.44, 1.44 s | 2 s |
| Their slowest query | 3.18 s | 1.45, 1.45 s | |

The slowest 1% is worse than in 0.2.1. The one fault now falls among 110 queries instead of 700, so that figure is nearly the slowest query.

## A wrong guess

Debt was first limited to 1 s, like credit. A pool that is owed a third of a slot then never paid for a long task, and in the scenario tests the low priority got 10%
instead of 5%. Long jobs may now owe 30 s.

## What it does not do

Only slots are shared. Planners and the gateway take cores from the workers if they run on the same machine, and disks and links are not divided.

## The exact rules

The manual of 0.4.0 leaves out these details.

A job with a small plan may overtake one whose plan does not fit in the queue yet.
