# A flood beside a wide query took a small worker over its cap

Bug 221, which was left by [the fix of bug 111](unshared-code-exceeded-the-cap.md).

**How it showed.** With 360 clients' connections, 600 more that send no hello and a stalled request of 4 MiB, a sort of 300 string columns took a worker of
64 MiB without TLS to between 64 and 66 MiB. It took 0.2.0 to 69.

**Cause.** The resident code of the worker and its executor took the memory that is budgeted for frames and connections. Much of that code never runs, and is
resident only because a fault maps 64 KiB.

**Fix.** Under a cap of 2 GiB, every worker and every executor that runs a query now [maps its code in pieces of 32 KiB](no-margin-for-code.md). Only encrypted
workers, the smallest executors and those with many functions did. That saves about 4 MiB, of which 3 are the executor's. No limit or budget changes, so nothing is newly refused.

On a busy machine the case then took 58.5 to 61.2 MiB in 30 runs. With 315 to 321 columns it took at most 62.0 in ten runs, and 325 are refused. Beside the same flood, 900 and 1,100 sums
took at most 52.4, and 3,000 computed columns 57.8.

The kernel's limit alone still does not prove the cap. Added to the code and to the worker's heap, it comes to between 65 and 67 MiB during the sort. That sum counts the result's buffer twice,
and pages that are never touched. Encrypted workers are unchanged: a flood from a holder of `client.pem` brought their widest queries to 59.5 MiB of 64, and to 48.0 of 48, where that sum was 4 to 5 MiB above the cap.

With a full catalog the same case still exceeded the cap. That was [bug 246](full-catalog-beside-a-wide-query.md).

Two other fixes were considered and not built. A lower limit for tasks fails queries that are accepted. Reading a large request only once it has a slot's memory lets one slow client hold up the leader's tasks.

**Test.** `a_flood_beside_the_widest_sort_leaves_a_worker_within_its_cap` in `tools/reproductions/engine.py`, and
`a_small_worker_and_its_executor_map_their_code_in_pieces_of_32_kib` in `crates/programs/cli/tests/isolation/main.rs`, which used to check only an executor at 48 MiB.

**Cost.** Those processes have about 5,100 mappings, and not 2,600, and take more page faults. An executor that started, ran one tiny query and exited used 39 ms of processor time, and not 16 ms.
On a machine with four times as many busy threads as cores, that query took a median of 0.22 s, and not 0.09 s. An executor is kept while its slot has work. The time of a long job was not measured.
