# An UPDATE that lost its leader and a race exited with 4

Bug 724, found by an independent model tester of the known issues.

**How it showed.** Its submission got no answer, and the repeat was refused as a conflict.

**Cause.** The client could not rule out that the first copy would still be accepted.

**Fix.** It repeats the submission until that is accepted, or until the version that it read has gone. No copy can commit then, so the next refusal is
final.

**Test.** `a_change_that_loses_its_leader_and_a_race_starts_again` in `tools/reproductions`.

**Cost.** A submission in doubt polls the leader while its rival runs.
