# Hundreds of percentiles were accepted, and ran out of memory

Bug 129 of the audit of `bdc434ae`.

**How it showed.** The `order` task of a query with 500 percentiles failed on workers of 64 MiB. From 49 on, it was saved only by its retry.

**Cause.** The selector took a whole batch of short sorted rows. In small groups it kept nearly all of them, and expanded each to the full
width of the result.

**Fix.** It hands its rows over whenever they take 512 KiB.

**Test.** "wide: 200 percentiles of small groups" in `crates/programs/cli/tests/hostile/known.py`.

**Cost.** None.
