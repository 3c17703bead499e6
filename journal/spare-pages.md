# Keeping a task's pages for the next task

**The problem.** The kernel clears every page that a task touches for the first time. In the rollup of 96 million rows, executors
spent 7.9% of all samples on that with eight workers of 64 MiB, and 14% with one of 16 GiB. The [earlier cache](many-slots.md)
had memory of its own, of which a small worker could spare none, and it reused a mapping only at its exact size.

**The design.** Spare pages now count against the executor's own limit. They form a best-fit free list, in which mappings are
split and joined. When an allocation fails, they are released and it is tried again.

That alone would not be safe, by reasoning. zstd and thread stacks do not allocate through Rust, and would simply fail. And the
memory through which a worker passes transfers stays resident after a task has dropped its reservation for it. So a fresh mapping
first evicts spare ones, until the total is no more than the most that the stage has had in use at once, or half of the limit.

| Considered, and not built | Why |
|---|---|
| Exact sizes, with a larger cache | A table that doubles leaves every smaller size behind, and those would evict the sizes that recur |
| Assembling a buffer from any spare pages with `mremap` | It never misses, but older kernels cannot then resize the buffer |

**A wrong turn.** At first, small and huge pages were kept apart. A trace of system calls showed that each map task's two buffers
of 132 KiB for the footer missed, and evicted the 4 MiB that it needed a moment later. Huge pages may now serve any request.

**Results,** from one profile of each on a busy machine, in samples at 499 Hz:

| Clearing pages in executors | Before | After |
|---|---|---|
| Eight workers of 64 MiB, before the wrong turn was fixed | 963 | 371 |
| One worker of 16 GiB | 1,643 | 515 |

Page faults on small workers fell from 375,000 to about 204,000, and a worker's peak rose from 40 to 43 MiB.

**Left.** A large worker also clears the pages in which it holds runs, once for each page. That was 7.5% of the samples, and 29%
in a run where the virtual machine presumably had to get those pages from its host first.
