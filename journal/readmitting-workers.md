# Which excluded worker to readmit

## The problem

`many_lasting_broken_links_are_found_together` failed at seed 92, with 425 s against its limit of 300. The new way of founding a cluster had changed the seed's random draws, and
it now broke links of about half of 100 workers. One job excluded 56, because some healthy ends of links go too. With under half left, it readmitted the oldest exclusion. That was
usually a faulty worker, so a reader timed out, another was excluded, and the next oldest came back. This went round about every 30 s until the job ended.

## Options

Each was tried alone, on seeds 0 to 99 of that test. Times are virtual.

| Option | Seed 92 | The next slowest |
|---|---|---|
| Before | 425 s | not measured |
| After a wait for a file's silent holders, run the task on three workers at once | 396 s | 235 s |
| **Readmit the worker with the fewest broken links to usable workers,** by the latest check of links | 283 s | 218 s |

The first option was a wrong guess. The end of the trace showed one map task failing on reader after reader, at 18 s each, and that looked like the cause.
Listing the exclusions with the number of usable workers showed the cycle. The first option is in the history, and was removed again.
