# Taking the sample data generator out of the plan

**The problem.** `tidewater scans save` generates the benchmark's input on the workers, because 1.1 TB cannot pass through
one client. It did so as a second variant of the physical plan. The plan's validation, the operators and the client
therefore all depended on a test tool, and each had a branch for it.

None of the rejected options was built.

| Option | Outcome |
|---|---|
| Generate in the client, and upload | Rejected. It does not scale to 800 workers |
| Make the generator an input format, and copy it with a query | Rejected. The files would get the result writer's layout, so the benchmark's input would change, and old timings could not be compared |
| Run a separate program on each machine | Rejected. It would need its own placement, replication, retries and commit |
| **Let the program register an extension with its executors** | Chosen |

An extension is a name and one function, which runs an attempt with the same services that a query's task gets. A job's
plan names its extension, if it has one. The command line registers the generator, and no crate of the engine depends on
it any longer. The job is still scheduled, retried and committed like any other.
