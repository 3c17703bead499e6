# A tag that was made as its snapshot expired was lost

Bug 1903, found by the model that wrote VACUUM, and 2632, found by an independent model tester of Iceberg in S3.

**How it showed.** The catalog dropped the tag, and VACUUM failed with "Repeating it is safe". The repetition deleted the tag's files. So did the first VACUUM if S3 refused one read of a metadata file.

**Cause.** The protocol cannot assert that no tag is new. The check for a lost one ran once, and took an unreadable file for one without tags.

**Fix.** Each expiry marks its metadata file. Every VACUUM looks for references that vanished in a marked step and never came back, keeps their files, and adds them again. A failed read fails it.

Iceberg's Java library refuses a snapshot with an old sequence number unless it has no parent, and then lowers the table's own number. So the snapshot comes back with its id and manifest list, and a new number and time.

**Test.** `a_tag_that_is_made_as_its_snapshot_expires_is_kept` and the case of 2632 in `tools/reproductions/vacuum.py`.

**Cost.** The tag is absent between the two commits, or until the next VACUUM after a kill. A branch gets back only its head.
