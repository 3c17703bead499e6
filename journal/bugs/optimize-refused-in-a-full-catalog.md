# A full catalog refused the OPTIMIZE that would have made room

Bug 829, found by an independent model tester of membership.

**How it showed.** Once INSERT was refused, OPTIMIZE of 300 files failed too.

**Cause.** A swap was counted like an append.

**Fix.** Only the files that it adds beyond those that it removes count. A swap may also start in a catalog that is over its
budget, unless readers keep many retired files there.

**Test.** The case of this number in `tools/reproductions/leaving.py`.

**Cost.** The catalog can exceed its budget by the replaced files until they are purged.
