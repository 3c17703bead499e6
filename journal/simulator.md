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
[bugs/early-simulator.md](bugs/early-simulator.md) followed.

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

## After the changes to consensus in 0.2.1

Seeds 31,000,000 to 31,099,999 all passed at `3826d5c9`.

The scenario of `jobs_end_while_one_minority_after_another_fails` was run on 17,750 seeds, shortly before that commit. In two (9331 and 15125, with
3 workers), a job failed because one map task had lost its run 24 times. That has since been [traced and fixed](bugs/workers-that-keep-losing-runs.md).

Seeds 41,000,000 to 41,249,999 ran at `438b9e24`, and one of the 250,000 failed. In seed 41236674, two workers returned and
[deleted the last intact replicas of a file](bugs/surplus-replica-was-the-last-intact.md), whose three listed replicas had been damaged unnoticed.
The fault was the system's, and the checker is unchanged. With the fix, that seed passes, and so do seeds 42,000,000 to 42,029,999.

Seeds 43,000,000 to 43,249,999 then all passed at `70ec5644`. Seeds 47,000,000 to 47,149,999 all passed at `b56715db`, which has the last change to the control plane.
