# Why the link is idle on the rented night

`bench/rented.py` with 48 million rows on four workers, before the compact shuffle. Each link carries 59 MB/s. These are single runs on a busy machine, with the link sampled twice a second. Nothing was changed.

| Slots, and memory | Link busy in the map | In the distinct stage | Time over the link's floor |
|---|---|---|---|
| One, 256 MiB | 59% | 62% | 1.80 |
| One, 1,024 MiB, where nothing spills | 73% | 67% | 1.54 |
| Four, 400 MiB | 70% | 75% | 1.46 |
| Four, 1,800 MiB | 88% | 77% | 1.32 |

- **The map** keeps the link at 96% until the run memory is full. The disk's rate then equals the map's output, and the two take turns: a spill waits for an eviction, and the downloads wait for the spill.
- **A distinct task** has one span at this size, so it fetches and then counts. Only other slots fill that gap.
- About a second goes to planning, and another to the last stage, which is a seventh of so short a night.

Fetching across the ends of tasks was not built. At the true size a range has ten spans, within which the fetcher already reads ahead, so this night overstates that gain. Evicting from the first spill on,
when the plan expects the runs not to fit, would use the disk during the map's first four seconds. That is the first thing to try. The target of 90% is missed.
