# A replica that the file system reported as corrupt still counted

Bug 39 of the audit of `bdc434ae`.

**How it showed.** With a corrupt inode on ext4, a replica could never be read again. Nothing was logged, and `table list` counted it for ever.

**Cause.** Only ENOENT, EIO and failed checksums were taken as damage. ext4 and XFS report corrupt metadata as EUCLEAN or EBADMSG.

**Fix.** Every error is damage, except shortages of memory and descriptors, interruptions, and requests beyond the end of the file. A damaged replica
is still served, and is deleted only when another has replaced it. So replicas that all gave EACCES for a while repair each other once they can be
read.

**Test.** `any_lasting_error_is_damage_and_a_request_out_of_range_is_not` in `crates/data/storage/tests/replicas.rs`.

**Cost.** A replica that was unreadable only for a while is copied again. If it is the file's only one, it is still read, but counts as damaged until
[its worker has read it again](passing-error-lost-a-table.md).
