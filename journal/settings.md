# One definition for flags, variables and the file

**The problem.** A settings file usually brings a second list of every setting, which drifts from the first.

| Option | What goes wrong |
|---|---|
| A struct for the file, merged with the flags | Every setting, default and check is written twice |
| Turn the file's values into the flags' defaults | To clap a default is not a given value, so `--save` would still demand `--cluster` |
| Turn them into variables | The processes of a local cluster would inherit them |
| **Parse once to see what was given, and add the rest to the command line** | Chosen |

These were weighed on paper. A setting is any flag that has a variable. That one rule keeps out of the file what belongs
to a single call, such as `--request-id`, and `--trust-disk`, which must never be left on.

## A script that is safe to retry

A request id names one job for good, so a retry after a failure needs a new one, and a retry after anything else needs the
same. The scheduler's own try number cannot serve, since it also grows when only the client died. So the script numbers
its tries, and asks the cluster which have failed.

The first draft learnt each try's id by submitting it with `--detach`, and then looked at its state. A job that failed
between those two calls would have passed for an old failure, and one run could have used up every try. `job show` now
takes `--request-id`, so the script can look without submitting.
