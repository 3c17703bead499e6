"""Counts the resident pages that processes map from files, with each page counted once.

A worker and its executors run different parts of one program, so the largest `RssFile` is too little and the sum is too much.
`Pss` is too little as well, because other workers and clients map the same file. Only the page tables give the answer.
"""

import collections
import contextlib
import os
from collections.abc import Iterable
from typing import Any

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
ENTRY_BYTES = 8
# In the last byte of an entry of `pagemap`, these bits say that the page is resident, and is not a private copy.
PRESENT_AND_FILE = 0b1010_0000
IS_COUNTED = bytes(byte & PRESENT_AND_FILE == PRESENT_AND_FILE for byte in range(256))


def file_mappings(pid: int) -> list[list[Any]]:
    """Returns the file, the offset, the first address and the end of each mapping. Adjacent parts of a file are joined."""
    mappings: list[list[Any]] = []
    with open(f"/proc/{pid}/maps", "rb") as lines:
        for line in lines:
            addresses, _, digits, device, inode = line.split()[:5]
            start, end = (int(address, 16) for address in addresses.split(b"-"))
            file, offset = (device, inode), int(digits, 16)
            match mappings[-1:]:
                case [last] if last[0] == file and last[3] == start and last[1] + start - last[2] == offset:
                    last[3] = end
                case _ if inode != b"0":
                    mappings.append([file, offset, start, end])
    return mappings


def mapped_kib(pids: Iterable[int]) -> int:
    """Returns the size of the program's pages and of the shared memory that any of these processes has resident."""
    # Each file has an integer with one byte for each of its pages.
    pages: dict[tuple[bytes, bytes], int] = collections.defaultdict(int)
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(f"/proc/{pid}/pagemap", "rb", 0) as table:
            for file, offset, start, end in file_mappings(pid):
                entries = os.pread(table.fileno(), (end - start) // PAGE_BYTES * ENTRY_BYTES, start // PAGE_BYTES * ENTRY_BYTES)
                flags = entries[ENTRY_BYTES - 1 :: ENTRY_BYTES].translate(IS_COUNTED)
                pages[file] |= int.from_bytes(flags, "little") << offset // PAGE_BYTES * 8
    return sum(flags.bit_count() for flags in pages.values()) * PAGE_BYTES // 1024
