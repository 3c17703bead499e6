# `strptime` did not apply PM to `%H`

Bug 399, found by comparing everyday patterns with DuckDB.

**How it showed.** With `'%H:%M %p'`, `strptime` refused `01:02 PM` and `12:02 AM`. DuckDB reads 13:02 and 00:02.

**Cause.** To `chrono`, `%H` already says which half of the day it is, and `%p` must agree.

**Fix.** Beside `%p`, an hour up to 12 is one of that half of the day. `13:02 PM`, which DuckDB rejects, can only mean one thing and is still read.

**Test.** `dates.slt`.

**Cost.** None.
