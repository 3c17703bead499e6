# Which workers may use any path by default

**Problem.** Bug 1535, found by reading the manual. A worker on loopback without `--allow-path` let any holder of `client.pem` read all of its user's files.

| Option | Result |
|---|---|
| No worker has a default path | `run`, `cluster up` and `node --open` read no file until they get a new flag. Their callers are the user, or are declared to be trusted |
| Only `node` loses the default | `cluster up --credentials`, which the manual advises for sharing, stays open |
| **A worker with certificates has no default path** | Chosen. Certificates are the only keys that tell a client from a worker |

A local key can be read only by its owner, and lets its holder act as a worker anyway. The cost is one flag for a shared cluster on loopback, which several of our test fixtures needed too.

## A gateway's tables

Bug 1520 came from the opposite mistake. Release 0.3.1 confined each of a gateway's tables to its own path, but a statement still opened all files by its first table's rules. Each data file is now opened by the rules of its own table.
The union of the tables' paths would have been simpler, but would accept a link from one table's folder into another's.
