# Addresses of two clusters

A client took the first leader that answered. With a worker of another cluster in its list it sometimes read that cluster's
table, and exited with code 0. It could also change cluster during a retry. Every cluster numbers its workers from `w1`, so
a data connection did not notice either. The handshake already carried the cluster's id, but clients sent none and checked none.

| Option | What goes wrong |
|---|---|
| Stay with the first cluster that answers | The answer still depends on a race |
| Follow the majority of the addresses | Two addresses have no majority, and a wrong list goes unnoticed |
| Wait for every address | A frozen worker accepts the connection and says nothing, so each command would wait 15 s |
| Wait a fixed time for every address | Short is a race on a loaded machine, and long is paid by every command while a worker is frozen |
| **Wait 2 s only for addresses that the answering cluster does not list, and 100 ms for its own members** | Chosen |

A stranger's address is not in our cluster's list, nor ours in the stranger's, so whichever answers first waits for the other.
The exception is a stranger that has taken over the address of one of our dead members and needs over 100 ms to answer. The
command then goes to our cluster, which is the right one, without an error. A dead member that is named differently than it
advertises itself, and that does not refuse connections, costs each command 2 s. A pinned client skips the comparison.

The times were reasoned and not tuned. A worker that has not joined a cluster yet is refused, since it could join any while
the client's connection to it is idle.

A local cluster's id is read from the marks in its data folders. Saving it in `cluster.json` was rejected, because it would go
stale when every folder is wiped and the cluster is founded again.
