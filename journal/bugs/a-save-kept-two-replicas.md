# A save kept two replicas although workers and space were ample

Found by a model maintainer [on 66 machines](../a-third-goes-away.md), and traced by a model developer.

**How it showed.** Three of six large saves ended with "Saved ... in 2 replicas", on machines of which one or two were slow or were lost for some seconds. On six workers, a pause of 2 s of one
of them does the same. Promise 2.1 allows two replicas only while space or workers are short. No promise of survival was broken, and repair added the third after the commit.

**Cause.** When a replica's target is suspected, or excluded as slow, its writer goes on with the other two. The scheduler restored only the replicas that a *death* had taken from finished
files, and so never looked at a file that had been written without one. The logs of the 66 machines are gone, so this is the likeliest cause there and not a proven one.

**Fix.** Such a file is fetched by another worker, in the same way as one that has lost a holder, and the save ends only after that. It does not wait if no usable worker in a third failure domain has
room, or if the job has been short of space, since it then writes two replicas on purpose. It stops waiting after two failed fetches of a file, after 20 s without progress, and at its time limit.

**What was left out.** A save does not wait for a file that had three replicas and lost one. That is no different from a loss just after the commit, and on a small cluster it could double the job.
Nor does a new leader wait for the short files that it adopts: it cannot yet tell whether space was short, and leaders that keep changing would each wait again.

**Cost.** If a target is dropped during a save's last tasks, the save takes one fetch and up to two ticks of 0.1 s longer. Nothing changes without such a fault.

**Test.** `a_save_gets_its_third_replicas_although_a_worker_is_paused` in `tools/reproductions/replicas.py`, and `crates/control/scheduler/tests/faults/third_replicas.rs`.
