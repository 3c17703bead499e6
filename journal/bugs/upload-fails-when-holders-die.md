# An upload failed if two holders of one file died before its commit

Found while checking the fixes for 0.2.1.

**How it showed.** `table put` on five workers, of which two were lost, ended with "has ended unpublished ... start it again".

**Cause.** The leader publishes a file only while two of its holders answer, and otherwise abandons the upload. The client passed that refusal on.

**Fix.** If the commit is refused for certain, and some file has fewer than two holders that are up, the client uploads the table again under a new
id, up to three times in all. An outcome that is in doubt is never repeated, because an insert could then be applied twice.

**Test.** `an_upload_outlasts_two_holders_that_die_before_its_commit` in `crates/programs/cli/tests/durability/transfers.rs`.

**Cost.** Such an upload waits 10 s for the refusal, and then sends all its files again.

**Holders that were up again kept the client from retrying.** A leader also gives an upload up if only its own links to the holders are broken. The client
now starts again after any such refusal. The test is `an_upload_outlasts_holders_that_are_back_when_its_client_hears_the_refusal`.

**An election during the commit kept it from retrying too.** The first try was then in doubt, so the outcome counted as unknown. A refusal now says whether
the log remembers the upload as unpublished, which settles every earlier try. Under a leader of 0.2.0 the outcome stays unknown. The test is
`an_upload_outlasts_two_holders_and_the_leader_that_was_sent_its_commit`.
