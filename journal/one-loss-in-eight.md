# What a loss costs eight workers, and why stored input became slower

## One worker of eight

The rollup takes 11.6 to 12.3 s on eight workers of 64 MiB, and 15.2 to 16.6 s if one is lost at 60%. The target was 1.5 s more. We drew each worker's attempts from the leader's log.
The machine's disk was busy, so this pair of nights took 20.8 and 25.1 s.

| Where the 4.4 s went | Seconds |
|---|---|
| The map was slower, before any fault. Its first tasks took 1.45 s in place of 0.55 | 1.8 |
| Every reader waited until the worker was suspected | 0.55 |
| Its 24 splits were mapped again, with all seven slots busy | 1.4 |
| The later stages had seven slots | 0.6 |

The first row is no cost of the loss. The yardstick starts the bad night 0.6 s after the clean one, whose 6.8 GB of runs are then being deleted on the same file system. That is the likely cause,
since all eight first tasks ended together. We did not confirm it.

**After the suspicion no slot is idle, so no schedule gains more than the 0.55 s.** With 6 s of map in a night of 12, mapping again takes 6/7 s, and the remaining 4.8 s take a seventh longer.
That is 1.55 s even if the loss is known at once. A shorter wait for the suspicion would also suspect more healthy workers, and we left it. What could help is to map again only for the ranges that
are unfinished, but at 60% that is nearly all of them.

## Stored input

Clean nights on a cluster table had become [7 to 16% slower](ending-under-steady-losses.md), and we suspected the splitting of the last wave. On the time line of 48 workers, the split tasks ended
about when whole ones would have. But four workers ran nothing at the end. They had only helped with other workers' splits, over the network, so their maps took twice as long and they were
[taken for weak](placing-by-speed.md). The group stage then had 48 tasks for 44 slots, and needed a second wave.

A map that reads remotely no longer counts towards its worker's pace.

In two nights before that change, three workers were left out each time, and the group stage was split. In the night that we drew after it, none was, and the stage had 48 whole tasks. The times do
not show a gain: 41.9 and 36.2 s before, and 41.0 and 37.9 after, with lightly optimised builds on a busy machine. So it is not proven that this was the whole slowdown.

## Steady losses that take the runs

With one of 20 workers replaced every 1.25 s, which is 58% in a clean night's time, the job ended, exact, after 5.1 times as long. At one a second it had done 58 distinct tasks when it was given up at 3.5 times.
Both nights ran about 1,190 map tasks for 240 splits. Whoever maps again holds more runs, and so loses more in its turn. Two remedies are untried: mapping again only for the unfinished ranges, and
giving recomputations to the workers that hold the fewest runs.
