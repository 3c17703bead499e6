# Strings without a pattern, as words

## The problem

A string that neither the dictionary nor a [template](string-templates.md) covered travelled as a literal. Literals disable the preset, the width classes and the
counter's cache. The shape `strings` has the groups of `plain`, but took 41 bytes a row against 22, and twice the time.

## Options

| Option | Verdict |
|---|---|
| Keep the preset, with the literals at the end of each block | Not built. Forwarding, sorting and finding duplicates would all need a path for strings |
| Huffman codes by the previous byte | On paper 93 bits for an address, about as many as FSST, and much slower to decode |
| **Compress with FSST symbols from the plan, and pack the codes into up to six words** | Chosen. The key is then integers, and nothing below the `aggregate` crate changes. Longer strings travel as compressed literals |
| **Pack the bytes as they are, after a shared prefix** | Chosen where it takes no more words |
| **A dictionary in front of a long template** | Chosen. A skewed UUID had no ranks, so every row carried 128 bits |

A map that combines its rows gets none of this, since it would compress every row to shorten a few partials.

## Three encoders, and two wrong guesses

On the shape `ids`, whose shipments are about 16 nearly random characters, the first version was **slower** than 0.3.1: 15.7 processor seconds against 12.7.
The library's encoder took 12% of it. I blamed its mispredicted branches, and wrote two encoders without any.

| Encoder | Share of `ids` | Nanoseconds a string in a loop, on a busy machine | Commit |
|---|---|---|---|
| The library's, four strings at a time | 12% | 58 to 66 | In use |
| A list of unfinished strings, compacted after each round | 11% | | 2e4a6ad5 |
| 32 strings in lock step, with no store whose address depends on the text | | 74 to 88 | "aggregate: try compressing strings in lock step" |

The second guess was that the first of these waited for the addresses of its stores. But a symbol simply takes some thirty instructions, and a random string has one symbol for
every byte or two. So the fix was not to compress where it saves no word.

Looking strings up by their words needs no branch, and is used for templates and uncompressed strings. With symbols it lost: compressing every row took 17% of `strings`,
where looking up first and compressing the rest takes 14%.

## Numbers

Four workers of 64 MiB. Bytes a row are exact.

| Query | 0.3.1 | Now |
|---|---|---|
| `strings` | 41.4 | 25.9 |
| `ids` | 47.8 | 33.8 |
| `audience` | 16.6 | 11.3 |
| The top 1,000 strings | 27.9 | 12.3 |

Training takes about 5 ms for each such column while the job waits.
