# A terminated shell left its terminal without Ctrl-C

Bug 1035, found by an independent model tester of the clients.

**How it showed.** After SIGTERM or SIGQUIT, the terminal had no interrupt key.

**Cause.** Only a destructor restored the mode.

**Fix.** Both signals restore it, and then end the process as before.

**Test.** `a_terminated_shell_gives_ctrl_c_back_to_its_terminal` in `tools/reproductions/connectors.py`.

**Cost.** A handled signal does not end a process that is stopped again first. So the reader waits in `poll`, and a shell that is resumed in the background waits half a second before it touches the terminal. `a_suspended_shell_ends_when_its_job_is_killed` checks that.
