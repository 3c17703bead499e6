# Getting the disk's speed in 64 MiB

**The problem.** At `a5d4a66` the rollup took 20.8–23.0 s against a cold floor of 3.6 s, which missed the target of six
floors. The map took 11 s of that, on about 3.5 s of processor time for each core. The disk was 99% busy, moving 1.3 GB/s
where the floor moves 3.

The first guesses were too few requests in flight, and the cost of extending files. A small C program, 8 processes with
direct I/O, said otherwise (MB/s, one run each, on a busy machine):

| | Buffer of scattered pages | Buffer in a huge page |
|---|---|---|
| Append, 1 MiB at a time | 1,383 | 2,528 |
| The same after `fallocate` | 1,340 | 1,956 |
| Append, 4 MiB | 1,175 | 2,061 |
| Read, 96 KiB | 1,601 | 2,202 |
| Read, 512 KiB | 1,647 | 3,003 |
| Read, 36 KiB, 32 processes | 1,527 | 1,778 |

Preallocating and larger writes gave nothing. What mattered was **physically contiguous memory**: a direct request
carries one segment for each stretch of it, and this virtual disk pays by the segment. So spills are staged in one huge
page, and input and serving buffers are cut from huge pages (`cadbefb`). Other disks may gain less.

See [run-format.md](run-format.md) for how these were timed:

| | Seconds |
|---|---|
| **Direct I/O, huge pages, a transfer's reads issued together through `io_uring`** | 13.8–16.1 |
| The same, reads one by one | 17.4, 16.2, 16.4 |
| The same, no huge pages at all, in tables either | 22.1, 23.1, 22.6 |
| Through the page cache, inside the cgroup | 20.0, 21.1, 21.3 |

Where the kernel refuses `io_uring` or huge pages, the slower ways are what runs.

**What it cost elsewhere.** Setting 4 MiB aside for read-ahead in every scan left too little for a zstd window, and a
test of large pages failed. Now only a slice whose decoding needs little memory gets it.

**Input that is already cached is used,** if the kernel says so, and nothing is ever added to the cache. Runs always go
to the disk once they outgrow the worker's own budget. On a machine with spare memory the cache would make them faster,
but then the cap would no longer describe what a worker needs.

## Large workers

With 32 tasks in one process, a sixth of the processor time went to interrupting other cores. Each fresh page of a hash
index was read before it was written, so it faulted twice, and transfers of 4 MiB were mapped and unmapped each time.
Both are gone (`67046f6`). The planner also gave that worker a useless level of merges, because it costed reads for each
worker and not for each slot (`535ae97`).

## Where the time is now

About 90 core-seconds for 384 million rows, a quarter of it in the kernel. The map is bound by the disk and the reduce by
the processor. At `a5d4a66` no function had over 11%: finding groups 11, Snappy 7, adding 8, scattering 5, unpacking 4,
hashing 4. Three floors would be 10.8 s, and 8 cores need 11 for this much work, so that aim is out of reach without
doing less for each row.
