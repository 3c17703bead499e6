# A large bulk ingestion got an unlisted code

Bug 1272, found by an independent model tester of the clients and connectors.

**How it showed.** `adbc_ingest` of over 1 MiB got OUT_OF_RANGE, and no advice.

**Cause.** All messages were read before the command in the first.

**Fix.** The command is read first.

**Test.** `a_large_ingestion_is_unimplemented_too` in `tools/reproductions/connectors.py`.

**Cost.** None.
