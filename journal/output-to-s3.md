# Output that is whole or absent, with no rename

**The problem.** A local `--output` is a hidden folder that is renamed. S3 has no rename, and only one object at a time appears
at once. The readers are Spark, DuckDB and pyarrow, given a folder. The client may be killed anywhere, and its retry may overlap it.

| Option | What goes wrong |
|---|---|
| One object for the whole result | One stream for all of it, and the files must be decoded to be joined |
| Write under a hidden prefix, then copy | The copies still appear one at a time, and the work is doubled |
| A manifest that readers must follow | Sound, but no stock reader follows it, and one given the folder counts a dead try's files too |
| **Files in place, then `_SUCCESS`; and one owner for the folder** | Chosen: schedulers already wait for that file |

`_SUCCESS` alone does not keep a stranger's or an earlier try's files out of the folder. Three things do:

- `_STARTED` is created with `If-None-Match`, and names the job. It stays for good. Were it removed at the end, a writer that had
  found the folder empty hours before could add its files to a finished result.
- A file's name has the id of the stored file in it. Two retries of one job write the same bytes to the same names, so they need
  no lock, and a retry skips what is there.
- Without `--cluster`, the same request id runs the job again, and gets other files. The first try's are removed *before* the new
  ones are sent. To remove them after `_SUCCESS` would show a reader both.

The folder is listed once more before `_SUCCESS`, and must hold exactly the result.

**What is left.** Two clients that are alive at once, with one request id and a temporary cluster each, own the folder together.
Nearly always one fails that last check, but a removal can land just after it. The list in `_SUCCESS` shows that, and the
documents say not to do it. A lease would close the gap only by trusting clocks.

A lost answer is the other trap. The library repeats the request, and the store then refuses it because of the first. So "it exists"
is followed by reading who owns it. The tests drop the answer to one write in four.
