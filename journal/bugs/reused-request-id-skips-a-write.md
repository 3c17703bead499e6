# A reused request id gave exit code 0 and wrote nothing

Bug 9 of the audit of `bdc434ae`.

**How it showed.** A different request under a used id was told that its rows were in a Delta table or in S3, and they were nowhere.

**Cause.** The request's digests were compared only before the job, and only if the cluster had not seen the id. A statement without a cluster and
`job wait` neither recorded nor compared any.

**Fix.** One `Owner` compares the digests wherever a write would be skipped, which includes the Delta commit itself. Every path binds the output to
its request. A record without digests, as 0.2.0 left on those two paths, is still recognized there.

**Test.** `a_reused_request_id_is_refused_wherever_its_write_would_be_skipped` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** One more request to the leader, for the fingerprint of a job that it has accepted before. A leader of 0.2.0 cannot give that. If the output then has
digests under the job's id, `job wait --output` exits with 4 instead of 0, and so does a retry whose input has gone. This needs no `cluster finalize`.
