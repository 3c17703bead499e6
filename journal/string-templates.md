# UUIDs and codes as integers

**The problem.** With UUID strings for shipments and codes such as `C-000012345` for keys, the rollup shuffled 54.5 bytes a row
and took 52 CPU seconds for 50 million rows. A UUID is 36 bytes of text for 16 of information. Rows with strings also miss every
fast path: they are copied one at a time, are not compressed, and are compared through a heap.

| Option | Outcome |
|---|---|
| A hash in place of the string | Not exact |
| A general string compressor, such as FSST | On paper: about 20 bytes for a UUID, and still a string |
| Recognise UUIDs only | On paper: the keys would remain strings |
| **Learn a template from the sample** | Chosen: 25.3 bytes a row and 33 CPU seconds |

A template says which positions are constant, and which are decimal or hexadecimal digits. A string that matches is the value of
its digits, in up to four words. Any other string travels as before, so a poor template costs time and never a right answer.
Matching depends only on the string and the plan, so every attempt routes alike.

- A column that its dictionary covers keeps the dictionary, whose codes are smaller.
- A template of one word shares the lane of the code, so the key is a single integer, and its common values are compressed.
- The high digits of a counter are often constant in a sample. They count as digits if that adds no word.

**A mistake.** The pattern was first learnt from all 128,000 rows of the sample. That took about 0.1 s on one core while the job waited,
which is a third of DuckDB's whole time for a short query. It now uses 8,192 of them, and the rest are counted only if those repeat.

**Left out:** letters other than hexadecimal digits, and numbers of varying length such as `C-7` beside `C-1234`. Only the
commonest length gets a template, and only if it covers three quarters of the sample.
