# A damaged or missing log

**Problem.** One flipped bit in the first record made a lone worker found a new cluster, which deleted its intact table
files. The reader stopped at the first bad record and treated what came before as an old disk. That is sound only if
something comes before, and if other workers can supply the rest. A lone worker with a bit flipped later in its log went
back in time instead, and would delete the files of the tables that it had forgotten.

## Telling corruption from a torn tail

| Option | Verdict |
|---|---|
| A bad record with a good one after it is corruption | Only reasoned about. It misses damage to the last record, and a file that was cut short |
| Also inspect the last record for unwritten sectors | Only reasoned about. It depends on the file system, and still misses a cut |
| Keep the fsynced length in a second file | Only reasoned about. It needs an fsync of its own, and must be replaced together with the log |
| **Keep the fsynced length in the log's first 16 bytes** | Chosen. It is written after each fsync and is carried to disk by the next, so it can lag but never lead |

In a small benchmark of 400 appends of 300 bytes, on a heavily loaded machine, the median append and fsync took 0.25 ms
without the watermark and 0.28 ms with it. Because the watermark can lag after a power cut, damage to the very last
record at that moment still passes for a torn tail.

## What the worker then does

Refusing to start is the safest, but a worker with peers should heal by itself. Always joining under a new id was
rejected too: two workers could not admit one, and a new id must fetch all its copies again. So a worker keeps the good
prefix when that names other members, and takes a new id only when it does not.

Either way the catalog that it later sees may be wrong about its files, for example when every log was damaged. Teaching
the file collector which files to doubt would have needed state that outlasts restarts. Hard-linking the files into
`quarantine/` needs none, and holds whatever the cluster decides. The price is disk space that only an operator frees.

A worker that discards its log on purpose, because it was removed, does not quarantine, or every such return would pin a
whole disk. Its collector instead keeps any copy of a table's file until two holders are up.

## Marking the cluster

The folder's mark is written after the first log write. Written before, a founder that crashed in between would wait
forever for a cluster that never existed. A table file could in principle arrive before that write, and files can be
copied between folders by hand, so each file's name carries the cluster too. A worker without a log sends the cluster's id
when it asks for admission. Founders and other clusters ignore such a request.
