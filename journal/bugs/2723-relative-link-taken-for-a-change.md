# An overwrite took a relative link for another writer's change

Bug 2723, found by an independent model tester of request records and late deliveries.

**How it showed.** `INSERT OVERWRITE t SELECT … FROM t` always failed if a partition was a relative symbolic link.

**Cause.** The old folder is compared once more after the exchange has moved it, and there the link leads nowhere.

**Fix.** That last comparison follows no links. It guards only what is about to be deleted, and a link's files are not. The comparison before the exchange still follows them.

**Test.** `a_folder_with_a_relative_link_is_rewritten_from_itself` in `tools/reproductions/overwrites.py`.

**Cost.** An overwrite that reads its own folder walks it once more.
