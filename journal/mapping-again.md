# A map that ran on few workers

## The problem

On six workers with links of 2 MiB/s, the rollup of 12 million rows takes 23 s. Started beside a heavy query that was cancelled 12 s later, it took 89 s.

Its report showed why. The rollup had preempted one slot, and that worker mapped all 42 splits in 1.4 s, because a map uses no network. It wrote 203 MiB, and the others 1 MiB each. The whole shuffle then
passed through one link, while five were idle.

## The options

Each figure is one run on a busy machine, but the links set the time. About 29 s is the best possible with half of the cluster for 12 s.

| Change | Files that every worker reads | A cluster table (28 s alone) |
|---|---|---|
| None | 89 s | 48 s |
| [Shares](sharing-slots.md), with preemption up to the share | 76 s | |
| Shares, and a job gives up a worker that has mapped its own splits | 43 s | |
| **Shares, and mapping again** | 34 s, and 38 s in a second run | 34 s |

We first took this for a fault of sharing, and built the third row. The commit "scheduler: try shares, and two ways to spread a map" has it. But the cluster table showed the same fault with no
contest for slots: the heavy query had left three workers idle, and they mapped everything in 0.5 s. Preventing that means leaving slots idle for an unknown time. Workers that join after the map are the same case.

Copying the runs cannot help, because it uses the very link that is the limit. So workers that have become available, and hold under half of an even share of the runs, recompute some. The readers are redirected, as after a loss.

The scheduler does not know that the holders limit the readers. It bounds its regret instead: the expected gain must be four times the cost of mapping again, after the readers' lost progress, and at least a fifth of the runs must move.
A job that processors limit has a map that costs about as much as its reduce, so it never qualifies. At first any worker with few runs was a target, and
`a_clean_graph_does_nothing_twice` failed. A target must now have been away at some time during the job.

## What it costs

The recomputed tasks count as redone in the report: 47 and 24 in those runs, with the readers that started again. Only the runs of map stages move, and a stored split moves only to a holder of its file.
