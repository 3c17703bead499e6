# A stuck rival held up every change of its table

Bug 2605, found by an independent model tester of faults.

**How it showed.** One client's mount hung after it had lost a race. Every later change of that table waited for it.

**Cause.** Changes give way to an older one that has restarted, for as long as its lease is renewed, and that happens in the background.

**Fix.** They give way only until it has run no job for 20 s. The wait is for fairness alone, since the commit is conditional.

**Test.** `a_change_ends_although_a_restarted_rival_is_stuck_on_its_own_mount` in `tools/reproductions/slow_crowds.py`.

**Cost.** Each change still waits 20 s while the rival is stuck. One that takes longer than that to write its files can lose again.
