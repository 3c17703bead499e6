# Jobs shared the slots while the fleet restarted in turn, and none ended

Bug 2419, found by a run of CI, with seed 19 of `jobs_succeed_while_one_worker_after_another_restarts`.

**How it showed.** Four shuffles in passes ran on 17 workers, one of which restarted every few seconds. After 3,000 s and 70 leaders, three of them had not ended. The scheduler was as in 0.4.0; a change of the protocol had dealt this seed another workload.

**Cause.** Jobs that keep losing their runs are meant to take turns, oldest first. But only a worker that loses runs while it stays up was counted, and each new leader counted from zero. With a fair share each, the jobs lost their runs as fast as they made them.

**Fix.** A job also takes turns while losses continue and it has lost as many workers as it has. That count is in the log already. The seed now ends after 528 s.

**Test.** The same test, with the same seeds and limits.

**Cost.** During a rolling restart, a long job that outlasts the whole fleet waits for older ones that do. The log keeps 256 lost workers, so a larger fleet never takes turns in this way. One job alone can still be too long, which is bug 889. It was tempting to file this under 889 too, until the equal shares in the trace showed that the rule of turns had never applied.
