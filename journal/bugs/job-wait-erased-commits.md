# `job wait` erased commits to a table that its job had read

Bug 291, found while fixing [bug 284](delta-rewrite-erased-appends.md).

**How it showed.** A detached job read a Delta table or a folder, another writer added rows there, and `job wait --output --replace-partitions` into
that place removed them, with exit code 0.

**Cause.** Only the client that planned a job knew what it had read.

**Fix.** For each table that is given by a path, the planner records a digest of its files and digests of their folders. The record follows the bytes of the
result's schema. So it lasts exactly as long as the result, unlike the job's report, and needs no new format. As the schema's metadata, it would have reached the files that a client of 0.2.0 exports.

A client that did not list the job's input itself looks the output up in that record. If it is there, the client lists the output, and fails unless the files are the same.
From then on the checks of bugs 284 and 285 apply. If a killed client has swapped some partitions, the files differ by its own doing. The other partitions must then
be unchanged since its files were written, and the swapped ones are left alone.

A retry of `run` gets the same check if one of its tables is empty, since a cluster that has not been finalized then compares none of its files.

**Tests.** `job_wait_replaces_its_own_input_only_if_that_is_unchanged` and `job_wait_finishes_the_swaps_of_its_own_input_unless_the_rest_has_changed` in
`crates/programs/cli/tests/storage/publishing.rs`, and the case in `tools/reproductions/output.py`.

**Cost.** One digest covers all files, so `job wait` also refuses after a change to another partition, and if the job read only a part of the output, or more than it.
If a glob or a list has files in more than 512 folders, the folders above them count as read. Planning resolves the links in each folder of its input.
A result or a saved table takes about 100 bytes more of the catalog for each path, and a few KiB for a glob of hundreds of folders.
Nothing is checked if either client is of release 0.2.0.
