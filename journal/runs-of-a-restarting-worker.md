# The runs of a worker that keeps restarting

**The problem.** In CI, a job of 17 s stood at 50% after 69 s beside one worker of five that restarted every two seconds. The same test had passed many times.

**A wrong guess.** We took it for a race that load brings out, and ran 40 copies at once. All were slow, and none that we examined had stalled. Load *hides* this bug,
because the victim then finishes no map task before it is excluded. On eight idle cores, six copies of six failed.

**The cause.** Since [a restarted process keeps its runs](ending-under-steady-losses.md), the leader learns of the loss and of the kept runs within a millisecond. Adopting
them cancels their recomputation. Four readers then shared the victim's link of 2 MB/s, none had its part within two seconds, and each began again after the next restart.
The worker was excluded all along, but an excluded worker still serves its runs. The simulator could not show this, because its transfers took no time.

| Option | Why not |
|---|---|
| Serve the kept runs while they are recomputed, as for a worker that is leaving | Readers would be sent back to a source that cuts them off again, which costs them their attempts |
| Adopt from each worker once in a job | When all workers restart in turn, the second round would lose every run, and such a job may not end |
| **Adopt nothing from a worker that the leader has found to keep being lost** | Chosen. The verdict exists already, and compares a worker with the median one |

Only the last was built. With it the test's jobs take 14 to 19 s, against 14 to 18 s with the worker dead and a limit of 64 to 70.

**A second hole.** A loss was not counted while its worker had two recent ones, even if the median kept that worker from being excluded. So after most workers had been
lost once, none could ever stand out. Counting and excluding now use the same rule.

**Tests.** In the simulator, a restarted process can now need more time for a transfer than it stays up. Without the fix, 9 of the 40 seeds of
`jobs_succeed_while_a_minority_keeps_its_runs_but_never_stays_up_to_serve_them` do not end.
