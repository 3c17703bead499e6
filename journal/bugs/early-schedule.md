# Bugs in the schedule

Found by the two models in `crates/control/scheduler/tests`. Times are the models'.

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| A guest with a hung disk never came, but counted as help, so no other was asked | Seed 435 ran to its time bound | Absent guests are dismissed | `a_guest_that_never_comes_is_replaced` |
| With every disk full, failures were spread over all tasks, and none reached its limit | The job ran to its time bound, without naming the cause | The task that failed last is retried first | `a_job_that_cannot_succeed_names_the_cause` |
| Lost work went only to free slots, and a worker with a queued task never has one | Maps were still being redone 7 s after a death was noticed | No task is queued while lost work waits | `a_bad_night_on_800_workers_keeps_its_limits` |
| A dead member's merges waited behind its row's reduce tasks | One column started 17 s late, and the night took 70 s | Merges go before maps and reduces | `an_early_loss_does_not_hold_a_column_back` |
| The columns that recovered first took every guest that the pairs allowed, more than their members could serve | One column ran alone for 10 s, and the night took 56.8 s | At most as many guests as members | `a_column_that_recovers_late_still_gets_guests` |
| Benching one silent worker cancelled the readers that were about to name others, so each 15 s silence found one | Seeds 7896 and 29351 ran to their time bounds. With 20 of 60 unreachable, a job took 362 s | Silent links are judged together, a second after the first report | `many_unreachable_workers_are_found_together` |

The timing model had a bug of its own: a core whose task was waiting did not give its spare time to
serving. It showed when an equal sharing of the core seemed to cost 70 s a night. It costs 57.

## Lost machines could use up a task's retries

Found by reading, and then reproduced with scripted events. Only failures to reach a peer were forgotten when a worker was
lost, so each of these failed a job at its 24th occurrence.

| What counted against the task | Fix | Test |
|---|---|---|
| A reader found a run missing on a restarted worker before the leader had noticed the restart | A lost worker's missing runs are forgotten | `runs_lost_to_restarts_do_not_use_up_the_retries` |
| A machine reported a local error while it was going down | A worker's errors are forgotten at its first loss. Not at later ones, because a worker with a full disk also looks restarted | `errors_from_machines_that_are_going_down_do_not_use_up_the_retries` |
| Short outages of the input added up, although the task succeeded between them | Success clears them | `separate_outages_of_the_input_do_not_add_up` |

One outage of every replica of an input file still fails the job after about 20 s, as the promises say.

## Healthy workers were dropped from clean jobs

On 400 workers, clean runs dropped one or two workers that had not been declared dead. That run was not repeated, and 80 workers
on four cores dropped none. So these paths were found by reading, and then reproduced with scripted events.

| What excluded a worker, with all its runs | Fix | Test |
|---|---|---|
| Three of its attempts in two minutes timed out or lost to a much faster speculative attempt. On a shared core, an attempt that runs alone at the end of a stage is that much faster | Only an unbroken series counts, and it costs the worker new tasks but not its runs | `losing_to_speculative_attempts_does_not_cost_a_worker_its_runs` |
| Any three failed requests to or from it in two minutes, among many thousands that succeeded | A link's failure is forgotten when the same reader next succeeds through it | `scattered_failures_of_a_link_that_works_in_between_exclude_nobody` |

The first fix went too far. In simulator seed 7850, with thousands of broken links, a job no longer ended within its bound, because
stuck readers had been how many broken links were found. So in a job that has had a link timeout, stalls count as before.

One path remains. A failed request is taken for a network timeout, which excludes at once, if its attempt had run 10 s longer than
the stage's mean. The error does not say how long the request itself had waited.
