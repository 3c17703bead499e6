# The shell ignored Ctrl-C behind a long paste

Bug 985, found by an independent model tester of the clients.

**How it showed.** A script of over 4 KiB was pasted while a statement ran. Ctrl-C did nothing, and the script then ran.

**Cause.** [The fix for type-ahead](shell-type-ahead.md) left input with the kernel, which holds 4 KiB and looks at no later key until someone reads.

**Fix.** [One thread reads the terminal all the time](../shell-keyboard.md).

**Test.** `ctrl_c_drops_a_paste_of_any_size` in `tools/reproductions/connectors.py`.

**Cost.** Two threads and a pseudoterminal. What is typed after `exit` no longer reaches the user's own shell.
