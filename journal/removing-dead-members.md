# Removing dead members

## The problem

Every member votes, and a dead one counted until an operator removed it. A fleet whose replacements have new addresses stopped at its 8th replacement of 9, with every machine healthy.

## When to give up on a member

| Option | Verdict |
|---|---|
| One fixed wait | Five minutes lets three losses stop a cluster of five. Ten seconds removes every machine that reboots |
| A declared size of the cluster | It needs an operator at each resize |
| The largest number of live members that was seen | Reasoned through, and dropped. A replacement that joins in the 3 s before the death is declared looks like growth, and that is the usual order |
| **Each join replaces one member** | Chosen. A join is forgotten after a minute without a dead member |

Every member keeps the list of joins, since the leader is replaced too. Nothing is stored, so a restarted member may count a join twice or not at all. That changes only the wait.

## How to remove it safely

Starting a drain was the first idea. But a drain is in the log and cannot be undone, so a worker that came back a second later would exit for good. Giving up is only in the leader's memory.

Removal deletes nothing, and a removed worker offers its replicas when it rejoins. The danger is an autoscaler that takes the removal as leave to destroy the next machine. So a member stays until no file lists it,
and each new holder has had the others verify theirs. Verifying before the move is recorded was rejected: a corrupt holder fetches only from listed ones, and repair would wait for a read that it does not need.
A new holder that restarts forgets what it had left to verify. It has just written its own replica from checked pages.

## What the tests found

| Test | What failed | Fix |
|---|---|---|
| Replacing three members | The replacement was elected, and had never seen itself join | A first list of members counts its learners |
| Shrinking from 16 to 4 | The second step of four took all three holders of a file. The guard rightly kept them, but real machines would have been gone | Holders that stop together wait until repair has copied the file. One worker that stops copies nothing |
| Seed 5936 of the simulator | With many dead and a replacement there was no wait at all. A worker was removed 3 s after a reboot, while it held an upload's files | A replaced member always gets 10 s |
| The simulator's drains | A draining worker that was removed while down took itself for drained, and left with its replicas | It joins again unless its folder is empty |
| Two tests of `cluster remove` | The cluster was quicker than the operator, who got "no worker" | Removing a former member succeeds |

**Wrong guess.** The failed shrink was first put down to the wait growing again once a removal left few members dead. That can happen, so a deadline now never moves later, but it was not the cause.

A removed worker used to rejoin through its `--peers`, which after a turnover are all gone. It now also uses the member that told it of its removal.

## The exact rules

The manual of 0.4.0 leaves out these details.

A dead member's removal does not wait for a file's fourth replica to be replaced.
