# `job wait` did not recognize its input behind a link

Bug 340, which the fix of [bug 291](job-wait-erased-commits.md) caused. No release has it.

**How it showed.** A job read a plain folder, and `job wait --output --replace-partitions` named it by another path, through a link or `..`. The export was refused,
although nothing had changed.

**Cause.** The digest of the files had their paths as they were spelled.

**Fix.** It has their folders with the links resolved.

**Test.** `job_wait_recognizes_its_input_behind_a_link` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Planning resolves each folder of its input once more.
