# Bugs at the door

| Found by | What happened | Cause | Test |
|---|---|---|---|
| A siege during a rollup | A leader reached 66.7 MiB, and later 64.5 on two cores | See [the steps](../trust.md) | `a_leader_under_siege_finishes_its_jobs_within_its_cap` |
| A link in the folder of a gateway's table | The error named the columns of a file outside the allowed paths | Files were judged after their columns had been compared. Now all reading goes through the guard | `the_gateway_serves_over_tls_and_a_crowd_keeps_nobody_out` |
| Review | 256 silent connections would have shut a gateway's port for 20 s at a time | A full port accepted nobody. The oldest that has shown no token now makes way | The same |
| Review | A missing file behind a link would have told whether a path exists elsewhere | The text of the path decided which error to give | `no_link_or_dots_lead_out_of_the_allowed_paths` |
| Review | A plan that named a pipe would have held a task for ever | Opening a pipe waits for a writer | The same |
| Review | A tiny split size could ask the leader for billions of tasks, and a deep expression for any amount of stack | Neither had a limit | `a_plan_that_is_too_deep_or_too_large_fails_its_job` |
| The `index` target | A stored index with a sound checksum could give a stretch longer than its run | Its order and its end were taken on trust | The `index` target |
