# Late owners

**The problem.** On 800 workers, the last machine [ended the distinct stage](where-the-time-goes.md) 10 s after the median one, and 16 s after nine in ten when the leader was lost. Slots were busy for 41 s of 60.
The [earlier rule](owners-that-fall-behind.md) missed those machines. It wanted under 0.4 of the median's speed, where they had 0.5 to 0.8, and it gave up after any loss.

**The model first.** The timing model had machines of fixed speed, and so no tail. `NightModel::on_shared_hosts` puts four workers on each host, and gives a host a new speed every 40 s on average: one in twenty gets 0.4 to 0.7. It can lose its leader.
With the old scheduler on 800 workers it took 57 s and was busy for 41, with the last machine 9 s late. Its group exchange was then too cheap, and was later given the measured sizes, which adds about 5 s to every night.
`table_of_shared_hosts` prints the figures below. They are means of six seeds on 400 workers, unless a table says otherwise. **Differences under 0.5 s are noise.**

## The result

These are modelled seconds on 800 workers, as means of four seeds, with the worst in brackets.

| Night | Before | After |
|---|---|---|
| Hosts keep their speeds | 54.3 (55.5) | 48.3 (49.1) |
| Clean | 64.7 (72.7) | **51.3** (51.8) |
| Two hosts lost at 20 s | 66.1 (71.5) | 54.5 (55.1) |
| Two hosts lost at 35 s | 67.2 (72.5) | 54.3 (54.9) |
| The leader's host lost at 25 s | 68.8 (72.1) | **55.2** (56.2) |
| Also, 1% of the workers fall to 0.3 at 7 s | 65.4 (67.6) | 55.0 (56.4) |
| Also, 8% fall to 0.5 at 15 s | 68.5 (71.3) | 54.3 (55.0) |

A clean night's slots are now busy for 47.3 s of 51.3, against 46.5 of 64.7. So the repeats cost under a second of each slot, and little is left to gain by balance.
A direct exchange takes the same time to the hundredth of a second on 47 and 188 workers: clean, with a loss, and with a lost leader. A grid changes by −0.7 to +1.4%.

## The design

Five times a second, the leader projects each owner's end from its remaining tasks and the time of its latest ones. Once some workers have finished their own parts and are idle, the latest owner loses its part if the others would end it sooner.
That counts the time until they are free, the work that they have already been given, and one merge and one range in a row. The part is merged again from the map's runs, and anyone reduces its ranges.
No worker is excluded, and a running range goes on. At most a fifth of the owners are relieved, and no more than the disks have room for.

| Change, in order | Clean | Leader lost | Basis |
|---|---|---|---|
| Before | 53.4 | 58.9 | The cheap group exchange |
| Redo the latest owners' parts on idle slots | 47.6 | 52.9 | |
| Slow owners, and those later than the median, take no task of another part | 45.6 | 49.4 | This also applies to a lost machine's part |
| An owner that proved weak is known as such in the later stages | 45.5 | 49.3 | With four of 200 at 0.3, and a long last stage: 53.8 to 48.5 |
| The same code | 51.6 | 55.6 | The measured group exchange |
| A row with idle slots closes its last batch early | 50.4 | 54.3 | |
| A slow split is raced ahead of its holder's merges | 50.5 | 54.4 | From the logs below. The model's remote reads are not that slow |
| Late owners leave the next exchange's merges to their row | 48.2 | 53.3 | |
| Parts follow speed to the power of 1.5, and at most 1.25 | 48.6 | 53.6 | From the logs below. **The model shows no gain,** since its sources always serve first |
| A new leader cancels short attempts whose input is lost | | | From the logs below. The model always did that |

The largest late gain repeats no work. The group exchange's merges are 4 s of each worker's time, and any member of a row can run them. They came before a late owner's own ranges, which nobody else can run cheaply.

## What the logs of 264 workers showed

- **Three to six splits a night took 1 to 6 s in place of 0.08.** They began just as the merges did, and several machines had splits of one file, so they were probably remote reads from a saturated holder. Speculation needed an idle worker, and there was none until everyone waited for those splits.
- **Fast machines got too much.** Those that mapped at 1.39 times the median pace merged at 1.25, and ended 0.5 s late. Slow ones ended on time, but filled their links, and every merge waited for them as sources.
- **After the leader's loss, 81 merges kept their slots for 0.9 s,** waiting for the lost machine until it was declared dead. So did about half of the splits that had to be mapped again. From the election to the first task took only 0.6 s.
- **Several stragglers of the two last stages** had one new connection that took 1.0 s, which is the kernel's wait for a lost first packet.

## What failed

- **Moving single ranges,** which [we had expected](where-the-time-goes.md) to be worth 15 s. With the merged runs left on the late owner, a clean night took 57.3 s, which is worse than no relief. With half of them it took 54.9, and with a quarter 47.8, against 45.6.
  Serving a row costs a slow machine about as much as reducing it. Its readers then look slow themselves, and are relieved in turn. The trial did not count serving in the projection, so a rule that did would lose less.
- **Acting before slots are idle,** on a projection 1.6 times the median's. After two merges the estimates are noise: one night relieved over 100 healthy owners at 11 s, and took 54.2 s against 44.0. Waiting for idle slots was as good or better on every kind of night, so the early rule is gone altogether.
- **Counting workers that run the next exchange's merges as idle** relieved more owners, and cost 1 s.
- **Making every owner postpone those merges,** and not only the late ones, cost 1.3 s with the leader lost.
- **Having weak workers leave those merges altogether** changed nights by −0.6 to +0.6 s.
- **Closing batches early while disk is short.** Smaller batches combine less, and a simulated job with a third of the disk that it needed could no longer end in time. That is now off unless the job fits.
- **Margins.** Asking for a gain of 25%, or two thirds more latency, cost up to 1 s. The rule is not sensitive to its constants.

## A late verdict of slowness

On 66 noisy machines, clean nights took 16 to 22 s against 26.9 for 0.4.0, and one that lost its leader 20.8 against 30.6. Each is one run.
In three of them the detector named a machine late in the job. Its merged runs were worth recomputing, so all its runs were given up, and with them about 100 splits. Most took a second to map again, but the last few took 3.4 to 5 s, and the job waited.
Merging a part again reads only a 260th of that machine's map runs. So those are now weighed by themselves, and are kept unless reading them takes 2 s longer than mapping again. **The gain is not measured,** and one of those disks ran at 1% of its peers' rate, where there may be none.

Reading this also showed a mistake of the first step. With the old rule it had deleted the merging again of an *excluded* owner's part, whose ranges then all went through that owner's link. That is back.

A direct exchange has a like cost, 82 s against 72 in one night on 16 machines, and is unchanged. Its readers could go on with the old runs until the new ones exist. But a run that is still readable never redirects its readers, so they would stay on a machine that had nearly stopped.

## What is left

- The last stage waits for every row's last merge, and a machine that slows down after its part has ended is raced only after three times the usual time and a second.
- Relief needs 32 owners, and is off while an exchange runs in passes.
- A new leader forgets which parts were taken, and must time the owners afresh.
- Nested passes are chaotic. Of 800 simulated graphs with too little disk, 12 now take over twice as long and 12 under half, with a geometric mean of 0.99. One went from 110 to 786 s, which was not traced.
- The gaps between attempts were not examined.
