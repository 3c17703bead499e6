# Proving that the ranges of a listing join

**Problem.** [Listing in ranges](planning-800000-objects.md) assumed that `start-after` hides exactly the keys up to it. SeaweedFS also hides the folder that it names, and
[whole partitions vanished](bugs/2410-partitions-vanished-from-a-listing.md). The earlier guard checked only the order of the keys, so it was one more special case of what a store may do wrong.

| Option | Outcome |
|---|---|
| Choose bounds that cannot name a folder | Not built. It fixes this store, and leaves the next quirk |
| Ranges only at Amazon | Not built. It is the least code, but no test could run the ranges, and every other store would take 800 round trips in sequence |
| Compare the keys in the overlap | Not enough. A token that goes on applying `start-after` [hides a late key](bugs/1915-a-token-hid-a-late-key.md) from every range |
| **Compare the keys and the token** | Chosen |

The first range follows the store's own chain of tokens. When all ranges have ended, each reads on with `max-keys` to exactly where the next one's first page ended. If the keys and the token are the same,
the next range continued that very chain, and so on by induction. This assumes nothing about the store's order or its `start-after`. Each range keeps only a hash of its first page.

Amazon's tokens are opaque, and may differ between equal requests. It specifies both the order and `start-after`, so there equal keys suffice. That exception has been run only against a model.

One join is tried before the ranges begin, so that a store with random tokens is not listed twice.

**Cost.** 300 pages in 33 ranges took 358 requests in all, against a mock. A store that ignores `max-keys`, or skips a folder as SeaweedFS does, is listed in ranges and then again in sequence.
