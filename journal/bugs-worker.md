# Bugs in the worker process, the network and the store

| Found by | What happened | Cause | Test |
|---|---|---|---|
| 150 callers on each service that announced a 1 MiB frame and stalled after 900 KiB | A worker capped at 64 MiB reached 160 MiB | Each shuffle request was limited, but not their sum. Every server now takes a large frame's room from a shared allowance before it reads it | `garbage_and_stalled_frames_neither_stop_a_worker_nor_breach_its_cap` |
| Filling all five workers' disks in the middle of a rollup | The job was still running after 70 s | Four workers were benched. The last cannot be, and it spread its failures over dozens of tasks, each with its own retries. Retrying the most-failed task first ended it after 28 s | `a_job_fails_soon_when_every_disk_is_full` |
