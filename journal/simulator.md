# The simulator

**Problem.** Recovery goes wrong in orders of events that a test with real processes meets once in
thousands of runs and cannot repeat.

**Shape.** Consensus, control and scheduling have no I/O, so the simulator drives the very state machine
that a worker's process does, through encoded messages. Clients, faults and attempts are `async` scripts
on a small executor with virtual time, so that each reads from top to bottom.

**Exactness is not the scheduler's word.** A run's content is a sum of hashes of its pieces, and a reduce
task hashes that with its range. Each published file is compared with a reference worked out from the
plan alone. One number a run keeps a cluster of a thousand affordable. Copies are counted on the disks.

## The first version found nothing

All of its 10,000 seeds passed, with 91,743 jobs. It was too kind in one way: every fault but death was
undone within 40 s, so the cluster could pass by waiting. *Sieges* were added, whose faults last until
every job has ended, with stricter checks on refusals and on declared deaths. The bugs in
[bugs-simulator.md](bugs-simulator.md) followed.

One new check was itself wrong. It excused a refused upload only after a lost disk, but an upload is
rightly refused when its holders go silent before it is published. It now excuses one only if some fault
overlapped it. Jobs get no such excuse outside storms.

## Planted bugs

Each must break the named promise in a seed that passes without it. All are planted from outside the
control plane; the stale leader needs one function behind the `forgery` feature to make up its answers.

| Bug | Caught as |
|---|---|
| A run counted twice, with coverage and row counts intact | Exact |
| The log not fsynced | Saved |
| Copies not fsynced | Saved |
| A cut-off leader commits | Saved |
| An old disk votes | Saved |
| A wait on a peer with no deadline | Ends |
| A retry that loses its request id | Once |
| Runs kept after their job | Tidy |

## What it does not show

The engine, the store and the sockets are models, and nothing costs CPU or memory. Cut-off workers can
still be reached by clients. All clocks run at one rate. Only three of the 10,000 seeds have 1,000
workers, since each took 18 to 32 CPU-seconds and up to 1.5 GB; in the one profiled, a quarter of that
was `raft-rs` checking its configuration once for each member, whenever a worker loads a snapshot.
