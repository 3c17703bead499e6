# The shell ran the statements of a refused transaction

Bug 1273, found by an independent model tester of the clients and connectors, as a lead.

**How it showed.** On a dumb terminal, three pasted lines of `BEGIN`, `DELETE` and `ROLLBACK` deleted the rows.

**Cause.** An error stops only its own input, and there each line is one.

**Fix.** After a refused `BEGIN`, nothing runs until the transaction is ended, as in PostgreSQL. Dropping the lines that wait would have depended on how much of the paste had arrived.

**What failed.** The first fix noticed only a `BEGIN` that it had tried to run, and took `ROLLBACK TO` for an end. An independent model tester got three DELETEs past it.

**Test.** `the_shell_runs_nothing_of_a_refused_transaction` in `tools/reproductions/connectors.py`.

**Cost.** A user who types `BEGIN` must type `ROLLBACK`.
