# The minimum and maximum of strings

**The problem.** One row for each shipment, with three extremes of strings, shuffled 62 bytes a row. Each `min` and `max` copied its
strings, sent them separately, and left every beaten string in the table's heap. Such columns usually have few values.

| Option | Outcome |
|---|---|
| Keep the first 7 bytes in a word | On paper: needs the string too whenever it is longer, as most are |
| One lane with either a code or a string | On paper: a merge would have to read the dictionary, and lanes are merged alone |
| **A lane of order-preserving codes, and a lane for other strings** | Chosen |

The two lanes are merged independently and compared once, when the group is complete. The second is free while the dictionary misses
nothing, and `min(x)` and `max(x)` then travel as one code. A column with no dictionary pays one more word for each group in a table.
These dictionaries share the plan's limit with those of the keys, which come first.

With [UUIDs as integers](string-templates.md), the workload went from 62 to 21.5 bytes a row, and from 34.5 to 22.0 CPU seconds.
The two changes were not timed apart.

They were timed apart later, on 48 million rows with both builds running at once. Without codes for the extremes, the workload took
627 ns of a core for each row against 369, and shuffled twice the bytes. So the codes stay.
