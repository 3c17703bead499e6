# A request id ignored a corrected view

Bug 701, found by independent model testers of changes to tables and of recorded histories.

**How it showed.** The repeated command exited with 0 and the old result.

**Cause.** Fingerprints covered only the text that the user gave.

**Fix.** They cover the stored text of each view and macro too. Hashing the expanded text was rejected, since that changes between releases, and with the rows of `information_schema`. A record of 0.3.0 is compared without them. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/outcomes.py`.

**Cost.** A retry over a view is refused if only an output of 0.3.0 remembers its id. So is a 0.3.0 client's retry of such a request of this release.
