# Planning 800,000 objects

**Problem.** The input of 100 TB has 792,000 objects. With 0.3.1 the client took 921 MiB against a limit of 256, kept 623 while it waited, and
planned for 56 s. An `InputFile` takes about 320 bytes, so even one vector of them is the whole limit, and the planner held
several. The listing was 800 round trips in sequence.

## Memory

The workload is 800,000 keys with two random hashes each, in a mock S3 with 30 ms of latency. They pack to 56 MiB. The figure is the resident
memory of the client and its planner together, of which 100 MiB are the two programs' own pages. Each is one run of a lightly optimised build.

| Step | Peak, MiB | While it waits |
|---|---|---|
| 0.3.1 (a release build, measured earlier) | 921 | 623 |
| Each page is packed as it arrives, and a table's files are a `FileList` that clones share | 312 | 198 |
| The reply is streamed and decoded in place, the stored list waits in a temporary file, and free pages are returned | 246 | 179 |

- A smaller `InputFile` was no option: its URL and ETag alone take 144 bytes.
- Dropping the planner's list once the last job is planned would have saved a copy more simply. But an export may still ask for a
  fingerprint of the files afterwards, and would silently have got that of an empty table.
- A listing keeps one whole record for each folder, so a table with one file in each folder gains little. Neither does an unsorted listing, a
  folder that Tidewater has exported to S3, or the reading of a lake table's metadata: those still unpack every file for a while.

## Listing in ranges

| Option | |
|---|---|
| List folders with a delimiter, then each folder | Needs no order, but gains nothing for one flat folder, and costs a request for each small one. Not built |
| Cut the range of keys in the middle | Keys are clustered, so most halves are empty. Not built |
| **Cut where the latest page's names would change next** | 899 requests for 800 pages, on 16 threads |

The listing then took 9 s in place of at least 24, and the mock itself needed 7 processor seconds for it.

Ranges rely on the store's order, and [some stores have another](untrusted-listings.md). So they begin only after 8,000 keys have come in order, and
any page that is out of order, ignores `start-after` or is refused sends the listing back to its token. **What is left:** a store that
keeps the order in every page that we see, and breaks it exactly across a cut, would hide keys. S3's protocol forbids that.
The check of an unfinished export assumed that keys after `_SUCCESS` were listed after it. After a listing in ranges, it lists again.

## Time

**The target of 15 s is not shown.** The job started after 37 s at a load of about 60 on 32 cores, in a build whose client is not optimised at all. The planner
took 34 processor seconds, half of them in turning pages into files, where one thread unpacked what sixteen others freed. With whole pages
for each thread, two runs took 19 and 31 processor seconds, so that gain is not established. They started the job after 83 and 45 s, at loads of 230 and 110,
and peaked at 246 and 244 MiB. Five million objects were not tried.

## The allocator's lock

With five cores to itself, and a mock that prepares its pages beforehand, an optimised client took 25 s. Most samples were in the kernel's wait for the lock of the planner's one arena.

| Change | Seconds until the job runs |
|---|---|
| None | 25 |
| A larger cache for each thread | 19. Growing a string bypasses that cache |
| Parsing and packing on one thread at a time | 20, in a lightly optimised client |
| Four arenas | 13 |
| Sixteen | 9, and 13 in the lightly optimised client |

Arenas had been limited because each grows page by page, which cost a small statement 16 ms. Starting each at 2 MiB removes that: 108 ms against 107. **Eight were chosen,** since each keeps some free memory. Counting an input's splits once also saves two passes over the list.

Those objects have 500 rows each. With two million each, the large sample runs too, and the client peaked at 314 MiB. Half the sample beside a long list, and returning free pages around it, leave
**258 and 263 MiB, and 16 and 15 s,** in two runs of the lightly optimised client. That is just over both targets. Those runs ended when the leader refused the job for its size. The other figures are single runs. Five million objects were not tried.

## The large sample

This is `EXPLAIN` of the rollup for 16 workers, from a store with 30 ms of latency. It took 1.11, 1.32 and 1.13 s, and now takes 1.05, 0.92 and 0.95. About 0.4 s of that is still the large sample, so it is not free.

- Its reads now run beside the analysis of the ordinary sample, and are cancelled if that shows no use for them. By itself this gained under 0.1 s.
- Four threads count each key's words, each those of some hashes. Dividing the words into 64 parts that fit the cache, on one thread, was no faster than one large table.
- What is left is seven round trips in sequence. More strata would shorten them, but the ordinary sample must be a part of the large one.
