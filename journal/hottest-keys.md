# The hottest keys

**The problem.** Whoever looks at a slow night wants to know which keys are hot, while the job runs and afterwards. The
report goes in the replicated log, and the rollup must not pay for it.

| Option | What goes wrong |
|---|---|
| The planner's sample alone | It reads the starts of at most 16 stretches of the input. In the test, a key with 40% of the rows is all at the end of the one row group |
| A sketch of heavy hitters in each map task | Work for every row, in the stage that sets the time. Not built |
| Counts from the group tasks alone | Nothing to show until the end |
| **The sample until the job has succeeded, and then the counts** | Chosen. Each entry says which it is |

The counts were there already: every group carries its number of rows, for the receipt. A group is completed by just one
task, so the five largest of each task's five largest are exact. They are taken at a task's first acceptance, as its rows
are. A group costs one comparison, and a key is put into words only when it enters the five.

The rollup of 24 million rows on 4 workers of 64 MiB, on a heavily loaded machine, before and after (`6abda3a`):

| | Before | After |
|---|---|---|
| Workers' CPU time, median and range of 9 | 6.1 s (5.4–7.3) | 6.0 s (5.2–7.4) |
| Program text resident in a worker afterwards, 12 workers | 12.0–12.4 MiB | 12.7–13.1 MiB |

We had expected it to be free. It is in time, as far as this can tell, but the workers map 0.7 MiB more of the program,
most likely Arrow's code for formatting a value.

On that input the sample named the same five keys in the same order. It put the hub at 7,228,535 rows, of a true 7,205,024,
and was furthest out on the fifth key, by 1.8%.
