# Continuing attempts under a new leader

## The problem

The state of tasks is not in the log, so a new session cancelled every attempt. A task that needs longer than a leader lasts
[never ended](bugs/attempts-under-a-new-leader.md), although its worker never failed.

## The options

| Option | Why not |
|---|---|
| Log each attempt | An fsync on every member for every task |
| Let old attempts run on unknown to the leader, and adopt their output | The leader starts the same task again, cannot cancel or time the old attempt, and cannot redirect it |
| Let the worker offer its attempts | Chosen |

Only the last was built.

## The rule

A worker offers each attempt whose task the plan fixes, unless it is waiting for a redirect. Once the scheduler has adopted the runs, it records
an offered attempt exactly as if it had just started it, if it could have: the task is ready, and the worker is usable. The attempt goes on without an unusable replica target, if that leaves two replicas.
Nothing else changes, so the output is checked for coverage like any other.

The old leader of a small cluster holds runs too, so every reduce task lacks some input after its loss. But a long task has usually read that already. So its offer is kept until the attempt ends or the input is back.
This cannot block the recomputation: a reader that does need the lost run gets no redirect, and fails after 4 s. The leader cancels all other attempts.

The offer is `WorkerEvent::Continues`, which is sent only from cluster version 13 on.

## Offers that come late

`a_long_task_ends_although_the_leader_keeps_changing` failed once in CI. Ten copies on eight busy cores showed it in 2 of 30 runs. The guesses were extra slots, a lease that expires
and a speculative attempt. The logs showed two other faults, which had to meet.

1. The killed leader restarts at once, and wins about half of the elections. The number of elastic workers is not logged, so it knew of none. It ended its sync in a millisecond, and gave the task to a member.
2. That member may not read the file, so the task was held for a retry. The offer came 20 to 100 ms later, and was declined because the task was neither ready nor running.

A held task now takes an offer. And a member that has had no session counts the elastic workers that send it a heartbeat or ask it who leads, and waits for as many if a job is open.

| | Runs that failed | Changes of leader in the last job | Syncs that ended without the elastic worker | Its attempts that were cancelled |
|---|---|---|---|---|
| Before | 2 of 30 | 161 | 80 | 45 |
| With both | 0 of 30 | 89 | 0 | 0 |

Each has a test in virtual time that fails without it, but they were not measured apart. Logging the number would cost an fsync on every member for each join. Waiting after every restart
would add 0.7 s to those elections in clusters that have no elastic workers.

## What is left

A restarted member may win before it has heard from every elastic worker, as when all members restart together. The others' offers and runs are then adopted late, and some of their tasks run twice.

Fragments, waves and passes are one leader's choices, and their attempts still start again. An output names its pass only by an id, and a fragment's output does not describe the other fragments.
Adopting them needs those choices in the log or in every output. Not splitting once leaders change often would avoid that, but would give a hot key to one worker. Neither was built.
