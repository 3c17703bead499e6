# An overwritten folder lost its group

Bug 2155, found by an independent model tester of the Spark dialect.

**How it showed.** A folder of its readers' group had the client's group after an overwrite.

**Cause.** The second publisher copied only the mode.

**Fix.** The one publisher copies the group, the ACLs and, if it may, the owner. Text is converted before that. [One publisher](../one-publisher.md) has the design.

**Test.** `an_overwritten_folder_keeps_its_group` in `tools/reproductions/overwrites.py`.
