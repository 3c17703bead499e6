# Checking the promises from outside

**The problem.** The simulator has the real control plane, but only models of the engine, the store, the sockets and the
client. Whatever goes wrong between those needs real processes, and a judge that takes nothing from the code it judges.

## Telling what a reader saw

Comparing each answer with the reference shows that it is exact, but not that it is the *latest*, since every run of the
rollup gives the same rows. So each write puts its own number in a column of every row, and each repeat of a request id
would put a different one there: the time at which it was planned, from `now()`, since a repeat with different SQL is refused.
A mixture, a stale read and a second run then each show in the rows themselves.

With every value unique, no search for an order is needed, as general checkers of linearizability must make: two versions
of a table either clash or do not. Drops are the exception, since they all look alike. A read that finds no table needs
only some drop that could explain it, which could miss a fault that only two such reads together would show.

## Making the faults real

| Fault | Not chosen | Chosen |
|---|---|---|
| Partition | A proxy before each worker. On loopback it cannot tell who is calling without reading the protocol, and it acknowledges packets that should be lost | A network namespace each, and rules in one that routes between them |
| Power loss | `kill -9`, which keeps the page cache, so that a skipped fsync passes | ext4 on a loop device, shut down without flushing its journal |
| Full disk, hung disk | Failing calls from a preloaded library, which tests only the calls that it knows | The same file system, filled or frozen |

Making a disk takes 20 ms. The price is root: without it those faults are left out, and the tests say so. A frozen file
system holds up writes but not reads. Any fsync commits the whole journal, so one missing fsync among many can hide: the
planted bug skips them all, and the simulator plants each kind alone.

## Holding a fault

A fault that is healed after a fixed time rescues every wait that has no deadline. So a fault that leaves a majority is
held until every call that it interrupted has ended, and a new job has too.

A job on a table may rightly fail when three workers are gone. Half of the jobs therefore read shared files, and have no
excuse while a majority is alive. The first plan was a table with a copy in every majority, but a file can have only four.

## The gateway, S3 and SIGTERM

These came after the audit, which then saw only an open cluster through the command line.

| For | Not chosen | Chosen |
|---|---|---|
| Flight SQL | A Rust client in the audit's process, which is outside the clients' network namespace, and cannot be killed half way | ADBC in a process for each query. Its gRPC codes stand for exit codes, so its reads join the same registers as `table get` |
| A killed export to S3 | A kill at a random time. The export is a small part of the call | A kill as soon as its folder appears. In one soak, 11 of 12 came before `_SUCCESS`. The same request is then sent again, and must finish it |
| SIGTERM | Recording the fault at the signal, which would excuse the 25 s in which the worker is meant to be working | Recording it when the process has gone. Staying past the grace, or an exit code other than 0, is a violation |
| Compression | Leaving it to the planner, so that a change of its rule silently changes what is tested | Every other request compresses |

The new clients have random streams of their own, so compression is the only change to the older tests' workload.

All three bugs that these additions found came from soaks of seven or eight minutes, and none from the shorter ones, or from the separate
machines. Two needed something to pile up first: 256 reports, or ten minutes of exports on a disk. All came from one seed,
run again after each fix, which says how little a seed repeats. See [bugs/early-audit.md](bugs/early-audit.md).

On separate machines, the first try had 6 million rows a job. The clients' one core, which also served S3, was the limit:
26 jobs in two minutes. So the audit's jobs were made small, and a client on another machine
supplied the load.

## Two late deaths, 15 ms apart

With a load average of 250 to 340 on 32 cores, both partition tests failed in one run: a leader that had been cut off was
not shown as down for 7.4 and 7.5 s, against 7 allowed and about 3.3 as a rule.

The two clusters shared nothing but the host, yet their elections ended within 15 ms of each other, both in the first
round of voting. In each, a `table get` that began before the fault, and that ends with an fsync on the host's disk, took
7 s, and ended just *before* there was a leader. Timers and `cluster status` kept time meanwhile. So it seems that the host's
disk stood still for 7 s, and a vote has to be fsynced. Each new leader declared the death 1.0 to 1.1 s after it was elected.

Neither the system nor the test was changed. The stated bound was, since it had left the disk out. A host whose disk
stalls for about 4 s just then will fail these tests again.

## Where the audit itself was wrong

- It took the cluster for whole when `cluster status` showed every worker up, though one had been killed 2.8 s before and
  not yet missed. The death that followed looked like one declared for nothing. It now lets the 5 s pass first.
- It counted copies on the disks, and so counted those of a removed worker, which were about to be deleted. It struck
  again while a table had two, and blamed the cluster for two reads. It now needs `table list` to agree.
- It took five full disks for a lost majority, and wanted exit code 4 from clients whose leader was answering. It now
  keeps the disks full until every job has ended.
- Paused workers died of SIGHUP when the shell that had started the tests ended. Each now has its own process group.
- With a drain and a join in one episode, it spent 120 s waiting for the drained worker to be up. That hid nothing, but
  wasted half of a soak. It now starts that machine afresh first.
- It left the links between any two struck workers whole. When the leader had flipped bits and another worker was
  "partitioned", the two still spoke, and the audit blamed the leader for showing that worker as up for 63 s. Only workers
  that are cut off now share a side. The tests in CI mix no such faults, so their cuts are as they were.

**Reviewed**, the first three:

- The 5 s were counted from the healing, and a false death is excused for all that time. But a kill, a pause or a cut
  silences a worker from the strike, so for those the wait now ends 7 s after the strike, if that is sooner. That is the
  bound to which deaths are held. A full or hung disk can stop a worker at any moment, and keeps the whole wait.
- Needing `table list` too is stricter, since the disks are still counted. Its price is that no episode begins during a
  repair. Only the simulator strikes then.
- Full disks are judged as strictly as the promise allows. A leader that answers owes no exit code 4. The disks stay
  full until every call has ended, within 150 s, so making room rescues nothing.

**Reviewed**, the partition: the rig was wrong, and now cuts more. But the change let a broken link fall between a worker
and a dead peer, which tests nothing, so that choice was put back as it was (`13e7886`, reviewed in turn).
The review left four gaps open:

- A partitioned worker keeps its links to a leader that is mute or deaf, so a soak may raise the same false alarm.
- Nothing asserts that both compressed and plain runs met a flipped bit.
- A worker's peak was read before its SIGTERM, and not while it wound down. The sampling described below closed this.
- The siege lets a malformed client request be dropped in silence, where a refusal is promised.

## After tasks moved to child processes

**The problem.** The move weakened the audit in three ways, although no test changed. `VmHWM` no longer included the tasks. A
pause stopped the worker while its tasks ran on. And a task that crashed once, or that the kernel killed at a cgroup's limit,
used to end its worker and be reported, but was now retried without a trace.

| For | Not chosen | Chosen |
|---|---|---|
| Memory | The worker's own figure, which comes from the code being judged. A cgroup's peak, which includes the page cache | Proportional sizes of the whole family every 20 ms, and each process's `VmHWM`. A child that has not yet executed its program is skipped, because it shows all its parent's pages |
| Pauses, kills and power cuts | Signalling each child, which misses one that is just starting | Signalling the process group |
| Hidden deaths of executors | | The cgroup's count of kills, and the workers' logs. A crash is a violation unless its job is a hostile one |
| Killed executors | A new choice for the soak's draw, which would change what every old seed plays | An extra fault with `--hostile`. It excuses no failure |

**The result.** Five soaks with new seeds made 13,148 calls in 74 episodes, and 6,371 answers were exact. 587 executors were
killed, and no promise was broken. The highest peak was 57.9 MiB, with hostile queries, and 39.8 MiB without.
[audit-runs.md](audit-runs.md#with-tasks-in-child-processes) has each seed and its commit.

**The earlier failures, tried again** through the command line on `77c9849`, with variants of each: extreme integers in eleven
functions, wide queries and long strings (at most 53 MiB), a cancelled `levenshtein` (its slots were free in 0.03 s), table
formats, foreign and lossy CSV, reused request ids, date patterns, division, far dates, the two public Parquet files, two
clusters' addresses, foreign folders, nine kinds of damage to a log, recovery from one folder, and three patterns of keys that
collide under simple hashes. Each gave the right answer or a clear refusal. The seccomp filter, the stalled readers and the nightly
script were checked only by running their tests.

**Reviewed**, the tests that changed with those fixes:

| Change | Finding |
|---|---|
| The stamp is the planning time (`15d7b27`) | As strict. With a wrapper that drops `--request-id`, a short soak reported "ran twice" ten times |
| The escaping links (`e3ca4aa`) | One link no longer led to a folder whose name starts with the allowed one. Restored |
| `--merge-on-reducers` in the differential test | It was drawn before `--compress`, which changed that choice for old seeds. It is now drawn last |
| `infers_the_common_types` | `F` is now text by design, and another test asserts that |
| The log's cuts and flips (`235ddfd`) | Stricter: damage must also be reported, and the file left as it is |
| `check_frames`, and `/` replaced by `//` | The same sizes and values are asserted. `/` has cases of its own |
| The simulator | It excuses deaths only in the new scenarios whose tasks crash workers |

**Found and left open.**

- Planning evaluates expressions in the client or the gateway, with no limit. `levenshtein` of two constants of 500 KB was
  still being planned after 40 s. In a gateway, it goes on after its client is killed, outside `--max-queries`.
  This was fixed later, by [planning in a child process](planner-process.md).
- By reading: a fetcher trusts the sizes that its source gives. A huge `selection_bytes` makes it list transfers without
  bound, and one that differs from the described size can reach an `expect` in the worker. Both take a peer that lies.
- By reading: an executor that reports success is credited with its input's coverage even if it did not fetch all of it.
  That takes a bug in the engine.

## After prefetching, redirects and slow workers

**The problem.** The soak would have passed without reaching most of the new code. It drew no slow link or processor, never asked
for prefetching, summed no double, and could not see a redirect.

| For | Not chosen | Chosen |
|---|---|---|
| Strings and doubles | A second query with a reference of its own | A form of the rollup that converts to them and back, so the same fingerprint judges it |
| Slow workers | New choices for the draw, which would change what old seeds play | An extra fault in each episode, from a random stream of its own |
| Knowing that a path ran | Trusting the option | Counting two debug lines in the workers' logs |

**The result.** On the engine of `4417d37`, five soaks with new seeds made 15,291 calls in 82 episodes, and 7,357 answers were exact.
No promise that the checker judges was broken. The soaks met only 4 redirects, so 49 jobs with a killed worker were run by hand,
which met 21 and were exact. [audit-runs.md](audit-runs.md#with-prefetching-redirects-and-slow-workers) has each seed.

**One stated bound was untrue.** A slow worker was said to be found in about 2 s. In seed 403, two of five workers were lost, the
leader among them, and a third had a link of 20 Mbit/s. It was called slow only after 130 s, and three jobs that usually take a few
seconds took 112 to 133 s. The cause was not found. The new leader may have had no recent link rate from both of the other workers.
The bound is withdrawn, and the detector is unchanged. The audit does not judge how soon a slow worker is found.

**Reviewed**, the tests that changed since `ddf8a7b`:

| Change | Finding |
|---|---|
| `Redirect` in the scheduler's fault tests and the control scenarios | As strict as before, since no assertion or limit changed. But their readers fail on a lost source where a real one waits, so both pass when the scheduler sends no redirect at all |
| `Redirect` in the model of a night | As strict. `an_early_loss_does_not_hold_a_column_back` fails without redirects |
| `Redirect` in the simulator | As strict, and its readers wait as real ones do. Yet seeds 0 to 1,999 passed without redirects, so it now requires that some are followed. It reads a source at once, and so never loses one half way |
| Slow faults (`90239ee`) | Old seeds draw the same faults. The checker counted a slow worker as lost, which could excuse a failure. No existing test had enough faults for that, and it is corrected |
| `planning_holds_its_place_and_stops_with_its_client` | Sound. Its planning timeout is an hour, so only the client's death can end the planner. It does not try a client that cancels or falls silent |
| The S3 server's port (`c85ec4b`) | As strict. The server binds port 0 and logs the port, so there is no race |
| The audit of child processes (`77c9849`, `742eef9`, `ddf8a7b`) | Stricter. Sampling never gives less than `VmHWM`, and killed executors excuse nothing |
| `--prefetch` in the differential test | Seeds keep their queries. Two in five now ask for prefetching, which fixes the plan at one level unless another option says otherwise |
| The shuffle's tests, the fuzzer's samples and `night.py` | They only gained cases, fields or assertions |
