"""Damages a file in place."""

import os

PAGE_BYTES = 4096


def damage(path, fault, random):
    with open(path, "r+b") as file:
        size = os.fstat(file.fileno()).st_size
        if fault == "delete runs":
            path.unlink()
        elif size < 2 * PAGE_BYTES:
            return
        elif fault == "truncate runs":
            file.truncate(random.randrange(size))
        elif fault == "swap pages":
            offsets = [page * PAGE_BYTES for page in random.sample(range(size // PAGE_BYTES), 2)]
            pages = [os.pread(file.fileno(), PAGE_BYTES, offset) for offset in offsets]
            for page, offset in zip(pages, reversed(offsets)):
                os.pwrite(file.fileno(), page, offset)
        else:
            offset = random.randrange(size)
            byte = os.pread(file.fileno(), 1, offset) or b"\0"
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << random.randrange(8)]), offset)
