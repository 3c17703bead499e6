# Three losses and holes that no safe default removes

Bugs 1158, 1906 and 1907 stay open. This entry asks of each whether another default would remove it. Nothing here was built.

## `recover` from volumes that were rolled back together (1158)

By default `recover` exits with 0 only if the logs suffice without any one of them. With two rolled-back volumes it can still be wrong.

Take any set of folders for which it exits with 0, as they are at time 1. In one history the cluster never runs again. In another it confirms a save at time 2, and all of those folders are then rolled back to time 1.
`recover` gets the same bytes in both, so **no rule that ever exits with 0 without the operator's word is right in every history.** The only question is how many rollbacks it tolerates.

| Default | Why not |
|---|---|
| Always need `--not-rolled-back` | A flag that every recovery carries is typed without thought, and then says nothing in the case of one rollback either |
| Tolerate two | A cluster of three could never exit with 0, and three rollbacks would be the next bug |
| A witness outside the cluster | It is a new dependency of every save, and a feature. It can be rolled back too |

Every success prints the assumption that it made. The expected failure is in `tools/reproductions/vouching.py`.

## A wrong `--trust-disk` (1906)

This is no default. Without the flag, a member whose disk may be old waits, and nothing is lost. The flag is the operator's statement of a fact that the survivors cannot check: if they could, the member would not be waiting.
Removing it would leave a cluster that has lost the other members' disks with only `recover`, which needs the same statement. What drives operators to it is [bug 137](bugs/bare-majority-reboot.md), a hang, whose remedy is the witness above.

## What a key allows (1907)

| Hole | Why no default closes it |
|---|---|
| A client's certificate reads every table, whatever the gateway grants | A client plans its statement and reads replicas itself, so the cluster has no user to check. Restricted users get a gateway's token and never a key, and that is the default |
| A local key is also a worker's key | Only the user who owns the workers' processes and folders can read it. A second key would keep nothing from that user |
| A worker on loopback without certificates may use any path | Its callers are that same user, or were declared trusted with `--open`. [With certificates it has no default path](default-paths-of-a-worker.md) |
| One certificate cannot be revoked alone | That needs a replicated list and a command, which is a feature. All keys can be replaced without an outage |

In none of these does a party get what the [threat model](../docs/operations/security.md#the-threat-model) denies it.
