# An export went on after its folder in S3 was removed

Bug 3034, found by an independent model tester of writes to folders.

**How it showed.** A client was paused while it completed its uploads. The retry's message said to remove the folder, and the operator did. The client resumed, completed its other uploads, and exited with 1. Without `_STARTED`, queries read those 97 of 200 rows.

**Cause.** The claim was checked only before and after all completions, and nothing marked what had appeared in between.

**Fix.** No upload is completed on a check that is over a second old, so a paused client stops at once. If the folder then has files of the export and no `_STARTED`, the client creates one that no export owns, and exits with 4.

| Rejected | Why |
|---|---|
| Delete the files | A later export of the same rows has the same names, and this client may stall again |
| Put its own `_STARTED` back | A retry would take that for a folder that was never removed, and fill it |
| Check before every file | It doubles the requests, and a pause between the check and the completion remains |
| Let readers refuse such names without a marker | Users copy exported files, and upload local exports |

**What remains.** S3 cannot make a completion depend on another key. So up to a second of files stays unmarked if the folder is removed under a running client, which is then killed before it notices. That is an expected failure in the same file as the test.

**Test.** `an_export_whose_folder_is_removed_meanwhile_leaves_no_part_readable` in `tools/reproductions/s3_protocol.py`.

**Cost.** One read for each second of a publication, and one listing after a failure.
