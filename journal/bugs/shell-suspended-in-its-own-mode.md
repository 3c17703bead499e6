# After Ctrl-Z, the terminal kept the shell's mode

Bug 1401, found by the model that fixed bug 1400. [The shell's own reader of the terminal](../shell-keyboard.md) caused it.

**How it showed.** Under dash, the terminal then had no echo and no Ctrl-C. Bash hid this, since it restores its own mode.

**Cause.** The kernel stopped the shell at once. In 0.3.0 the editor read the key, and restored the mode first.

**Fix.** Ctrl-Z arrives as a byte. The reader restores the mode, and then stops the process group.

**What was rejected.** A handler of SIGTSTP that raises SIGSTOP would also stop a shell that has no parent to resume it.

**Test.** `a_suspended_shell_gives_the_terminal_back` in `tools/reproductions/job_control.py`.

**Cost.** None. A dumb terminal still sends the signal, since the key would otherwise have to end a line. It keeps its echo, but under dash has no Ctrl-C until `fg`.
