# The cost of moving rows

**The problem.** After [two passes over the rows' own code](row-cost.md), the rollup still missed three targets against `120d17b`: 0.7 of its
core-seconds on eight workers of 64 MiB, the same on one worker of 16 GiB, and 0.8 of its time from a cold disk. This pass looked at everything
else: copies, page faults, system calls and waits. **All three targets are still missed.**

The runs took turns on eight reserved cores of a Xeon VM. Its other cores had a load of 50 to 200, and other programs used its disk. One plan took
between 63 and 78 core-seconds, so no difference under about a tenth could be seen without a profile.

## One large worker

A profile put 29 to 55 ns a row in the first touch of the pages that hold runs, if the VM had not used that memory lately. All eight slots took the
lowest free page, so they reached each new huge page together. Linux then clears a page for every thread that faults, and keeps one of them.

| Attempt, on 96 million rows unless stated | Before | After | Outcome |
|---|---|---|---|
| A growing pool hands out the first page of the next huge page early, so that one thread faults it. System time, after a pause of 12 s | 4.5, 5.6, 6.0 s | 3.1, 3.4, 2.8 s | **Kept** |
| The decoding thread copies cached input, 128 KiB at a time. Other threads had copied up to 1 MiB. The map's time | 1.14, 1.12, 1.16, 1.04 s | 0.98, 0.87, 1.00, 1.15 s | **Kept.** The trial also made executors start about 0.03 s sooner |
| A spill passes to the worker in pieces of 448 KiB, which stay in the L2 cache. Core-seconds | 15.4, 15.1, 16.6, 18.6 | 14.1, 17.5, 17.6, 18.4 | No gain |
| Tasks of 48 MiB, for smaller buffers and spans. Core-seconds for 384 million rows | 69.9 | 73.4 | No gain |

**The wrong guess** was that the four copies of each byte were worth a new design. The one through the shared staging area takes 1.4 ns a row,
and the one to a local reader about 4. Avoiding them needs the runs in shared memory, which gets no huge pages under the kernel's default settings.
That was not built. User time is now about what `120d17b` needs, which did not compress rows that stayed in memory, so the whole gain is in the kernel.

## Small workers

The threads that serve and receive runs take 24 ns a row: 5.6 to send, 3.8 to receive, 4.8 to read the disk, and the rest in wake-ups and user
space. Each attempt below ran once or twice on 384 million cold rows. The unchanged program ran twice among them.

| Attempt | Core-seconds | Map, s | Distinct stage, s | Outcome |
|---|---|---|---|---|
| Unchanged | 69.0, 74.5 | 6.7, 8.3 | 6.0, 6.7 | |
| Serving buffers of 680 KiB in place of 384, and four times as many unsent bytes in a socket | 71.6 | 6.8 | 6.4 | No gain |
| Splits that fill the map's buffer once, for a quarter fewer spills and reads | 70.6, 69.4 | 8.0, 8.4 | 5.5, 6.2 | No clear gain |
| Four buckets in each range in place of five | 66.0 | 10.9 | 5.7 | No clear gain, and it leaves no margin for a wrong estimate |
| A second thread writes each part of a spill while the next is gathered | 70.9 | 7.9 | 6.0 | No gain |
| Three times the memory for fetching, which holds the whole of the next span | 67.0, 65.8 | 6.8, 7.9 | 5.0, 5.2 | **A gain, but the peak rises from 52 to 59 MiB,** outside any budget |

**The map is bound by the disk.** In a small program, the disk moved 2.6 to 3.5 GB/s in all, for any mix of large reads and writes and any number in
flight. The map moves 18 GB, so it needs about 6 s, and it takes 6.7 s when nothing else uses the disk. Only fewer bytes can help it.

**The distinct stage does wait,** because a task fetches only 3.8 MiB of its next span of 10 MiB while it counts. So a task was made to lend what its
spans leave unused of the row buffer to its fetches, which gave them about 6.6 MiB. In nine pairs of runs, three of them with a limited link in place of the
disk, the stage then took 0.83 to 1.27 of its time, and 0.99 at the median. That was removed. Giving the row buffer 3 or 6% of the task's memory from the
combiner as well gained nothing more, and wrote 4 or 8% more partials.

What is left to try is to free each partition's part of the buffer as soon as it is counted, and to fill it from the next span. By the last row of the table,
that could save about 1 s of 14. It would not help where the disk or the link is busy throughout, as in [the scale model](merged-spills.md).

## Results

These are for 384 million rows, and include the changes that were made to the combiner and the row format meanwhile. The first two rows read their input
from memory. The answers of the last row were checked against DuckDB's. The large worker's was compared with that of `120d17b` on 96 million rows.

| Measure | `120d17b` | Now | Neighbouring runs | Required |
|---|---|---|---|---|
| Core-seconds, 8 workers of 64 MiB | 113.9, 92.2, 95.3 | 81.5, 74.4, 77.2 | 0.72, 0.81, 0.81 | 0.7. **Missed** |
| Core-seconds, one worker of 16 GiB | 91.9, 81.5, 82.6 | 69.6, 56.3, 67.1 | 0.76, 0.69, 0.81 | 0.7. **Missed** |
| Seconds by an independent script, cold and in cgroups | 22.0, 15.9, 20.2 | 15.7, 20.0, 17.7 | 0.72, 1.25, 0.88 | 0.8. **Missed,** and mostly a measure of the disk's other users |

A small worker and its executor peaked at 53 MiB. The large worker peaked at 8.2 GiB, against 10.4 before.
