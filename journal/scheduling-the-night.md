# Scheduling the night

**Every figure here is modelled, not measured.** The real schedule runs against a model of one-core
machines (`crates/control/scheduler/tests/night`): speeds spread evenly over a factor of two, 48 million rows a
worker, 70, 25 and 100 ns a row to map, merge and reduce, and 24 bytes a row on the wire at 5 ns a
byte at each end. The second exchange is a tenth of the first. A death is noticed after 3 s. The costs
of a request (200 µs) and of reading a piece of a run (40 µs) are guesses. There is no disk or fsync.

Times are in seconds, for 800 workers, as the mean of four seeds unless said otherwise. "30%" is a bad
night with 8 lost at that share of the clean time. The model and the schedule changed along the way,
so compare only within a table. Differences under about 0.3 s are noise.

## Where it stands

| Parts and fan-in (eight seeds) | Clean | 30% | 60% | 90% | Worst run | Most pairs | Read again |
|---|---|---|---|---|---|---|---|
| 32 | 38.5 | 41.1 | 44.2 | 45.4 | 47.3 | 56,200 | 1.23% |
| 28, which leaves 16 workers over | 39.3 | 43.1 | 44.5 | 46.4 | 48.1 | 58,000 | 1.24% |

The limit of 1.15 clean + 5 s (49.3) is kept. **The aim of 1.05 clean + 3 s (43.5) is missed** at 60%
and 90%. The busiest worker receives 1.3 times the median on a clean night. After a loss nothing held
it back, and at 60% **the worst seed reached 1.64**, over the limit of 1.5. The rule that spares a busy
worker now holds after a loss too (`a2a9937`). In the model as it was by then, that took the worst from
1.59 to 1.51, for at most 0.4 s.

A late loss is a chain that idle machines cannot shorten: 3 s to notice, about 1.5 s for eight partners
to redo the maps, 0.5 s of merges, the rest of the damaged columns' reduces, and 2.3 s for the last
stage, which can start only then. A damaged column's pace is set by its slowest member's serving.
Losses at about 80% were worse than at any of the three points: 47.0 on average, 48.7 at worst.

## What was tried

The first version took 39.6 clean, and 43.1, 51.9 and 46.0. Two mistakes in the order of work made most
of the difference (see [bugs/early-schedule.md](bugs/early-schedule.md)). After those:

| Variant | Clean | 30% | 60% | 90% | Most pairs | Kept? |
|---|---|---|---|---|---|---|
| Base | 39.0 | 43.6 | 44.6 | 45.9 | 63,800 | |
| No guests: reduces stay in their column | 40.1 | 44.7 | 49.3 | 46.7 | 47,600 | no |
| Guests only after a loss | 40.1 | 43.6 | 45.0 | 46.3 | 63,600 | no |
| No limit on pairs | 39.0 | 43.8 | 44.3 | 46.0 | 68,700 | no |
| Steal merges from a member 3 behind | 39.0 | 43.4 | 44.7 | 45.9 | 63,600 | yes, at 2 |
| Without base's rule that slow workers decline a stage's last tasks | 39.2 | 44.0 | 44.0 | 45.9 | 64,800 | yes |
| Backups at twice the usual time, not three times | 39.0 | 43.9 | 44.5 | 46.3 | 63,900 | no |
| Cancel queued tasks when there is lost work | 39.0 | 43.8 | 44.3 | 46.0 | 62,800 | no |
| A stage's last maps before merges | 39.1 | 43.4 | 44.6 | 46.0 | 63,300 | no |

- **Guests are the one large gain.** Eight columns stand still while the other twenty go on, and the
  pairs that the grid leaves unused buy most of that back. Stealing may use 20% of them before a loss
  and 65% after. At 85%, recovery's own pairs took the total to 64,800. A column gets no more guests
  than it has members: four seeds had hidden a fifth, on which the pairs ran out and the night took 56.8.
- **Stealing every merge that could be stolen was a wrong guess.** Each theft costs a column's worth of
  pairs and saves a fraction of a second. It spent the budget that guests need: 48.6 at 60%, against 43.5.
- Knowing each worker's speed, which seemed sure to shorten the tails, gained nothing clear.
- **Serving can starve recovery.** A partner redoing a map was also serving a column that had already
  recovered, and its 0.15 s maps took 1.4 s. Slowing that column meanwhile took a loss at 80% from 47.8
  to 47.0, and its worst run from 50.7 to 48.7.
- Serving must still outrank tasks. With the core shared equally, the slowest member throttles its whole
  row and column, and a clean night takes 56.9.
- A task queued behind the running one saves 0.9 s, with the model's round trip of 10 to 20 ms.
- A remote read costs the holder 0.29 s for a split that it would map in 0.14, so it is used only when
  every holder is four tasks behind, or absent.

## Choices outside the schedule

| | Clean | 80% | 90% | 97% |
|---|---|---|---|---|
| Recompute | 38.6 | 47.8 | 46.1 | 46.8 |
| A second copy of the small exchange's runs | 41.2 | 49.0 | 46.8 | 44.1 |

The copy costs 2.6 s every night, and pays only in the last few percent. Before that, the dead worker's
column still needs its runs of the large exchange.

Noticing a death in 1 s gives 40.3, 43.1 and 45.0 with 28 parts, against 43.0, 44.5 and 46.9.
[Suspicion](suspicion.md) was built for that.

| Workers | Direct | Grid of √N | Direct's pairs | Direct's median transfer |
|---|---|---|---|---|
| 8 | 21.1 | | 56 | 6.6 MiB |
| 15 | 21.7 | 30.0 | 210 | 3.4 MiB |
| 100 | 25.2 | 35.0 | 9,900 | 517 KiB |
| 200 | 28.7 | 37.2 | 39,800 | 256 KiB |

(Six seeds.) A second hop costs more than small transfers do, for as long as the pairs are allowed.

At 800, a row's share in 8, 12, 24 and 48 batches gave 39.3, 38.6, 39.2 and 40.7 clean. Twelve ranges a
worker were as good as twenty when clean and 0.6 s worse at 60%, and forty cost 0.7 s. Splits of half the
size cost 0.8 s. In the second exchange, 3 batches and 3 ranges a worker saved 0.2 s over 8 and 2.

## The connection budget was removed

The budget enforced a limit of 64,000 ordered pairs of workers, which was later withdrawn: the reduce-side merge connects every pair, and
was faster than the grid on 400 workers. Work stealing no longer counts connections, and the report still does. `120d17b` has the budget's last form.
