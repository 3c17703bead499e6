# Each policy for unequal speeds, switched off

**The question.** Which of [these policies](placing-by-speed.md) guard no promise, and gain under 5%? Each was switched off by itself, in a copy of the scheduler.

**The full-size spot night says nothing.** It takes 1.25 clean nights with all policies, and 1.25 or 1.26 without any one of those tried (two seeds). Ignoring speeds altogether gives 1.29. A slot runs 140 maps
there, so a stage's end hardly counts. The other columns are seconds in the `night` model, as means of three seeds, with 4% of the machines weak.

| Switched off | 48 workers, direct: a fifth of the speed | The same, from 15 s on | 100, reduce-side merge: a third | A fifth | Verdict |
|---|---|---|---|---|---|
| Nothing | 32.8 | 43.5 | 54.3 | 55.2 | |
| Racing a weak worker early | 37.4 | 45.2 | 53.9 | 63.4 | Kept |
| Timing overtaken attempts | 32.8 | 52.1 | 54.3 | 55.2 | Kept |
| Helping an owner that is far behind | 32.8 | 43.5 | 59.7 | 106.5 | Kept |
| The limit on what a fast worker receives | 33.3 | 47.9 | 54.4 | 55.1 | Kept. Without it, one of eight unequal workers receives 1.78 times the median, against 1.38 |
| Leaving the last tasks to others | 34.3 | 44.5 | **48.3** | 55.2 | Kept, narrowly: without it, `a_few_machines_at_a_fifth_of_the_speed_do_not_hold_up_the_others` fails |
| Splitting a stage's last tasks | 33.2 | 43.7 | **47.5** | **49.8** | Kept for late losses, where a test shows it to save over 2 s |
| Holding back a column while a member maps again | 32.8 | 43.5 | 54.3 | 55.2 | **To be removed** |

The last one acts only after a loss. On grids of 8, 100 and 800 workers, with 1% lost at three moments, it changed the mean by at most 0.5%. It is `is_throttled` in `balance.rs`.
Without it the scheduler's tests and 44 of the simulator's pass. But any change to the order of tasks moves every seed, and the 10,000 general ones were not run, so it is still there.

Neither model has links of unequal rates, so the share of runs behind a weak link and mapping again were not judged. On real workers they took 40 s to 21. The sizing of parts and the removal of laggards
have tests of their gain, and were not switched off.

**A lead.** In a reduce-side merge with weak owners, leaving tasks and splitting them each *cost* 11 to 13%. We did not trace that.
