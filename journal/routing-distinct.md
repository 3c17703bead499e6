# Who sends what to whom

**The problem.** Combining erases a hot key from a sum but not from a distinct count, and a set of shipments for the hub
would be nearly a third of all the data. See [run-format.md](run-format.md) for how these were timed.

| Plan | Sent | Seconds |
|---|---|---|
| **Each row once, by its shipment, carrying its measures** | 8.9 GB | 13.8–16.1 |
| Each row once, by its shipment; measures combined at the map | 10.6 GB | 25.8, 25.7, 26.2 |
| A pair of group and shipment for each grouping set, as general engines do | 16.5 GB | 36.6, 45.2, 41.9 |

Combining at the map sends *more*: routes and customers have long tails, the tables overflow, and a partial is larger
than the 6 bytes that a row's measures take. All three remain, because each wins somewhere, and the planner chooses for
each job from its sample: the second when the groups are few, the third for a column with few values. A value that is
too common to route by goes as pairs while the others go by value, and a NULL is not sent at all.

**No sets anywhere.** When a shipment's rows are together, they are visited one after another. A group has seen this
shipment exactly if it was the last one that it saw, so one word in each group does the work of a set. A hash set of
pairs for each sheaf was the first idea. It would have been a fourth, fifth and sixth table lookup for every row.

With the hub at 30%, the busiest worker receives 1.00 to 1.05 times the median.

## Pull, not push

Pushing rows to their reducers as they are mapped would give large writes and reads. But a dead reducer then takes a
part of every split with it, and all the input must be read again, unless each mapper also keeps a copy, which is a
second write of everything. Even without that copy, push [was no faster](three-alternatives.md). Merging while mapping
can also be done by pulling:

| | Sent | Seconds |
|---|---|---|
| **Direct: reducers pull from the map's runs** | 8.9 GB | 13.8–16.1 |
| A level of merges, running while the map does | 14.4 GB | 31.2, 23.6, 36.0 |

So on a small cluster, merging while mapping loses. It is there for clusters too large for a direct exchange.

A reader first asks each source for its sizes. That round trip was meant only to check coverage, but it also lets the
reader plan all its transfers, keep them in order, and size its sheaves from facts and not from the plan's estimates.

## On separate machines

At `5a78843`, on 4 one-core VMs with their spare memory locked away, from a cluster table of 192 million rows (20 times
the caps): 19.95 and 20.45 s, at most 49.9 MiB, and the second's digest equal to the reference. The map took 2.4 s and
the distinct stage 15, for 900 MB into and out of each worker. With about 5 s of that for counting, **a byte on the wire
costs about 11 ns of a core there**, so the wire is half the job with one level and would be two thirds with two.

That prices any further packing. Sorting shipments and coding every lane by its frequency might reach 18 bytes, which
would save 70 ns a row and by estimate cost as much. The two cheap tricks in [run-format.md](run-format.md) would save
about 45 ns for each level at a cost of about 20. They were [tried next](compression.md).
