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
an offered attempt exactly as if it had just started it, if it could have: the task is ready, and the worker and its replica targets are usable.
It cancels the others. Nothing else changes, so the output is checked for coverage like any other.

The offer is `WorkerEvent::Continues`, which is sent only from cluster version 13 on.

## What is left

Fragments, waves and passes are one leader's choices, and their attempts still start again. So does a reduce task if the old leader took some of its input with it.
