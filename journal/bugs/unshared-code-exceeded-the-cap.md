# The code that only the worker runs was not counted, and took it over its cap

Bug 111 of the audit of `bdc434ae`.

**How it showed.** A worker of 64 MiB and its executor had 65 to 67 MiB resident, while every check in the project showed about 60.

**Cause.** All of them took the larger `RssFile` of the two processes for their union. But they run different parts of the program: each has
about 11 MiB resident, and the two have 17 to 18. The budgets had been tuned to the wrong measure.

**Fix.** The worker, the audit, the hostile tests, the history checker and the benchmark read `/proc/PID/pagemap`, and count each resident
page of a file once. `Pss` would not do, because other workers map the same file. The worker reads the page tables for at most 1% of the
time, and uses the last difference in between.

Under a cap of 2 GiB, the excess is paid for in three ways.

| Change | Saves |
|---|---|
| The tasks together give up memory for the worker's code, from both their buffers and the limit that the kernel enforces | 3 MiB |
| The worker unmaps its code when a slot begins a stage, as its executor does | 1 to 2 MiB |
| A query with eight or more different operations unmaps the code that built its expressions. An eighth more is set aside for any query's functions | 2.5 and 1.6 MiB, with 91 functions |

The limits on a query are still derived from the task's whole share, so nothing is newly refused. Taking 4 MiB made a scan of 300 string
columns run out of memory once before it succeeded. The case now peaks at 59 to 62 MiB. The kernel's limit alone does not prove the cap:
added to the code and to the worker's heap, it came to at most 65.3 MiB, where it had come to over 70. That sum counts the result's buffer
twice, and pages that are never touched.

**The widest scans.** The lower limit made the last 7% of the widths that the planner accepts run out of memory, such as 320 string columns
at 64 MiB. A scan needs its windows whatever the budget, so the retry did not help. The retry of such a scan now reads batches of an eighth
of the size. "wide: nearly as many string keys as are accepted" in `crates/programs/cli/tests/hostile/known.py` shows it.

**A flood.** The code is paid for partly by the budget for frames, which is seldom used. A flood of connections uses it, and took an
encrypted leader of 64 MiB to 66.8 MiB. Under a cap of 2 GiB, the tasks of an encrypted worker now plan their buffers with 6 MiB less
between them. Their limits stay the same. `a_flooded_leader_finishes_its_jobs_within_its_cap` shows it. On such a worker the 3 MiB for
code also come only from the buffers. Taken from the limit, they made joins and wide scans that 48 MiB accepts run out of memory, which
`the_smallest_encrypted_worker_runs_a_scan_that_it_accepts` in `tools/reproductions/engine.py` shows.

A task that needed its whole limit still left no room for a flood. That was [bug 221](flood-beside-a-wide-query.md).

**Test.** `the_pages_of_a_worker_and_its_executor_together_fit_the_cap` in `tools/reproductions/engine.py`, and
`the_code_of_many_different_functions_stays_within_the_smallest_cap` in `crates/programs/cli/tests/hostile/main.rs`, whose four cases all
failed with the new measure and the old budgets.

**Cost.** At 64 MiB, a task's buffers are about 8% smaller, and 27% with TLS. That can change a plan: with a smaller combiner, the rollup's sums often travel
with its rows, and it is expected to send about 20% more over the network and to need as much more disk. The planner expects it to take no
longer, and the time was not measured. The rollup is still planned for 800 and 1,000 workers of 64 MiB, and its plans for 16 GB are
unchanged. Reading the page tables can delay a task's report by some milliseconds. A busy worker reports about 6 MiB more than it did.
