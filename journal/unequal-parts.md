# Giving slow owners smaller parts

**The problem.** On 800 workers with a [reduce-side merge](reduce-side-merge.md), the average worker was busy for 28 to 34 of 41 s, and an early loss delayed
the last merge by about 10 s.

Every figure below is from the timing model in `crates/control/scheduler/tests/night`, and none from separate machines. With costs fitted to those nights, and machines that differ twofold, it gives 47.0 s, of which
a worker is busy for 38.4. On equal machines it gives 39.9 s. The second column has less than half the cost of merging and reducing, and a cheaper map, as expected of a faster engine.

| Mean seconds of three seeds | Fitted costs | Cheaper rows |
|---|---|---|
| Equal parts; help an owner that has over half of its reduce tasks left (`120d17b`) | 47.0 | 38.9 |
| No help and no stealing | 48.1 | 37.1 |
| Help until a tenth is left | 45.9, with 1.64 times the median's bytes | |
| Three waves in place of two; four | 47.6; 49.5 | |
| A longer first wave | 47.5 | |
| Slow workers stop mapping at a quota | 48.7 | 41.0 |
| Parts by true speed, in halves; quarters; eighths | 45.5; 42.7; 42.8 | ; 33.6; 33.4 |
| **Parts by measured speed, in quarters** | **42.6** | **33.7** (four seeds, no help) |

Sending a row costs its owner about as much as reducing it, so work cannot be taken from a slow owner once it has the rows. The quota was a throwaway experiment, and was not committed.

## The design

The map sorts its runs into four buckets for each owner. Just before the first merge, the leader gives each owner consecutive buckets, in proportion to its slots and to how fast it has mapped.

- Only tasks with runs of a typical size count, so a worker whose files are mostly filtered out does not look slow.
- Rounding to quarters leaves parts equal unless speeds differ by about an eighth. An owner that is already lost gets one bucket.
- A merged run names its ranges. So a new leader reads the sizes from the runs that it is told of, and nothing goes in the log.
- The price is a run index four times as long. A merge's reads and requests are as many as before.

With that, helping an owner gained nothing: 34.3 s with help and 33.7 without. When eight owners became three times slower at 60% and were not detected, it was 63 s with and 54 without. So
an owner's tasks now leave it only if it is absent, or if its merges were [split](splitting-tasks.md). The code for helping is in `120d17b`. A slowdown after the parts are sized is still costly until it is detected.

## The early loss

**The wrong guess** was that one worker inherits the lost part. Its merges and reduce tasks were already open to all. A trace of the model's worst seed showed something else. Two holders of
some files were lost, and the third ran eleven of its own merges before its last three map tasks. Every owner's last wave waited 7 s for those.

| Rule | Clean | Loss at 30%: mean, worst |
|---|---|---|
| Merges always first | 43.0 | 46.9, 51.0 |
| Map tasks first on any worker that has more left than most | 51.0 | 51.8, 52.7 |
| **Map tasks first once fewer are left than there are slots** | 43.1 | 46.2, 47.6 |

In the end the model's four seeds take 43.3 s clean, and 46.3, 46.1 and 50.0 s with a loss at 30, 60 and 90%. **The last misses the target of 48.5.** It is a chain: a second to suspect
the workers, about four for their replica partners to map again, and then each later stage. The clean time is 1.32 times that of the model's 100 workers, which misses the target of 1.25. It was 1.45.

## A lone holder that is busy serving

A later change to the placement of replicas gave that seed a harder case. One slow worker was the only remaining holder of six splits. All 800 owners were reading
its runs, and serving goes before its own task, so each map task took 1.2 to 2.6 s in place of 0.4. Nobody helped it, for two reasons. Its backlog was counted in tasks
and not in time, and only idle workers were asked, of which a reduce-side merge leaves none.

| Rule, in the timing model | The map ends | The job ends |
|---|---|---|
| Before | 27.2 s | 48.8 s |
| The backlog is scaled by how long the holder's current task has taken | 26.0 s | 48.0 s |
| **Also, a worker with no splits left helps before it runs its own merges** | **23.2 s** | **47.1 s** |

The other seeds, which have no lone holder, changed by less than a second either way.
