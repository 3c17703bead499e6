# Packed keys, narrow counts and bitmaps in the distinct stage

## The problem

The distinct stage was fast only for a key of one word and one DISTINCT column. It took 77% of the shape `cube`, with 21% of the profile in hash table probes.

| Cause | Effect |
|---|---|
| A key of several vectors had no place among the counter's groups | Every pair of a group and a value became a partial, and went through the combiner |
| All DISTINCT columns shared whole groups | A bare count evicted a group of up to 192 bytes |
| A partition with over 16,384 rows became pairs | With skewed values, about a third of the rows took a probe, and often a spill, for each set |

## Options

| Question | Options | Choice |
|---|---|---|
| Who gives composite keys positions | The plan, as in the compact shuffle. Or each task, from its first rows | The task. Its rows come in the order of a hash, so the first batch is a fair sample, and no format changes. A key outside the ranges takes the old path, and many such keys cause a new packing |
| Keys that are too wide for positions | The combiner, as before. Or a cache with up to four words of key | The cache. It also serves UUIDs and [compressed strings](strings-as-words.md) |
| The size of a count | A group of four words, 32 bits, or 16 | 16 bits. A count that wraps leaves as a partial of 65,536. The CUBE's 300,000 groups then take 1.2 MB for two columns |
| An oversized partition | Larger batches, which need memory in proportion to the input. Or a bitmap of positions for each frequent value | Bitmaps. Values that the first part does not show, and keys without positions, still become pairs |
| Seeking a set's duplicates among a finer set's first rows | | Not built. All searches for duplicates are 7% of `cube`, and the finest set removes few rows |
| Adding measures only to the finest set | | Not built. The finest set is the one that does not fit |

## Numbers

16 million rows, four workers of 64 MiB, single runs at a load of 100. Bytes are exact, and times are rough.

| Shape | Processor seconds, before and after | Bytes a row from the distinct stage |
|---|---|---|
| `cube` | 26.3, 15.2 | 15.4, 5.8 |
| `wide`, with a compact shuffle | 27.0, 25.0 | 14.6, 13.1 |
| `flat` | 15.4, 15.4 | 22.9, 22.9 |
| `plain` | 5.9, 6.5 | 2.8, 2.8 |

The three mechanisms were measured only together. [The final timings](timings-of-nine-shapes.md) have three runs each.

On small workers the CUBE's finest set still misses: its measures need 7.8 MB, and the counter has 5. Adding them at the map would suit it, because a split
sees only one or two hours. The planner does not choose that, since it counts neither the locality of keys nor the partials that the distinct stage evicts.

## Two smaller changes

- **The cache was skipped whenever a batch had more keys than the cache has overflow groups,** which is usual if groups are wide. It now counts the real conflicts first.
- **A cache that evicts four groups for every five rows is bypassed** for a million rows.
