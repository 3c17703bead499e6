# Waiting for slots, or preempting

**The problem.** In [a long night](long-night.md), the rollup started 1,052 of its 1,867 splits again while three smaller statements ran beside it. The guess was preemption after 200 ms.

## How it was measured

`bench/spot.py`'s night `shared` ran on one busy machine: 8 workers of 4 slots, 100 million rows in 350 splits of 8 MiB, a reduce-side merge, and links of 2 MB/s. The store sent 125 KB/s on
each connection, so that a split took 16 s, against 18 s in the long night. The three other statements each had a tenth of the rows. The store counted each chunk that it sent, because its log leaves out
a response that is cut off. Alone, the rollup took 315 s and 2,918 MB. *Waste* is what it took beyond that. Every answer was exact.

**The guess was right about the restarts.** The rollup repeated nothing alone, and a quarter of its splits beside the others. The leader's trace showed the cancellations when a statement arrived, and again at each of its later stages.
With splits of 4 s there were few of the second kind, since they come at a fixed rate while a statement lacks its share.

| A job that lacks its share | Splits started again | Running attempts preempted after the arrivals | Waste, MB | The rollup, s | The others, s |
|---|---|---|---|---|---|
| Preempts after 200 ms | 89, 87, 104 | 60, 64, 75 | 229, 196, 142 | 390, 390, 385 | 72 to 82 |
| Waits for a tenth of its run time | 57, 67 | 35, 34 | 121, 190 | 380, 385 | 74 to 84 |
| Waits for a quarter of it | 46 | 25 | 142 | 371 | 79 to 86 |
| Waits for a tenth, and longer the more of its share it has | 57, 53, 63 | 29, 21, 34 | 152, 197, 145 | 384, 377, 380 | 78 to 91 |
| **Waits for the other's tasks to end, if they are short beside its own run time** | 31, 25, 27 | 1, 0, 0 | 57, 70, 65 | 382, 375, 378 | 82 to 89 |

The second and the fourth are the commits "control: let a long job wait for free slots before it preempts" and "control: try waiting longer the more of its share a job has".

**The wrong guess was that any longer wait helps.** It halved the preemptions and saved few bytes. The youngest attempts are those that took the waiting job's slots, so they age while it waits, and each then loses more.
A job should either preempt at once, or wait until the slots come free.

## The rule

A job waits if it has had slots for at least twice as long as the tasks of the jobs above their shares take, and those take at most 30 s. After twice their time it preempts all the same, and then takes several slots at once.
A short job always preempts after 200 ms, and so does any job beside tasks whose length is not known yet.

**The cost** is a tenth of the smaller statements' time here: 85 s against 77 s on average. A link that limits the night should give some of that back, but here only the store's connections were limited.

## What is left

- A statement that has just arrived has no run time, so it preempts for up to a third of the slots. That is all of the remaining waste. The tasks that were queued on those workers are cancelled too, and count as started again.
- The waste here was 5 to 8% of the input, where the long night's was 27%. That night's downloads ran further ahead. So the bytes are confirmed in kind and not in size, and the rule has not run on separate machines.
