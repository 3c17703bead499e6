# An overwrite deleted a lake table two levels down

Bug 2146, found by an independent model tester of the Spark dialect.

**How it showed.** An empty variable named the folder above `env=prod/orders`, and that Delta table was deleted.

**Cause.** The check for other tables looked only one level down.

**Fix.** It walks the whole tree, and accepts only partitions and files. It also refuses mount points. It runs before the job, under the lock, and on the old folder after the exchange. [One publisher](../one-publisher.md) has the design.

**Test.** `a_folder_with_another_table_at_any_depth_is_not_overwritten` in `tools/reproductions/overwrites.py`.
