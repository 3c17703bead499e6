# One policy for retrying S3 and catalogs

**The problem.** The documents promised retries for 45 s. Against a mock store, 20 s of `503 SlowDown` failed a statement, because the library's ten retries ended after 2 to 15 s. A listing that
took 6 s never finished, because each attempt was given 5. `400 RequestTimeout` and the Iceberg catalog were not retried at all. Three loops of our own, of 2, 3 and 10 attempts, multiplied the library's.

**The choice.** The only limit is a time, 45 s, in [`retry.rs`](../crates/data/s3/src/retry.rs). Limits of time nest without multiplying. Whatever the library would misread is corrected
in the HTTP client below it, so Delta's kernel gets the same behaviour.

| Change | What it fixed by itself |
|---|---|
| No count of attempts | 20 s of `SlowDown` |
| A read may be silent for 5, then 10, then 30 s | The listing of 6 s, which costs one abandoned attempt of 5 s |
| `400 RequestTimeout` becomes 408 | A stalled part of an upload, or any other request |
| Headers that are not ASCII are dropped | A file name in `Content-Disposition` |
| Keys such as `a//b` are taken out of a page, and reported if the table needs them | Somebody else's key failed the whole page |
| A look at a folder follows short and empty pages | A Delta log behind an empty page was missed, and overwritten rows were counted |

**Options that were reasoned about and dropped.**

- *Turn the library's retries off, and loop around each call.* The kernel makes its own calls, and a download would no longer resume in the middle.
- *One longer timeout.* Every dead connection would then cost that long.
- *A second request beside a slow one.* It saves the abandoned 5 s, but doubles the load on a store that is already slow.

**What it costs.** A wrong port is reported after 45 s, because it looks like a store that is restarting. A machine without keys would wait as long for a role that it does not have, so
the search for credentials keeps its ten retries.

**A wrong guess.** A truncated page with no names and no token was first made an error everywhere. A test showed that a folder *above* the table may be listed like that, and need not be known. It is now an
error only for the folder of a table format's marker.
