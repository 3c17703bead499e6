# Overlapping retries failed each other for ever

Bug 1344, found by an independent model tester of the fixes to commits. The fix of [bug 1287](twin-commits-after-exit-1.md) caused it, and no release had it.

**How it showed.** Two loops repeated one INSERT under one id. After a single exit code 3, attempt after attempt exited with 1.

**Cause.** An attempt that was refused as older than a failure gave the id up in its turn, by which time the other loop's next attempt had been launched.

**Fix.** The catalog refuses the second such give-up in a row, so that attempt exits with 4 and revokes nobody.

| Considered | Why not |
|---|---|
| Exit with 1, and keep the time of the first failure | An attempt could again commit after another's exit code 1 |
| Exit with 4 at the first refusal | The caller of a single twin would repeat it, and so commit beside the rerun under a new id |

**Test.** `overlapping_retries_do_not_fail_each_other_for_ever` in `tools/reproductions/twins.py`.

**Cost.** Of several twins that were starting at a failure, only the first exits with 1. The others change nothing either, but exit with 4.
