# The default failure domain

**Problem.** The default was the host's name, and each container has its own. Three containers on one machine confirmed three replicas, with no warning.

| What names a machine | Verdict |
|---|---|
| `/etc/machine-id` | A container has none, or its image's, which is the same on every machine |
| The firmware's UUID | Only root can read it |
| The host's name, with the boot id stored beside it to merge domains | Readable names, but a new field in the log, and a worker's domain would depend on the other workers |
| **The kernel's boot id** | Chosen. Every container of a machine reads the same one, without privileges |

**Reboots.** The name changes at each one. A worker already corrects its record when it restarts in another domain, and is not up until it has. So a machine can have two names for a while, but only the new one has workers that take replicas.
One place counted workers that are not up: the confirmation that a save's log entry is in two domains. A worker with the old name and its neighbour with the new one would have passed it. It now counts only workers that are up.
`recover` can also see one machine under two names, which only makes it more cautious.

**Queries waited for a name.** With all workers on one kernel and one down under its former name, the cluster seemed to have two domains, and a plain query failed after waiting 60 s for the second.
A result that is not saved now has one replica while the live workers are a majority and share a domain, as it would once that worker was back. It needs two again as soon as a second domain is up.
Never requiring two would be simpler, but a holder's death just before a job ends would then leave one replica in any cluster. Saves wait as before.

**Stored clusters** change their names at their first start. If three domains become one, the tables keep their three replicas, and new saves are refused. Local clusters and Spark's workers state their domains, so nothing changes for them.

**Cost.** Virtual machines that are resumed from one snapshot of their memory [share a boot id](bugs/early-control.md), and now refuse to save until they are given domains. Their boot times differ, but so do those that two containers
compute before and after the clock is set, and that mistake would be the unsafe one.
