# A paused client blamed the cluster

Bug 1155, reproduced by a model fixer from a lead.

**How it showed.** A client that was stopped for longer than its leader timeout exited with 4 and "no majority" as soon as it ran again.

**Cause.** The timeout was one deadline, which passed during the pause.

**Fix.** It is ten sleeps in a row, so a pause uses up one.

**Test.** The case of this number in `tools/reproductions/restoring.py`.

**Cost.** A busy client can give up a little later. A pause in the last tenth still ends the wait.
