# Two builds with one version number shared a job, which gave a wrong answer

Bug 37 of the audit of `bdc434ae`.

**How it showed.** After a rolling restart onto a rebuilt program with another routing hash, keys were in the result twice, with exit code 0.

**Cause.** The leader told builds apart only by their release number and their format versions.

**Fix.** The build script hashes the sources and `Cargo.lock`. Each heartbeat has that hash, and the leader gives tasks to, and adopts output from,
only the workers that have its own. Leadership follows the hash that most workers have. A hash of the program's file would also have split a cluster
whose machines each compile the same sources, or have different processors.

**Test.** `a_job_does_not_mix_two_builds_of_one_release` in `crates/control/control/tests/scenarios/upgrades.rs`, and
`two_builds_with_one_version_number_give_no_wrong_answer` in `tools/reproductions/known.py`.

**Cost.** Up to ten bytes in a heartbeat of format version 11. It needs no `cluster finalize`. While a rebuilt program is rolled out, the cluster
computes with as few as half of its workers, as in any upgrade. `--version` prints the hash after the release.
