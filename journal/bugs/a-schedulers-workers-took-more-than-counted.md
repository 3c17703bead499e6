# A scheduler's records of workers took more than was counted

Found by a model developer, who was asked why the test of a scheduler's memory had so little margin on 3,000 workers.

**How it showed.** The queue counts 512 bytes for each worker of each job. A job of one task held 183 KB on 257 workers, against an estimate of 138 KB. On 3,000 it peaked at 1.24 times its estimate, and on 1,000 at 0.93.

**Cause.** The count was right, but the list of records doubled as it grew, so up to half of it was empty.

**Fix.** The list starts with room for the workers that the job is given, and grows by a 16th. A worker now takes about 425 bytes, with a failure domain of 36 characters.

**Cost.** A job that workers keep joining copies the list more often, about 16 records for each newcomer.

**Test.** `check_records_of_workers` in `crates/control/scheduler/tests/scale.rs`.
