# A reused request id missed a change of the types in a list of files

Bug 294. Release 0.2.0 has it too.

**How it showed.** A column's type was changed in `@list.json`, and the command was repeated with its request id. It exited with 0, and gave the answer for the old type.

**Cause.** A fingerprint had the list's path and its files, but not what it declares.

**Fix.** A digest of the list's format, columns and partition columns is added to the field of the fingerprint that notices inserts into cluster tables. The cluster compares
that field only if both tries have it, and an output only if both have marked it. So the encoding is unchanged, and a request from 0.2.0 is still recognized, whatever its list declares.

**Test.** `a_list_that_declares_other_types_is_another_request` in `crates/programs/cli/tests/commands/request_ids.rs`.

**Cost.** The mark takes the place of the output's digest of all listed files. So if a filter on `now()` has come to select other partitions of a list, and the cluster does not know the
request id, the output refuses the retry, where it used to be skipped.

**What is out of reach.** The cluster keeps the field only after `cluster finalize`. An output has no mark if a retry or `job wait` wrote it, and then only the job's cluster notices the change.
