# Attempts that start again, and refills

**Problem.** Bugs 1111 to 1116 had one cause. When a request outlived its job, what continued it began with only a part of its state. A successor had the
claim and no record, a forgotten attempt had lost its revocation, and a refill had neither the request's time nor its order.

**The rule.** Whatever continues a request takes its state from the catalog, and whatever the catalog does not know is refused.

| Option | Why not, or why |
|---|---|
| Let the successor use the old job id | Workers name files and runs by it |
| Count revocations, and let each attempt show the count that it began with | It needs a claim that outlasts its last attempt, and the list of committing attempts stays |
| **Let only a listed attempt commit, and claim only once** | Chosen. Forgetting an attempt is then safe. Every swap claims, which removes the claim that a job's acceptance made |
| Let `job cancel` look again after a lost race | It could chase the request for ever |
| **Revoke first, and then look for the job** | Chosen. A revoked request cannot move |
| Refuse a refill that reads the clock | The manual says that it works, and it leaves bug 1116 |
| Keep the time and the order in the receipt | Release 0.3.0 parses its name, and S3 has no extended attributes |
| **Keep `now()` with the job's outcome** | Chosen. The outcome has the log position already, so a refill is an ordinary late delivery |

A job that was itself the repeat of a forgotten request records no time. Its refill would otherwise get a rank above the requests that followed the first try.
