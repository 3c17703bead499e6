# Towards twice the limit on 800 workers

**The question, written first.** On 66 machines, with a third of the rows for each worker, the new shuffle and scheduler took 0.6 to 0.8 of 0.4.0's time. Gains have [vanished at the full size](where-the-time-goes.md) before.
Does the worst of three bad nights take 0.7 of 0.4.0's on 800 workers, and where does its time go now?

**The smallest cluster that answers it.** 200 machines of four cores, each with four workers of 64 MiB, and 38.4 billion rows in two replicas. The tail grows with the number of machines.

**The prediction.** If 0.4.0 again takes 62 s clean and 74 s at worst, the new build takes 44 and 51 s. A compact shuffle is no faster.

## The answer

**The worst of three bad nights took 45.8 s, against 66.2 for 0.4.0. That is 0.69, which only just meets the target, and misses the aim of 36 s.** A clean night took 35.1 s against 55.1, and the limit is about 18.
Each figure is one run, and 0.4.0's own nights vary by 15 s. By the means of the bad nights, the ratio is 0.71.

These are seconds from the command's start to its saved output. The builds took turns on the same folders, and all workers were restarted before each night but the first. The new one was `2c64c1ce`, in a cluster that was not finalized.
A lost machine was paused for the rest of its night, at the same share of its build's clean night. The two of a pair were chosen to share no file, since two replicas do not survive that. All eight results had the reference digest.

| Night | 0.4.0 | New | Ratio | The loss came after | Cores that the host took, core-seconds a machine |
|---|---|---|---|---|---|
| Clean | 55.1 | **35.1** | 0.64 | | 11; 7 |
| Two machines lost halfway | **66.2** | 39.5 | 0.60 | 28; 18 | 19; 11 |
| The leader's machine lost halfway | 59.8 | **45.8** | 0.77 | 28; 19 | 17; 14 |
| Two machines lost at three quarters | 50.8 | 40.1 | 0.79 | 41; 26 | 9; 10 |

No worker passed 53.9 MiB. No task of the new build ran out of memory, and seven of 0.4.0's did.

## Where the time goes

| Resource of one machine | The night needs | The machine gives | Seconds |
|---|---|---|---|
| **Cores** | 66 core-seconds, [as counted before](where-the-time-goes.md#where-the-time-goes) | 3.7 | **18** |
| Link | 4.3 GB each way | 284 MB/s | 15 |
| Cores, as really used | 89 core-seconds: 55 by Tidewater, and 34 by the tunnels and the kernel. 0.4.0 used 99 | 3.8 | 24 |

Times below count from the first task, which came after 1.5 s. A machine has finished a stage when its last task there has succeeded, so repeated work counts too. The three figures are half of the machines, 90%, and the last.

| Stage | 0.4.0, clean | New, clean | New, the leader lost | Why the last were last, in the new build |
|---|---|---|---|---|
| Map | 8.2, 34.2, 36.5 | 5.7, 6.5, 8.3 | 7.0, 8.6, 20.9 | Machines that lost 30% of their cores to their hosts; the lost machine's splits |
| Merge of the distinct values | 33.4, 34.6, 43.3 | 28.9, 30.0, 30.2 | 38.1, 38.3, 38.5 | Nearly all machines end with a share of the late owners' parts |
| Distinct | 37.7, 41.7, 50.9 | 29.8, 31.2, 32.0 | 39.9, 41.0, 41.9 | More work: they had larger parts, with 40 ranges against 33 |
| Merge of the groups | 43.6, 46.8, 52.9 | 31.3, 31.8, 32.3 | 41.3, 41.6, 42.0 | Waiting for those |
| Group, with saving | 52.9, 53.2, 53.3 | 33.2, 33.3, 33.4 | 43.1, 43.2, 43.3 | By 0.1 s |

**The long tail of the distinct stage fell from 9.2 s to 0.8.** This is the new build's clean night.

| Seconds | Mostly | Tidewater computes | Tunnels, kernel and waiting for the disk | Taken by the host | Idle | Sent, MB/s | Slots in use, of 4 |
|---|---|---|---|---|---|---|---|
| 0 to 6 | Map | 60% | 19% | 4% | 17% | 22 | 3.9 |
| 6 to 20 | Merge | 34% | 39% | 6% | 21% | 230 | 3.8 |
| 20 to 30 | Distinct, and the repeated merges | 50% | 28% | 6% | 16% | 139 | 3.6 |
| 30 to 33 | The last two stages | 14% | 21% | 5% | 60% | 46 | 1.3 |

| A slot in the | Runs | Waits with its window full | Waits for its last transfers or for sizes | Waits for its own disk |
|---|---|---|---|---|
| Map | 76% | | | 24% |
| Merge | 34% | 50% | 10% | 5% |
| Distinct | 82% | 8% | 7% | 3% |
| Group stage | 22% | 7% | 54% | 17% |

## What each change gave

No change was timed alone at the full size, where a night costs 20 core-hours. These are from 66 machines, or from the scheduler's model.

| Change | By itself | Evidence |
|---|---|---|
| [A wide first window](waits-of-a-merge.md) | The merges' slot time −19% | One night |
| Connecting ahead | −13% more, or nothing | Two nights |
| [Idle slots redo late owners' parts](late-owners.md), and slow owners take nothing else | The night −15% | Modelled |
| Late owners leave the next merges to their row, and a batch closes early | −7% | Modelled |
| Parts that follow speed and free disk | No disk filled here. In the earlier visits some did | No gain in the model |
| [Fewer ranges, and groups merged in waves](encoding-and-topology.md) | Within the noise | One night |
| [A table opened without a confirmed read](before-the-first-task.md) | 0.07 s | One machine |
| A lost SYN repeated sooner | Up to 0.8 s in some nights | Arithmetic |

Together they took the merges from 15,800 slot-seconds to 12,200 here, and the slots' idle share from 35% to 12%. The price is 1,897 repeated attempts and 9% more bytes in a clean night, on cores and links that were idle.

## A compact shuffle lost again

We forced it with `--compress true --merge-on-reducers true`, and **cancelled it after 80 s.** No task ran out of memory any more. But its map took 13 s, its merges ran at 125 MB/s for 25 s, and the distinct stage had mostly ended only at 55 s.
The second option also forces a merge of the groups, in place of the grid. Those merges then held nearly every slot for 25 s and moved almost nothing. Their requests of about 100 KB queued for the serving buffers of
three machines, two of which had lost 28 and 40% of their cores. So the last 25 s say nothing about the encoding. We did not find out why those sources were not judged slow.
On 66 machines it used 15% more processor time than the plain shuffle, for 15% fewer bytes. The planner keeps this plan plain.

## What stands in the way

1. **Processor time.** The cores are busy or stolen for 72% of a clean night. At today's 89 core-seconds no schedule takes under 24 s, and over a third of them carry the network.
2. **The stages use different resources in turn.** The links are idle during the map, and a fifth of the cores during the merge. Fetching in two waves, so that the first overlaps the map, took 15.9 and 18.8 s on 66 machines, against 21.7 and 16.3. That shows nothing.
3. **A lost leader costs 10 s, and two other machines 4 to 5.** The cluster stood still for about 2.5 s. That night's host also took twice as much as in the clean one, and its merges were slower before the loss too.
4. **3 s are serial:** 1.5 before the first task, and the last stage, whose tasks mostly wait for one slow source.

## Wrong guesses

- **The prediction's ratios held,** 0.71 and 0.69 against 0.64 and 0.69. Its seconds did not, because these machines were faster than the last ones.
- **That the compact shuffle was held back by its retries.** They are gone, and it is no faster.

The visits cost 426 core-hours: 238 for this one, 148 for four to 66 machines, and 40 for three to 16.
