# `2027-01-31 16:00-20:00` became an instant

Bug 778, found by an independent model tester of file formats.

**How it showed.** Two delivery slots were one group.

**Cause.** The end of the period was read as an offset.

**Fix.** An instant is not inferred from an offset beyond -12:00, nor from one after a space and a time without seconds.

**Test.** `delivery_slots_are_not_times_with_offsets` in `tools/reproductions/files.py`.

**Cost.** Real instants in that form need `types`. `2027-01-31T08:00-10:00` is valid ISO 8601, and stays an instant.
