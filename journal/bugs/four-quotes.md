# Four quotes in a date pattern gave two

Bug 395, found by comparing statements with Spark. 0.2.0 has it too.

**How it showed.** The pattern `d''''M` printed `1''7`, where Spark prints `1'7`.

**Cause.** We read two pairs. To Java, the outer quotes enclose a text, in which the inner two stand for one.

**Fix.** Two quotes are a pair by themselves only if no third follows. Spark itself does not read one quote for four if the pattern also has a fraction, although it prints one. We do.

**Test.** `dates.slt`.

**Cost.** None.
