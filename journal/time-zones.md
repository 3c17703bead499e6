# The session's time zone

**The problem.** Every instant was read in UTC. A night's totals by day are wanted by the local day, and the only way was to write
`AT TIME ZONE` around each use of a column.

Only the last option was built.

| Option | Outcome |
|---|---|
| Turn each instant into local time as it is read, and compute with that | Rejected. When the clocks go back, two instants become one value, so `min`, `max`, DISTINCT and durations would be wrong for an hour each year |
| Send the setting to the workers, as DataFusion's configuration does | Rejected. Every cast and function would need it, and pruning and constant folding too |
| **Put the zone into the Arrow type of each instant, when the query is planned** | Chosen |

Arrow's and DataFusion's functions already use the zone of a type, so only our own casts had to learn it. The workers have
no setting, and a plan in UTC is the same as before. A time that the clocks skip or repeat gets the offset from before
the change, as in Java.

The zone is kept in a thread-local variable while a statement is planned. Passing it would have added an argument to most rules of
typing, and a planner process plans one statement on one thread.

33 expressions are compared with Spark in `America/New_York`, on instants around both changes of 2024. We expected the skipped and repeated hours
to need several rounds, but all agreed on the first run.
