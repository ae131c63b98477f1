"""Damages files in place, under whoever has them open. TOLLGATE_DAMAGE_SEEDS asks for more tries."""

import os
import random

SEEDS = int(os.environ.get("TOLLGATE_DAMAGE_SEEDS", "1"))


def flip_bits(file, size, rng):
    for place in rng.sample(range(size), k=1 + size // 300):
        os.pwrite(file, bytes([os.pread(file, 1, place)[0] ^ 1 << rng.randrange(8)]), place)


def truncate(file, size, rng):
    os.truncate(file, rng.choice([0, rng.randrange(size)]))


def overwrite(file, size, rng):
    os.pwrite(file, rng.randbytes(size - (start := rng.randrange(min(size, 1500)))), start)


HARMS = [flip_bits, truncate, overwrite]


def damage_all(paths, harm, seed):
    files, rng = sorted(path for path in paths if path.is_file() and path.stat().st_size), random.Random(seed)
    assert files
    # Hard links are one file.
    for path in {path.stat().st_ino: path for path in files}.values():
        path.chmod(0o644)
        with path.open("r+b") as file:
            harm(file.fileno(), path.stat().st_size, rng)
