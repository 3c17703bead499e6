# What grew with the square of the fleet

The figures in this table are computed for 4,000 workers, and not measured.

| What | If done as for members | Now |
|---|---|---|
| Addresses | Each of N workers is told of N: 400 MB from each new leader | A worker asks for the sources of a task that it has not met, in one message. A grid has 74 of them |
| Deaths | 60% lost is 2,400 ids to each of 1,600 workers, twice: as silent and as dead. Steady turnover is a message to everyone at every tick | Nothing is sent. Readers are redirected anyway. A transfer that has stalled for 2 s asks, with the next heartbeat |
| Plans | A plan lists the files, so it grows with the fleet: 2 MB to 4,000 is 8 GB | One above 16 KiB travels down a tree of workers with a fan-out of 8 |
| Sources | Each task lists all its runs. For 100 TB on 200 workers, each worker got the same 124,000 runs 80 times | A list that the worker got last is left out |
| Accepting a connection | Visited every open one | Only when the list is full |
| Lost workers in a report | Compared pairwise at every tick, and logged | A set, and at most 256 |

Leaving out a repeated list was measured by itself, with 40 workers and 2,000 runs: a reduce task costs 194 bytes of control traffic, down from 796.

An idle connection must not ask whether its peer is alive, or the square is back: there is one for each pair that has exchanged data.

**What is still quadratic.** A direct exchange has N² pairs, and each reader is told of N sources once. The planner chooses a grid at 4,000 workers, of 64 MiB or of 14 GB, but for the large ones
only narrowly (293 s against 305 s). The report's count of connections takes one bit for each pair, or 2 MB. The deaths of *members* are still broadcast.

## The leader's processor

`bench/fleet.py --workers 400` on eight cores of a busy machine, with four workers lost. Every answer was exact, no death was false, and the leader peaked at 12 MiB. One run each.

| Delay before the control thread sleeps | Idle, cores | During the job |
|---|---|---|
| None | 0.116 | 0.181 |
| 3 ms | 0.092 | 0.145 |
| 15 ms | 0.056 | 0.098 |

I had expected 15 µs for a message, and it took 100. The profile was flat, with 45% in the kernel, and half of that in waking up. Heartbeats are evenly spread, so each one woke the thread, with cold caches.
Five times the first row would be 0.9 cores at 2,000 workers. The last row has the batches that 3 ms would give at 2,000, which suggests 0.49. So from 1,024 workers the delay is
3 µs for each worker, up to 8 ms. A large fleet also renews its leases less often, which by count removes a sixth of the messages at 2,000. I did not measure that by itself.
Smaller clusters get no delay, because their short queries would pay it at every step.
The final code, which has no delay at 400 workers, took 0.086 and 0.148 cores there.

## Limits

The limiter evicts the idlest connection, which is right for data and wrong for heartbeats. Rather than change it, the cluster never admits more workers than the leader has connections.
Elastic workers have a limiter of their own, so that thousands of them looking for a leader cannot keep a candidate from the voters. A new leader keeps the places of its
predecessor's workers for a few seconds, or newcomers would take them and a live worker would be the one refused.

An elastic worker costs the leader about 9 KB, so 2,048 fit 64 MiB only without a task beside them. Followers get the same connections during an election. So above half of the limit no member runs tasks.

## At full size

`bench/fleet.py` ran once at commit `36714258`, on 24 cores: 2,000 processes of 64 MiB, five of them members, 200 million rows, and 20 workers lost halfway.
The rollup took 48.3 s and was exact. No live worker was declared dead, and none exceeded its cap. The leader used 0.15 of a core when idle and 0.43 during the job, and peaked at 32 MiB.
