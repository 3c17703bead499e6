# Private rows were left open to other users of the client's machine

Bug 99 of the audit of `bdc434ae`.

**How it showed.** A statement that ended in the client and saved a table wrote its rows to the temporary folder with mode 644. An output
folder with mode 700 was staged in, and replaced by, folders with mode 755.

**Cause.** Those folders were created with the usual mode, and a rename keeps nothing of the folder that it replaces.

**Fix.** The folder for the rows and that of a temporary cluster have mode 700. A staging folder, the new output and each replaced partition
get the mode, the group and the ACLs of the folder that they stand for. The last two also get its owner, if the client may give them away.
In local mode, the Spark plug-in's folder under `stagingDir` has mode 700. In a cluster it cannot, since executors may run as another user.

**Test.** `private_rows_are_not_left_open_to_other_users` and `a_replaced_folder_keeps_its_rights` in `tools/reproductions/security.py`,
and `test_a_local_application_keeps_its_staged_result_private` in `spark/tests/test_storage_settings.py`.

**Cost.** Workers of another user, who may not write in an existing output folder, can no longer stage its files, so the client writes them.
Replacing a partition takes a few more system calls.

**A private partition of a public table was open while it was staged.** The staging folder had the table's mode, and both the new files and the replaced ones pass
through it. Only those who may write in the staging folder of an existing output may now enter it. The test is
`those_who_may_only_read_an_output_cannot_enter_its_staging_folder` in `crates/programs/client/src/output/folder.rs`.

**An ACL still let readers in.** One that lets the workers write widens the mask, which the mode shows in place of the group's rights. Each entry is now narrowed.
The test is `an_acl_that_lets_the_workers_write_does_not_let_the_group_enter` in `crates/programs/client/src/output/access.rs`.
