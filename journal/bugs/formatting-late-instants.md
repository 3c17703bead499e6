# An instant after 2262 could not be formatted

Bug 279. 0.2.0 has it too.

**How it showed.** `date_format`, `to_char` and `strftime` failed on an instant outside the years 1677 to 2262, such as `9999-12-31`, which often stands for "no end".
The documents promise about 260,000 years, and a time without a zone had them.

**Cause.** DataFusion's signature converts every instant to nanoseconds, although its kernel takes any unit.

**Fix.** The instant keeps its unit. The guard against times on which chrono would panic now covers this function.

**Test.** `date_format` of `summers` in `dates.slt`. **Cost.** None.
