# One export ran on two builds

Bug 1420, found by an independent model tester who checked a record against the promises.

**How it showed.** With one worker of 0.3.0 left, a quarter of the nested times in one Delta commit were nine hours off, and the command exited with 0. An old elastic worker did the same after `cluster finalize`.

**Cause.** A job's tasks go to one build, but an export's went to every live worker. They convert values, so each fix of a conversion was missing from the files that an old worker wrote.

**Fix.** Only the client's own build converts. Other workers still copy files, and a job on another build has no direct output. This also closes [bug 980](old-workers-name-delta-folders.md).

**Test.** Both cases of `tools/reproductions/mixed_builds.py`.

**Cost.** A client with no worker of its own release writes every partitioned or converted export itself. So the workers should be upgraded from 0.3.0 first.
