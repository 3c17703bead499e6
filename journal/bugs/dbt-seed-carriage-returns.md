# A seed's text lost its carriage returns

Bug 1282, found by an independent model tester of the clients.

**How it showed.** A quoted CRLF or CR was stored as LF.

**Cause.** dbt opens the file with Python's translation of line ends.

**Fix.** The adapter reads the text without that translation, and uses it for every text column.

**Test.** `a_seed_keeps_the_line_ends_in_its_text` in `tools/reproductions/connectors.py`.

**Cost.** None.
