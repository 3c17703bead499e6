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

## What is left

Fragments, waves and passes are one leader's choices, and their attempts still start again. An output names its pass only by an id, and a fragment's output does not describe the other fragments.
Adopting them needs those choices in the log or in every output. Not splitting once leaders change often would avoid that, but would give a hot key to one worker. Neither was built.
