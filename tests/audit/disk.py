"""A small ext4 file system in a file, which can fill up and lose power."""

import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

from harness import wait_until


def run(*words: object) -> None:
    subprocess.run(list(map(str, words)), check=True)


def can_mount() -> bool:
    return subprocess.run(["losetup", "--find"], capture_output=True).returncode == 0


class Disk:
    def __init__(self, folder: Path, size: int) -> None:
        self._folder = folder
        self._image = folder.with_suffix(".image")
        self._written = folder.with_suffix(".written")
        folder.mkdir()
        run("truncate", "--size", size, self._image)
        run("mkfs.ext4", "-q", "-b", 4096, self._image)
        self._mount()

    def _mount(self) -> None:
        # Without the periodic commit, only a sync makes a change last.
        run("mount", "-o", "loop,discard,commit=3600", self._image, self._folder)

    def fill(self) -> None:
        with suppress(OSError), (self._folder / "filler").open("ab", buffering=0) as file:
            # Most of it is only reserved, which costs the host no room.
            os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(self._folder).free))
        with suppress(OSError), (self._folder / "filler").open("ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))

    def make_room(self) -> None:
        (self._folder / "filler").unlink()

    def lose_power(self) -> None:
        """Keeps only what has reached the device. Its users must have been killed."""

        def unplug() -> bool:
            run("cp", "--sparse=always", self._image, self._written)
            return subprocess.run(["umount", self._folder], capture_output=True).returncode == 0

        wait_until(unplug, "the last thread of a killed process to let go of its disk")
        self._written.replace(self._image)
        self._mount()
        # An earlier fault's filler returns if its removal was not synced. Syncing it then would
        # have saved the server's changes too.
        (self._folder / "filler").unlink(missing_ok=True)

    def remove(self) -> None:
        """Leaves the logs in the folder."""
        logs = self._folder.with_suffix(".logs")
        (self._folder / "logs").mkdir(exist_ok=True)
        run("cp", "-r", self._folder / "logs", logs)
        run("umount", "--lazy", self._folder)
        logs.rename(self._folder / "logs")
        self._image.unlink()
