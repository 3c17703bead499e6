# A task that crashes its workers

One bad row made a task panic. It was retried elsewhere and killed four of five workers, and all five when they were
restarted, because the cluster treated each crash as an ordinary death. This is the defence for whatever still takes a whole
worker down: a cgroup's out-of-memory kill, or a bug in the worker's own code.

## What counts as evidence

| Option | Verdict |
|---|---|
| Count the workers that died while they ran the task | No. The audit kills workers at random, many at once, and on a bad night half are lost |
| Count refused connections, which show that the process died but the machine did not | No. A SIGKILL from an operator looks the same |
| A list of the running tasks on disk, found again within the same boot | Not alone, for the same reason |
| That list, and how the process ended: a fatal signal, or a rise in the kernel's count of out-of-memory kills | Chosen |

The count is the cgroup's own if the worker restarts in the same cgroup. systemd and Kubernetes make a new one each time, and
then it is the host's. An unrelated kill on that host can then be mistaken for a crash, but it must happen under the same task
on two workers to fail a job.

## Workers that nobody restarts

A dead worker reports nothing, and a job whose every task is at fault kills all workers in its first wave. Sending a last
message from the signal handler would not save them. So the handler restarts the worker in place with `execve`, and passes the
list in the environment, which cannot block on a hung disk. It does so only while the worker takes part in a job, so a worker
that cannot start still exits. The price is that such a crash leaves no core dump and no exit status, so the audit and the
tests now also look for its log line.

SIGKILL cannot be handled. If the kernel kills a worker that is never restarted, nothing tells that from a lost machine, and
lost machines must never fail a job. The task then only backs off: 5 s after its second such worker, doubling with each. That
is 8 workers in five minutes in place of all 100 in a scripted test. It does not help if every task of the job is at fault.

A mistake avoided here: after a mass failure the leader hands a task to several workers that are dead but not yet declared so.
Only an attempt that began before its worker's last heartbeat was due counts towards the backoff.

## Jobs that ran beside the one at fault

Running a suspect alone on one worker is not enough, because a task's requests can crash the *other* workers that serve them.
So while a suspect is retried, no other job runs anywhere. Their attempts are cancelled, which costs no retries. A job may
hold the others up for two minutes in all, plus the attempts that are running then. Later attempts are not isolated, and are
conclusive only when no other job is open.

## Measured in the simulator

500 seeds for each row, with up to four clients and three jobs in ten poisoned. No other job failed for a crash.

| The task | Other faults | Jobs failed after at most 2 crashes | 3 or 4 | More |
|---|---|---|---|---|
| Aborts its worker | None | 1,747 | 0 | 0 |
| Aborts its worker | A storm | 817 | 120 | 12 |
| Aborts the workers that it reads from, too | None | 1,531 | 2 | 0 |
| Is killed for memory, restarted within 4 s | None | 959 | 436 | 20 |

It takes more than two when the task is retried before the first crashed worker is back to report. Over 8,000 seeds, the
first row was 27,620, 45 and 1.

## Wrong guesses

| Guess | What the simulator showed | Now |
|---|---|---|
| Two worker ids are two machines | A faulty machine lost its disk, joined under a new id, and failed a sound job in 4 of 500 storms | Only crashes of present members count |
| A suspect can go back into its queue | With every task at fault, 418 of 1,606 jobs crashed each worker more than three times, since other tasks came first | The job starts nothing new until its suspects have ended. None of 30,989 did |
| Cancelling the other jobs is as good as waiting for them | A cancelled attempt crashed a worker 1 ms after an isolated one had started there, and the wrong job failed | An isolated attempt is held until the others have ended |
| An ended job's held attempts go away by themselves | They blocked their workers' queues for good | They are released with the isolation |

## Later: one rule, no pause and no `execve`

The sections above, after the first, describe a design that has been removed. It had three
counters (an executor's crashes, a worker's crashes, and workers that vanished), and none of its heavy parts had shown a gain
once tasks ran in executors. The restart in place had no backoff, and the new worker inherited the crashed thread's priority.

| Part | Was | Is |
|---|---|---|
| The rule | Three counters in two crates | One list of crashes for each task, in the scheduler. The log only replays into it |
| The restart | `execve` in the signal handler | The handler writes two bytes and dies. The launcher restarts the worker, with backoff |
| A suspect's retry | Every other job in the cluster is cancelled and waits | Its own worker runs no other job beside it |
| Workers that vanish | The task waits 5 s, doubling | Nothing. That wait also hit a second loss during recovery |

**Requests that crash the worker that serves them** were the reason for pausing everything. The handler now records whether the
thread that crashed serves other workers. Such a crash is conclusive only if no other job is open. This was chosen by reasoning,
over calling a crash conclusive only when the worker holds no other job's runs, which beside a long job would never be true.

**A local cluster has one supervisor** for all the workers that one command starts, so 1,000 workers cost one more process. It
restarts after a fatal signal, or after a SIGKILL if the worker's note shows that the kernel's count of out-of-memory kills
has just risen. Any other SIGKILL is how people simulate a lost machine, so that worker stays down. A supervisor for each worker
was rejected for its cost, and restarting after every exit for that reason.

The same simulations as above, 500 seeds for each row. No other job failed for a crash.

| The task | Other faults | Jobs failed after at most 2 crashes | 3 or 4 | More |
|---|---|---|---|---|
| Aborts its worker | None | 1,807 | 1 | 0 |
| Aborts its worker | A storm | 783 | 118 | 30 |
| Aborts the workers that it reads from, too | None | 1,614 | 3 | 0 |
| Is killed for memory, restarted within 4 s | None | 778 | 543 | 139 |

So the price is more crashes when workers are slow to return: 10% of those jobs take more than four, where 1.4% did. A task whose
workers are never restarted is no longer slowed down at all.

**A wrong guess:** that retrying suspects first would be enough without stopping the job. With every task at fault, 32 of 1,930
jobs then crashed each worker more than three times, because restarted workers took new tasks. Now only the workers that have
crashed wait for the retries, and none of 2,031 did.
