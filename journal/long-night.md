# A long night on separate machines

**The question.** Does a night of a quarter of an hour hold, clean and as a spot night? None has lasted much over two minutes. One machine cannot answer this: it has
no room for the input, and its workers share one disk and one network stack.

**The smallest cluster that answers it.** 16 machines of four cores and 16 GB, each with one worker of 8 GiB, so that most runs go to the disk. The rented night's link and disk are
scaled by a fifth, to 47 MB/s and 48 MiB/s each way. The cores are not scaled, so they limit nothing. The input is 11.2 billion scans, or 313 GB, and three other
statements of a twentieth of that run beside it. The command is `bench/spot.py`, with `--stores`.

**The input is real, and not a few files under many keys.** Copies with patched ids would keep the groups of a small sample, and would cluster the ids of each split, which flatters the gap coding.
So 16 machines of one core each hold a sixteenth of the files, and a relay beside each worker asks the right one. That costs a quarter more core-hours.

**The prediction, written first.** A worker reads 22.5 GB in all, which takes its link 480 s. With 0.3.1 it then receives 15.5 GB of runs, and with the link 75% busy the night takes 950 s.
The new build sends 11 GB, and takes 800 s. A spot night takes 1.55 times as long with 0.3.1, and 1.3 times with the new build.
