# The smallest worker had no margin for its code, and its test added up two moments

**How it showed.** On a busy machine, `the_code_of_many_different_functions_stays_within_the_smallest_cap` failed now and then: a task
with 10 functions "was allowed" 48.2 MiB of 48. That figure is the kernel's limit for the executor, plus the worker's heap, plus the resident code of both.

**Causes.** There were three.

1. The monitor was wrong. It read the limit, and then took 25 to 250 ms to count pages. If the next job began meanwhile, it added the
   limit of the query with 2 functions (21.9 MiB) to the code of the one with 10, which runs only under 16.7 MiB. Each sample of this case over 48 had those two limits
   before and after it. With both processes stopped for each sample, the case came to 45.1.
2. The case with 91 functions really came to between 46.4 and 48.0 MiB, in samples during which the limit stayed the same. Much of its code is
   resident only because a fault maps 64 KiB. Its task needs 9.4 of the 10.3 MiB that it may have, so the limit cannot be lowered.
3. An executor kept the last job's spare pages until an allocation failed. It had 14 MiB under a limit of 12, beside the new job's code.

**Fix.** An executor cuts its code into [mappings](../large-folios.md) of 32 KiB instead of 64, if its query has eight or more different operations under a cap of
2 GiB, or if a task has under 32 MiB. For such a query it also gives back the last job's spare pages. No limit or budget changes, so nothing is newly refused.
The monitor reads the limit again after the count, and takes the pages together with the lower one. The higher one still counts with the code that was read beside it.

The table has the most that a task was allowed, in MiB, with the tests' build on a busy machine. The last row is from an incremental
build, whose code was about 1 MiB smaller. For the row above it, a preloaded library cut the mappings of the first row's very file.

| Functions | 2 | 10 | 50 | 91 |
|---|---|---|---|---|
| Before, in 37 to 114 runs | 46.3 | 48.3 | 46.0 | 48.0 |
| Only the smaller mappings and the new monitor, in 27 to 30 runs | 43.8 | 43.5 | 41.2 | 42.6 |
| After, in 110 runs | 42.7 | 42.2 | 41.6 | 41.6 |

The old monitor's sum would have passed all of those 110 runs too, with at most 45.3. The release of 0.2.0 fails the same three cases with either monitor.

**Test.** `a_small_worker_and_its_executor_map_their_code_in_pieces_of_32_kib` in `crates/programs/cli/tests/isolation/main.rs`, and the test above.
The spare pages have no test of their own.

**Cost.** Such an executor has about twice as many mappings, spends the time to split them once, and takes up to twice as many faults for its code. The
cases took no longer, within the noise of a busy machine. [A later fix](flood-beside-a-wide-query.md) extended this to every worker under 2 GiB.
An executor then has about 5,100 mappings. On one machine with 32 workers of 48 MiB, the first query took 1.4 s, and not 1.0 s.

## An encrypted leader in a flood

`a_flooded_leader_finishes_its_jobs_within_its_cap` failed once on a busy machine, at 64.7 MiB of 64. In twelve more runs the leader took 60.9 to 62.6 MiB, so the margin was too small.
Under a cap of 2 GiB, an encrypted worker and its executors now both map their code in pieces of 32 KiB. Twelve runs then took 55.7 to 59.8 MiB, in an incremental build, which has about
1 MiB less resident code. What made that one run 2 MiB higher than the others was not traced. Such a worker has about 5,100 mappings, and not 2,600. It takes more page faults, which were not counted.
[On a busy machine](../promise-checks.md), one worker of 64 MiB was ready after a restart in 32 ms, and not 19 ms, and its very first query took 0.19 s, and not 0.15 s. With 64 of them on that machine,
a restart of all took 1.5 s, and not 1.1 s. A paused process that holds the lock for splitting now delays a worker's start by about 0.2 s, and not 0.1 s.
