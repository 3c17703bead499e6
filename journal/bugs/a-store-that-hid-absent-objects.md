# A store that answers 403 for an absent object was never used

Found by an independent model tester of the shuffle, by reading.

**How it showed.** Ten seconds into a job the store was failing, and no check ever passed.

**Cause.** The workers' probe reads an object that does not exist. Amazon's S3 refuses that if the keys may list only below a prefix.

**Fix.** A refused read is followed by a listing of that key. If it is not listed, it is absent. That also lets a lost object be recomputed at once.

**Test.** `a_spill_store_may_answer_403_for_an_absent_object` in `tools/reproductions/s3_protocol.py`, which fails on 0.4.0.

**Cost.** One listing for each worker every 10 s during a job, in such a store.
