# Slow machines

**The problem.** A slow machine cost more than a dead one. On 16 machines a 26 s job took 29 s when one died, and 66 s when one had
a link of 100 Mbit/s. Speculation rescues a slow machine's own tasks, but every other task still reads from it.

## What to measure

| Option | Against |
|---|---|
| Task times | A slow source makes every task slow. A verdict also takes several times a task's length |
| Each source's latency, as its readers see it | All queues gather at the bottleneck, so a machine of half the speed looks many times slower |
| Throughput | Once readers wait for one source, every worker moves the same number of bytes |
| **Work per busy second, for each resource** | It needs a meter for each resource, and a way to tell the two ends of a link apart |

Only the last was built. It does not depend on queueing, and it names the resource. The ends of a link are told apart by the order
of the answers: a request that later ones overtake is its source's fault, and requests that are all late are the reader's. Pauses of
the whole process are measured apart, from how late a sleeping thread wakes, so they are found in an idle cluster too.

A worker is slow after three half-second windows in which a resource is saturated at under a quarter of the peers' lower quartile.
Workers on one host are not compared for what they share, which keeps a loaded test machine from producing verdicts.

## Taking a worker back

A slow worker has no tasks, and so no measurements. Giving it tasks again on trial was rejected by reasoning: a slow link shows only
when the shuffle starts, so each trial would cost a job about as much as a death. The worker probes the resource instead. It also
keeps the verdict and repeats it to every leader, so nothing goes into the log.

## Measured

12 one-core workers with links of 100 MiB/s, 192 million rows, folders in memory. Other work loaded the machine heavily and unevenly,
and clean runs took from 4.9 to 14.1 s, so only runs in the same position of a column are comparable, and only roughly. "Paused" is for
450 ms of every 500. Faults begin after 2 s (4 s in the first column), except that the link is slow from the start. Seconds:

| | Before | Direct | Reduce-side merge |
|---|---|---|---|
| Clean | 18.3 | 5.3, 4.9 | 9.1, –, 9.4, – |
| A worker dies | 21.2 | 11.1, 6.4 | 12.5, 9.8, 12.0, 11.2 |
| A worker is paused | 28.7 | 12.7, 7.1 | 11.1, 12.6, 11.8, 14.1 |
| A worker has a tenth of the link | 31.6 | 12.3, 7.2 | 12.1, 13.6, 12.6, 23.6 |
| The leader dies | | 7.8, 7.6 | |
| The leader is paused | 37.3 | 8.6, 7.9 | |

Before, the reduce-side merge took 49.0 s with a paused worker and 41.6 s with a slow link. Now the direct exchange is within 2 s of a
death in all six pairs, and the reduce-side merge in four of eight. The machine's load tripled during the last of those.

A paused worker was named 1.8 to 1.9 s after its fault began, and a paused leader 2.3 to 2.9 s after. A worker with half the link was
not named. A disk limited to 5 MiB/s was named after 1.6 to 2.7 s. Recovered workers were back within 7 to 9 s, which is when they
were looked at. Three of these outputs were checked against the reference, and all had the same number of rows.

## What is still weak

- A link that is slow from the start is found only when the shuffle begins. In a direct exchange that worker's whole share of the map
  is then recomputed, which costs more than a death at the start would.
- The table predates prefetching. In one of five later runs a slow link was named only after 39.5 s, and the job took 41.4 s against 6.3 s
  with a death. The cause was not found. It may be that readers which wait for one source measure no rate of their own, so that after
  10 s there is nothing to compare that source with.
- A cgroup quota of 5% of a core was named after 1.8, 5.7 and 8.2 s. The cause was not found. The peers were short of cores too, and a
  reduce task that waits for its own throttled worker does not count as wanting a core.
- A slow machine with many workers may be missed, because their rates are added before they are compared with one peer's.

## Wrong guesses

- **That a late wake-up is always a pause.** With 150 runnable threads on 32 cores, one healthy worker was named. Time on the run queue is
  now subtracted, and no later run has named a healthy worker.
- **That a worker with a slow processor could keep its runs until readers were seen to wait.** Under a quota each request waits less than
  100 ms, so the runs were recomputed only at the end of the stage.

The passive signs above now only make a suspect, which a probe must confirm: see [overload.md](overload.md).

## The exact rules

The manual of 0.4.0 leaves out these details.

A slow worker gives up any leadership, unless only its link is slow and the cluster has 64 workers or more. So does a leader behind a saturated link.
In a large cluster, a worker that falls far behind in a shuffle loses its share of it. An exclusion is shown for 10 minutes after its job has ended.
