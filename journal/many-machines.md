# What a hundred machines taught

**The problem.** Until now the exchange had been chosen by a timing model and on loopback. The figures are in
[the benchmarks](earlier-benchmarks.md#many-workers), and every run is in `journal/nights.jsonl`. The losers are `f612d7b`
and `463143e`, behind one switch.

| Question | On 61 one-core VMs | So |
|---|---|---|
| A request for each run, or for each worker? | 72–84 s against 9 | This is the first failure of the design, and it shows at 61 already |
| Split hot keys? | Pairs routed by key took 38 s, and the hub's reducer got 3.6 times the median. By key and value, 19. Rows by value, 9 | Rows by value |
| More levels? | Each costs 3 to 4 s of 9, less what larger transfers give back | Direct for as long as the connections fit |
| Replicate runs? | The copy alone costs 2 to 3 s of 9, every night. A loss costs 13 to 20% | Recompute |
| A 20 ms round trip | Direct 11 s, two levels 14–16 | Every level waits for it again |
| 1,000 disk operations a second | Direct 16 s, two levels 10 | The one case that the planner gets wrong |

The replicated runs were only written, and recovery did not use them. That was enough: making them costs more than all of
recovery does.

## Requests, not bytes

**A wrong guess: that only bytes count on these machines.** [Compression](compression.md) took a sixth off the bytes and
nothing off the time. The naive exchange showed what else there is: it sent the same bytes in over 20 times the requests, and
each source of each task cost about 5 ms. That is the price of several hundred kilobytes. Half of the requests only asked
for sizes.

| Change | Commit |
|---|---|
| A reducer asks each source about its next 32 ranges at once, and keeps the answer. Runs never change, so it stays true | `40d117b` |
| A transfer's header and chunks leave in full packets | `40d117b` |
| The planner gives each slot fewer ranges when each costs many requests | `c7915b2` |

Alternately, on the same machines and data: 8.1, 8.0 and 8.1 s before, and **7.4, 7.3 and 7.3 s** after. With two levels,
once each, 9.8 and 9.5. The three were timed together, so their shares are not known.

**Another wrong guess: that tasks sat waiting for the network.** One profile showed a machine a quarter idle, and more
read-ahead was ready to be tried. But during the reduce itself the core was idle for 5% of the time: 40% went to the
engine, 37% to the kernel and 17% to the hypervisor. It was not tried.

## Memory

A worker peaks 4 to 7 MiB higher on these machines than on loopback. Its heap has holes between transfers of different
sizes, and more of the program has run. Three levels reached 59 MiB of 64, and the rollup with small jobs beside it 60.6.
Nothing passed the cap, but that is too near. A merge now leaves room for the holes, and a DISTINCT reduce has a smaller
combiner (`dcb2dc7`). On 61 machines the rollup then peaked at 52. Giving the program's pages back after every task
was tried too, and saved nothing: the next task brings them in again.

## The busiest worker

After a fault, nothing used to hold a fast worker back, since time seemed to be all that counted. On 21 machines it then
received 1.59 times the median. In the timing model, keeping the limit costs at most 0.4 s of 47 (`a2a9937`), and on 100
machines the worst was 1.34.

## What would halve the bad night

1. **Send half the bytes, for nothing.** The wire is over 40% of a direct night here, and more of a grid's. Compression
   finds a sixth, and spends all that it saves. A real network card would do more than any code.
2. **Let a merge pass rows on unopened.** It unpacks, hashes, packs and sorts every row only to cut a part more finely,
   which with its hop makes the grid 1.5 times as slow as a direct exchange.
3. **Keep the readers of a lost run going.** They are cancelled, and start again once it is remade. Handing them its new
   holder would save about a task's time of the 4 to 5 s that a loss costs.
