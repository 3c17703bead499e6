# Printing CSV and JSON

Printing 20 million rows as CSV took ten times as long as in DuckDB. Each cell became a string, each row a list of them, and all of it ran on the thread that decodes the result.

Cells are now written through one reused buffer, and each batch is formatted on a thread of its own. At most 12 batches or 16 MiB wait, and they are printed in order.
A pool was not needed, since starting a thread costs little beside a batch. The output of 300,000 rows has the same checksum as before, in both formats. The two changes were not timed apart.
Result files are still decoded one at a time, which is the next limit.
