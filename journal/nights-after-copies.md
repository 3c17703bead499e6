# Clean and bad nights, against 0.2.1

**The question.** [Copies of runs](copying-runs.md), [the changes to readers](readers-through-a-loss.md), [cheaper executors](single-page-faults.md) and
[counting by rank](counting-by-rank.md) were meant to cut the rollup's time on a bad night by 40%. This entry times them together, and isolates none.

**The answer.** With the default options, a night with a loss at 70% takes 53% less time. With both builds held to a direct exchange, the worst night takes only
22% less. So much of the first gain is a better choice of plan: 0.2.1 chooses a reduce-side merge on these slow links. With the same plan, a clean night gains about 10%.

## How it was measured

Two series of runs each had a fresh virtual machine that ran nothing else, with 32 AMD EPYC cores and 128 GiB. The first had Linux 6.18 and ext4 on a virtual disk, and
the second was of the same kind. Both builds came from `cargo build --release`. They ran alternately, three times each, the old one first, with no warm-up.
The old build is 0.2.1, `ab45ad54`. The new one is `36714258` in series A, and `da14360d` in series B. Both precede `73d21b2a`, which cut
[a small worker's loan](lending-idle-memory.md) from 9.2 to 6.2 MiB and is not timed here.

The host had other tenants. In each round of cases, the machine's cores together waited this many seconds for the host's:

| Series | 0.2.1 | New |
|---|---|---|
| A | 1, 149, 54 | 0, 93, 26 |
| B | 240, 24, 31 | 20, 36, 9 |

The two scripts are outside yardsticks, which share no code with the engine and are not in this repository. **Every answer equalled DuckDB's.**

- `bad_night.py` gives each night a new cluster of 48 workers, each with 64 MiB, 0.12 of a core and a link of 10 MB/s. Its 144 million rows and the workers'
  folders were in tmpfs. One worker goes silent and loses its disk, at a fraction of the clean night's time.
- `nightly.py` runs on 8 cores, with 384 million rows (11 GB) on disk. `--strict` evicts the input from the page cache, and holds each worker to its cap with a cgroup.

```sh
DIRECT="--run-option=--merge-on-reducers=false --run-option=--levels=1 --run-option=--link-bandwidth=1GB"
bad_night.py DATA --binary B $DIRECT --at 0.3 0.6 0.8 0.9                      # direct
bad_night.py DATA --binary B --at 0.7 0.9                                      # default
bad_night.py DATA --binary B $DIRECT --lose-leader --at 0.8                    # leader
bad_night.py DATA --binary B $DIRECT --stored --at 0.6                         # stored
nightly.py time DATA --binary B --workers 8 --memory-mib 64 --strict --lose 1  # strict
nightly.py time DATA --binary B --workers 1 --memory-mib 16384 --cores 8       # one worker, input in the page cache
```

## All runs

Times are seconds from submitting to saved output, in the order of the runs.

| Case | Series | Night | 0.2.1 | New | Ratio of medians |
|---|---|---|---|---|---|
| Direct | A | Clean | 14.87, 13.95, 14.68 | 12.94, 13.39, 13.20 | 0.90 |
| | | Loss at 30% | 17.89, 18.53, 18.46 | 15.18, 14.88, 14.41 | 0.81 |
| | | At 60% | 18.58, 18.25, 17.97 | 13.33, 13.57, 13.27 | 0.73 |
| | | At 80% | 19.72, 18.41, 15.73 | 13.30, 13.64, 13.70 | 0.74 |
| | | At 90% | 19.85, 16.71, 19.01 | 12.58, 13.31, 13.24 | 0.70 |
| | | **The worst of the four** | 19.85, 18.53, 19.01 | 15.18, 14.88, 14.41 | **0.78** |
| Default | B | Clean | 22.93, 21.88, 21.43 | 13.99, 14.64, 13.45 | 0.64 |
| | | Loss at 70% | 31.47, 33.41, 30.04 | 15.05, 14.86, 13.37 | **0.47** |
| | | At 90% | no loss, 33.71, no loss | 14.87, 14.46, 12.83 | |
| Leader | B | Clean | 18.35, 15.31, 13.90 | 13.94, 15.35, 13.15 | 0.91 |
| | | Loss at 80% | 19.88, 19.56, 18.98 | 15.92, 16.71, 14.74 | 0.81 |
| Stored | B | Clean | not run | not run, 18.90, 20.02 | |
| | | Loss at 60% | not run | not run, 23.35, 20.53 | |
| Strict | A | Clean | 13.22, 14.80, 14.69 | 10.58, 13.24, 12.94 | 0.88 |
| | B | Clean | 14.12, 14.49, 12.78 | 13.34, 12.65, 11.82 | 0.90 |
| One worker | B | Clean | 9.54, 9.38, 8.24 | 8.61, 8.38, 7.53 | 0.89 |

"No loss" means that the job ended before the fault was due, so 0.2.1 also has clean nights over 10% shorter than those shown. The missing runs of stored input
were left out for lack of time.

A worker's peak resident memory was 48.3 MiB before and 39.0 after in `bad_night.py`, 49.8 and 53.7 in the strict case, and 8,390 and 8,469 on the large worker.

## Against the targets

| Case | Target | Worst of the runs | Verdict |
|---|---|---|---|
| A bad night, with the default options | 0.6 of the time | 15.05 against 33.71 s: 0.45 | Met at 70% and 90%. No earlier loss was tried |
| A bad night, with a direct exchange | 0.6 of the time | 15.18 against 19.85 s: 0.76 | **Missed** |
| Direct, one loss at any time | 1.5 s more | 2.24 s at 30% (the others 1.49 and 1.21), and 0.50 s from 60% on. It was 4.98 s | **Missed** in one night of 12 |
| The leader is lost | 3 s more | 1.98 s. It was 5.08 s | Met at 80% |
| Stored input | 3 s more | 4.45 s (the other 0.51) | **Missed** in one night of two |
| What recovery costs a clean night | 4% | The night is 10% shorter, with all other changes | Not isolated |
| 8 workers of 64 MiB, strict | 0.7 of the time | 0.89 in A, 0.92 in B | **Missed** |
| One worker of 16 GiB | 0.7 of the time | 0.90 | **Missed** |

In the last two rows the new build won each pair of runs, but the ranges overlap, so the size of the gain is uncertain.

Not timed here: a forced reduce-side merge, steady losses, 188 or 800 workers, limited or small disks, the realistic scans, S3, and the other workloads of `cargo xtask bench`.

**What is left.** The worst moment for a loss is now the earliest one tried. But even a free recovery would leave the direct case at 13.2 s, and a cut of 40% needs 11.4.
The rest must come from the clean night.

## What went wrong: the strict case's bad nights do not count

`nightly.py --lose` runs a clean and a bad night on one cluster, and checks only the second answer. To check both, a wrapper ran `table get` between them, into tmpfs.
The kernel then killed executors for lack of memory, and the script failed those runs, although the jobs ended with exact answers.

| Loss at 60% | 0.2.1 | New |
|---|---|---|
| A, seconds | 15.65, 18.02, 17.89 | 14.91, 16.39, 16.01 |
| A, kills, inferred from the exit code | none, some, some | some, some, some |
| B, seconds | 17.90, 18.09, 15.14 | 16.21, 15.21, 15.75 |
| B, kills | 3, 0, 0 | 5, 6, 7 |

The first guess was that recovery breaks the cap. Series B counted the kills after each step. None came before the export had ended, and all came in the bad night.
At the kills that were examined, the cgroup held 35 to 40 MB of anonymous memory, and 25 to 31 MB of cache that was on neither list of reclaimable file pages.
Workers write an export themselves, and pages of tmpfs stay charged to their writer. So the wrapper very likely took about 20 MB from each worker's 64 MiB.

No run without the wrapper has confirmed this. One is needed, since the new build was killed more often than the old. Until then this case has no valid time for a bad
night, and does not show that the cap is kept through one. Export to a disk when workers are in cgroups.

## The strict bad night, repeated

This ran the yardstick unchanged, with no export between the nights, on the development machine while it was idle. The candidate is `3df74543`, which has the smaller loan. The kernel killed nothing in any run, which
fits the guess that the export had caused the kills. Each bad night was exact, and the peak was under 50 MiB. The clean nights' answers were not checked.

| | Clean | One worker of eight lost at 60% |
|---|---|---|
| `ab45ad54` | 14.75, 13.64, 16.47 s | 18.21, 16.86, 21.07 s |
| `3df74543` | 12.81, 13.24, 14.08 s | 15.80, 17.71, 17.09 s |

## After placement by speed, and without the memory loan

`84c92573` and 0.2.1 took turns on an idle machine of 32 cores, with release builds. The two scripts ran at the same time on different cores, and may have disturbed each other.

| Seconds, in the order of the runs | 0.2.1 | `84c92573` | Ratio of medians |
|---|---|---|---|
| 48 workers, 144 million rows in memory, default plan: clean | 20.8, 20.7, 20.0 | 13.3, 13.0, 12.7 | 0.63 |
| The same, with a loss at 70% | 29.2, 29.1, 28.7 | 14.9, 14.2, 14.4 | 0.50 |
| 8 workers of 64 MiB, 384 million rows on disk: clean | 12.3, 12.1, 12.2 | 11.6, 12.3, 12.0 | 0.98 |
| The same, with a loss at 60% | 15.5, 16.1, 16.9 | 16.6, 15.2, 15.8 | 0.98 |

Every answer was exact. **On 8 workers no gain is left.** The loan's removal explains about 4.5 points of the 10 that were lost. Much of the gain on 48 workers still comes from the choice of plan.
