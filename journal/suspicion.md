# Recovering before a death is certain

**The problem.** A loss cost mostly the 3 s that it takes to declare, during which every reader of the silent worker's
runs waits for it.

| Option | Against |
|---|---|
| Declare deaths after 1 s | A death ends the session, drops the runs and starts repair. A hiccup would cost all that |
| Remake the runs in the background, and cancel nothing | The slots are full of readers that wait for the silent worker |
| **Treat it as lost, but keep a list of its runs and take them back if it wakes** | A mistake cancels attempts, and may redo its maps |

Only the third was built. A suspect stays a member and a holder of copies, and no other worker hears of it. Three rules
bound the mistakes: a job suspects each worker once, nobody is suspected for 10 s after a mistake, and nobody while more
than one in 16 are late, which points to the leader. Those losses cost the full 3 s, as does losing the leader. A worker
with a job reports every 300 ms, not 500.

## Measured

15 one-core workers on 16 cores of one shared machine, 192 million rows in a cluster table, folders in memory. The two
versions ran side by side, through `bench/night.py`. The victim is frozen and its folder removed. Every night with a
fault was checked, and was exact. Seconds, from outside:

| | Clean | Lost at 30% | At 60% | At 80% | Frozen for 1.3 s at 60% |
|---|---|---|---|---|---|
| Before | 5.3, 4.4, 4.6 | 8.0, 7.4 | 8.6, 8.8 | 9.1, 8.2 | 5.8 |
| With suspicion | 4.9, 4.7, 4.7 | 6.0, 6.3 | 6.6, 5.3 | 6.8, 6.7 | 5.8 |

A loss costs 1.5 s where it cost 3.6. The mistake cost no time beyond the pause, but it read 7.6% of the input again:
fourteen idle workers remake one's maps in less than the 0.3 s that it took to wake. No other worker was suspected.

A job can now end before the death is declared. Its report then lists the suspect as lost, and may count a copy on it.
The roll call still makes sure of two. At first the progress line also said "Lost" of suspects, on a night when none was.

## Small jobs beside the rollup

The same cluster. Twenty times a second, a new client groups a table of 100,000 rows. Times are from when it was due to
its exit. With about 100 jobs in a run, the slowest 1% is the last one or two.

| | Jobs | Median | Slowest 1% |
|---|---|---|---|
| Alone | 10 | 0.05 s | |
| Beside the rollup, two runs | 103, 94 | 0.15, 0.13 s | 0.71, 0.68 s |
| With a worker lost half way | 125 | 0.13 s | 1.16 s |
| The same two cases while the machine was busy compiling | 166–258 | 0.17–0.28 s | 0.6–2.1 s |

The rollup took 4.7–5.1 s beside them, against 4.6. Losing the *leader* holds small jobs up for the election: 2.7 and
2.9 s at worst, on six workers. Serving small jobs oldest first, not newest first, cut the slowest 1% to 0.5 s but raised
the median to 0.16 s. On two runs that was no clear gain, and it was not kept.
