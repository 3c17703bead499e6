# Where the time goes on 800 workers

**The questions.** What is the number now, and where does its time go? It was 54 s with two machines lost, and 68 s with the leader lost. The target is 35 s for the worst of three
bad nights. `120d17b` once took 41 s on other machines, so have we regressed? No build since 0.3.0 has run at this size.

**The smallest cluster that answers them.** 200 machines of four cores, each with four workers of 64 MiB, and 38.4 billion rows (1.1 TB) in two replicas. The exchange's topology changes above about 200 workers,
and the tail of a stage grows with the number of machines, so fewer would answer another question. The 40 TB night needs 800 larger machines, which cannot be had.

**The prediction, written first.** The cost model gives 28 s, and was 44% too low here before. The compact shuffle moves a third fewer bytes, and the merge was bound by the network. So we expect 42 s for a clean night and 52 s with the leader lost,
against 55 and 68 s for 0.3.1. We expect `120d17b` to be no faster than 0.3.1 on the same machines.

**Written before the second visit.** The first showed two faults of the planner, and our own script spoiled its comparison. With both mended, the new build has 0.3.1's plan, so we expect equal clean nights. We expect a loss to cost less.

**Written before the third visit.** At half the size, the compact shuffle with a reduce-side merge took 0.89 of the plain one's time, so the planner now chooses it. Does that hold at full size, and with losses?
We expect 52 s for a clean night and 60 s with the leader lost, if 0.3.1 takes about 68 s again.
