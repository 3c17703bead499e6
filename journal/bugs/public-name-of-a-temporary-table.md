# `DELETE FROM public.t` reached a temporary table

It has the cause of bug 912, and was a lead of an independent model tester.

**How it showed.** With a temporary table `t`, every statement about `public.t` used the temporary one, even if another client had created a lasting `t`.

**Cause.** `t` and `public.t` have one key.

**Fix.** A statement's summary lists the names that were written with `public`, also in views. One that resolves to a temporary table is refused.

**Test.** `a_name_in_public_never_means_a_temporary_table` in `tools/reproductions/table_names.py`.

**Cost.** The lasting table cannot be used while the temporary one hides it.

**Tried.** Two keys would let a statement use both tables. That was rejected by reading, since plans and the fingerprints of 0.3.0 count a statement's tables by their keys.
