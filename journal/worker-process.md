# The worker's process: its threads, and what it costs

## A control thread that waits for nothing

**The problem.** A silent worker must be declared dead within 5 s, and a busy one must not be. On one
runtime, a heartbeat would queue behind transfers, and a call to a hung disk would stop it for good.

So the port, peers' messages, clients and the control plane have a thread and a runtime to themselves.
Everything that can block is handed to another thread, and tasks run at a lower priority. Log lines
count as blocking: standard error is usually a file on the same disk, so they go through a queue that
drops them when it is full.

Measured with 1,000 workers of a build without the engine, on one busy 32-core machine, once:

| | |
|---|---|
| Start to all up | 0.5 s to spawn, and 1.0 s more |
| Idle, all together | 1.4 cores, of which the leader 0.11 |
| Heap, follower and leader | 1.9 MB and 9.3 MB (0.4 MB each with 5 workers) |
| Leader frozen, to a new one that shows the other 999 up | 3.6 s |

## Program text is most of the process

**How we knew.** After one rollup of 16 million rows, an idle worker had 2.7 MB of heap and 14.2 MB of
mapped files: 10.1 MB of our code, 1.9 MB of constants, and the C library. The kernel maps 64 KiB
around every fault and never unmaps any, so each stage's code adds to the last's.

- `MADV_RANDOM` was the first guess for turning that off. It does not: 40 scattered reads of a mapped
  file cost 64 KiB each, with it and without.
- **Chosen:** unmap all read-only segments whenever a task thread starts on another stage. They stay in
  the page cache and come back by minor faults. Sampled during the same rollup, mapped files were
  8.9 MiB in the map stage, 6.4 MiB in the distinct stage and 11 to 12.5 MiB in the last.

This lowers the resident size that the cap is judged by. It saves a cgroup nothing, since the pages
stay cached until the kernel wants them. Not tried: link-time optimisation, and ordering functions by use.

## Nothing saved at a stop, and no second life in one process

A worker saves nothing when it stops, so there is one way to start and every restart tests it. At first
SIGTERM was just a crash. It now [spares the running jobs](stopping.md), and still saves nothing.

A worker that learns that its id was removed could cancel its tasks, drop
its runs and build a new control plane in place, but every late event from its old life would then need
telling apart. It removes its log and executes itself again instead, and keeps its process id.
