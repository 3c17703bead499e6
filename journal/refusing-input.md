# Input that cannot be read correctly

**Problem.** An overwritten Delta or Iceberg table counted double, JSON lines were parsed as CSV, a tab-separated file
became one column, and `b.csv.deflate` was skipped. All exited with 0. The listing and the parser both assumed that what
they did not recognize was harmless. The options below were reasoned about, and only the chosen ones were built.

**Table formats.** Looking for a log in the named folder would miss a partition folder, a glob, a parent folder and a link.
So the rule is about files: no listed file may lie below a table's root. On disk, every ancestor of a file's canonical path
is checked once. In S3, the listing itself shows the roots below its prefix, and each folder above the prefix costs one
more request. Asking for each of the five markers would cost five, so that is only the fallback for a folder that has over
one page of children or may not be listed. A denied request counts as no marker, because failing would lock out everyone
whose policy allows only one prefix. One file that is named directly is read, since the answer is right for that file.

**Unknown files.** A list of known data suffixes can never be complete, and a warning does not stop a scheduled job. So
every unknown file is refused, except empty files and a few conventional names such as `README.md`.

**Globs.** The `glob` crate's walker drops names that are not UTF-8, broken links and files in folders that it cannot
search, all without an error. Its matcher is kept, and a short walker replaces the rest.

**The same file twice.** Dropping one of two paths would have to choose between their partition values, so both are named
in a refusal. Files are compared by canonical path and not by inode, because hard links are how tools store equal files.

**Content.** Names prove nothing, so the client checks the first block of every CSV file, which inference reads anyway.
Magic bytes alone would refuse the header `ORCID,name`, so they only name a file that has been found not to be text. Another
delimiter must appear unquoted in the header and in the rows, which leaves a true one-column file readable.

**No header.** Spark writes CSV without a header by default, and `count(*)` then lost one row for each file. A first line
with the same types as the rows is now refused. That also refuses the real header `country,2026,2027` above numbers, which
no reader can tell from a row. A headerless file with only text columns still goes undetected.

**Cost.** `EXPLAIN` over 20,000 CSV files in 2,000 local folders took 4.0 to 4.4 s before and 3.8 to 4.0 s after, on a
loaded machine.
