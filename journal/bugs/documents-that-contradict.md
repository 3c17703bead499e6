# The documents contradicted each other

Bug 896, found by an independent model reader of the promises.

**How it showed.** Eighteen pairs of statements disagreed, such as a promise and the guide's exception to it.

**Cause.** Each page was changed with its feature, and the others were not.

**Fix.** Most went with the bug behind them: unknown outcomes, one table under two names, and `chmod`. For the others, the page that lacked it now has the default of `--allow-path`, the local cluster's key, the order at a full queue, the threshold of a slow worker, the advice after a Delta conflict and the overflow in a join key. The exemption from the memory cap is a matter of the product, and not of wording.

**Test.** None, since nothing but the documents changed.

**Cost.** None.
