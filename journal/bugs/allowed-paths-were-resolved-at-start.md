# Workers could not start while an allowed mount hung, and never saw one that came late

Bug 102 of the audit of `bdc434ae`.

**How it showed.** A worker that restarted while the file server under `--allow-path` was away never opened its port. If the path was a link
whose target was mounted after the start, every job was refused until the next restart.

**Cause.** Each allowed path was resolved once, while the arguments were read.

**Fix.** A thread for each folder looks up its real path, and nothing waits for it. An executor or a planner that needs a path which is
still unknown looks it up itself, beginning with the folders that the file's name goes through. The first answer is kept, so a folder that
is later replaced with a link allows nothing more.

**Test.** `a_worker_starts_while_its_input_mount_hangs` and `a_link_under_allow_path_works_once_its_target_is_mounted` in
`tools/reproductions/operations.py`.

**Cost.** An allowed folder that does not exist when the worker starts is followed if it later appears as a link, as it would be after a
restart.
