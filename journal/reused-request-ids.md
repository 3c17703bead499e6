# A request id reused for another request

**The problem.** A job's id was the hash of its request id, and nothing else was compared. The same id with other SQL and
`--save b` printed "Saved as b" although no such table existed. The nightly script, run again after late files had arrived,
exported the old totals. Both ended with exit code 0.

## What to compare

These were weighed on paper.

| Option | Outcome |
|---|---|
| Compare plans | Honest retries differ: in `now()`, in the workers that are up, and in the hash seed |
| Hash the request into the job's id | A changed request would silently run as a second job, and `job show --request-id` could not find either |
| Let the client compare with the job's report | Reports are forgotten after 256 jobs, and two clients could race |
| **Keep a fingerprint in the catalog, and compare when the log entry is applied** | Chosen. It takes 40 bytes for each of the 8,192 remembered ids, and every leader gives the same answer |

The fingerprint has a digest for each part of the request, so that the refusal can say which part differs.

## When an input is the same

- **Files.** A digest of all the listed files refuses a retry whenever an unrelated partition arrives. A digest of the
  files left after pruning refuses a retry of `WHERE day = current_date` after midnight. Both are kept, and either may match.
- **Cluster tables.** Comparing only the name would repeat the bug with late data that comes by `table put`. So the version is
  compared, and the version that the job itself published also matches. If somebody else has replaced the table, an honest
  retry cannot be told from a rerun that wants new totals, so it is refused, and the message says how to follow the old job.
- **An input that is gone** matches, as it did before: there is no newer answer to miss.

`--output` is not part of the request. The client exports the job's result on every try, so a new folder gets right rows.

## Related bugs

- When planning failed, the client followed the existing job. So a late file with other columns, or SQL with a mistake,
  also gave the old result. Now only a matching fingerprint does that.
- A folder in S3 belongs to a job's id. Without `--cluster`, other SQL under the same request id ran, found the folder whole,
  and left the old files in it. The `_STARTED` marker now identifies the request too.
- The audit told two runs of one request apart by sending different SQL, which is now refused. Its rows carry `now()`
  instead, and the sending is found from that time.
