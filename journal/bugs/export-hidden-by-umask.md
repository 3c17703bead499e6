# The workers' umask made an export unreadable

Found while checking the fixes for 0.2.1.

**How it showed.** Workers with umask 077 wrote files of mode 600, which the user who had asked for them could not read.

**Cause.** A staged file got its mode from the worker's umask alone.

**Fix.** A staged file also gets the read permissions of the client's staging folder, and its group if the worker is a member.

**Test.** `the_umask_of_the_workers_does_not_hide_an_export` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** The workers' umask no longer keeps an output private. The client's does.

**A private folder has no read permissions to share.** If the workers ran as root, and the client's umask was 077 too, the files were still root's alone. A file that only
its owner may read now goes to the owner of the staging folder. The test is `a_private_file_in_a_private_folder_goes_to_the_folders_owner` in `crates/data/export/src/staging.rs`.
