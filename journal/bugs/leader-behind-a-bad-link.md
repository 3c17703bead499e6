# A leader behind a bad link declared healthy workers dead until the job failed

Bug 34 of the audit of `bdc434ae`.

**How it showed.** With a quarter of the leader's packets dropped, a job of 64 workers stayed where it was until its time bound, and so did every
later job.

**Cause.** Each of the leader's connections stalled for 3 s now and then, and the worker at its other end was declared dead and lost its runs. Most
connections worked at any moment, so Raft kept the leader. The slow-worker detector saw no symptom in a leader that runs no tasks, and each false
death ended its trials.

**Fix.** The leader remembers the deaths that the same incarnation then refutes. Once most live workers have had one within an hour, it transfers its
leadership. A lower threshold would let a minority that keeps pausing unseat every leader. The next leader sees one worker that keeps dying, and
[excludes it](restarting-worker-stalls-jobs.md).

**Test.** `a_leader_that_has_wrongly_declared_most_workers_dead_is_replaced` in `crates/control/control/tests/scenarios/members.rs`, and
`jobs_succeed_while_the_links_of_a_leader_keep_stalling` in `tools/sim/tests/seeds.rs`.

**Cost.** If most workers are paused for over 3 s within an hour for another reason, the leader changes once without need, which restarts the running
attempts. A false death still costs the worker's runs.

## Giving way before the first death (bug 144)

**How it showed.** Found while checking the fixes for 0.2.1. A leader at 8 Mbit/s declared 41 of 56 workers dead in 15 s, because the rule above acts only after the harm.

**Fix.** A worker that dies does not delay the others. So when a death is due, and most of the workers that are still heard have been a second late within the last 5 s, the leader
declares no death and transfers its leadership to a worker that is not late now. If that has not worked after 1.5 s, it steps down, which needs no message. Its successor judges the silent workers.
No fault of a minority meets that condition, and no rule of consensus changes. Asking other workers whether they hear the suspect was not built, because the question
and its answer would cross the same link.

**Test.** `a_leader_behind_a_congested_link_gives_way_and_declares_no_live_worker_dead` and `a_leader_does_not_give_way_to_a_worker_that_has_fallen_silent` in `members.rs`, and
`a_leader_behind_a_saturated_link_declares_no_healthy_worker_dead` in `tools/reproductions/history_cases.py`.

**Cost.** If most workers are late for another reason just as one dies, the leader changes without need, which restarts the running attempts. The other workers then learn of
that death after about 4 s. If the transfer fails, as when the successor has died within the last second, they learn of it after an election, which took until 7.2 s
after the death in a simulated idle cluster. Clients get no answer during the election, and see the worker as down after it. No format changes.

**What remains.** If every link is congested, endless changes of leader would let no long task end. So the fourth leader within 5 min declares deaths as before, as
`the_fourth_congested_leader_in_a_row_does_not_give_way` shows. So does a leader with only a few late connections, which it cannot tell
from faults of those workers. The workers behind the saturated link are themselves still declared dead after 3 s of silence.

**Later, the fourth leader waits.** While most workers are late and it cannot give way, it allows a silent worker 24 s, as a leader that is behind does. Unlike the patience below, that ends as soon as
most are punctual, so it delays no death in a healthy cluster. `the_fourth_congested_leader_in_a_row_declares_no_live_worker_dead` failed before. Suspicion, which is what jobs act on, is unchanged.

## More patience did not help

Counting other bytes as a sign of life can only postpone a death, so the attempt did that directly. A worker that had refuted its death within five minutes
got 24 s in place of 3. Twelve workers ran the rollup of 4 million rows twice, with a reduce-side merge, behind token buckets with queues of 1 s. Each row is one trial, on a busy machine.

| Links | Build | First job | Second job | Deaths declared |
|---|---|---|---|---|
| One follower's at 150 kbit/s | Unchanged | 3 s | 3 s | 1 |
| All at 400 kbit/s | Unchanged | Exit 4 after 30 s | 49 s | 22, by 8 leaders |
| All at 400 kbit/s | Patient | Exit 4 after 30 s | Not ended after 500 s | 207, by 12 leaders |
| All at 400 kbit/s | Unchanged, with `--network-rate 30KiB` | Exit 4 after 30 s | Exit 4 after 31 s | 31, by 8 leaders |

So it was undone. One saturated worker costs little, since the job goes on without it. When all are saturated, Raft's own heartbeats are late too, and each new leader has
forgotten whom to be patient with. Patience also breaks the promise of 5 s for a worker that is paused and later dies. A fix has to keep the shuffle out of the link's queue, by slowing
it when heartbeats are late. That [was built later](../data-gives-way-to-heartbeats.md).
