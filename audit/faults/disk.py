"""A node's disk: an ext4 image on a loop device, or a plain directory without root."""

import fcntl
import logging
import os
import shutil
import struct
import subprocess
from contextlib import suppress
from pathlib import Path
from random import Random

IMAGE_BYTES = 4 << 30
PROOF_BYTES = 32
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def _run_tool(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True)


class Disk:
    """All methods but `cut_power` require that the node is stopped."""

    def __init__(self, directory: Path, has_image: bool) -> None:
        self.data_directory = directory / "mount" / "data"
        self._mount_point = directory / "mount"
        self._image = directory / "image"
        self._old_image = directory / "old-image"
        self._old_files = directory / "old-files"
        self._mount_point.mkdir(parents=True)
        if has_image:
            with self._image.open("wb") as image:
                image.truncate(IMAGE_BYTES)
            _run_tool("mkfs.ext4", "-q", "-N", "8192", "-E", "lazy_journal_init=1", self._image)
            self._mount_image()

    def _mount_image(self) -> None:
        _run_tool("mount", "-o", "loop", self._image, self._mount_point)

    def unmount_image(self) -> None:
        if self._mount_point.is_mount():
            _run_tool("umount", self._mount_point)

    def cut_power(self) -> None:
        """Discard all unsynced writes. The disk fails until `restore_power`."""
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            # On an unmounted directory, the ioctl would shut down the machine's own file system.
            if os.fstat(descriptor).st_dev == self._mount_point.parent.stat().st_dev:
                raise OSError(f"no image is mounted at {self._mount_point}")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        self.unmount_image()
        self._mount_image()

    def remove_proof(self) -> None:
        """Remove the file in memory that proves this disk to be current, as a reboot does."""
        root = Path(os.environ.get("LANECAST_VOLATILE_DIRECTORY", "/dev/shm"))
        name = bytes(self.data_directory.resolve()) + b"\0"
        for path in (root / f"lanecast-{os.geteuid()}").glob("*"):
            # Other nodes remove stale files meanwhile.
            with suppress(FileNotFoundError):
                if path.read_bytes()[PROOF_BYTES:].startswith(name):
                    path.unlink()

    def wipe_files(self) -> None:
        shutil.rmtree(self.data_directory)

    def save_files(self) -> None:
        _run_tool("cp", "-aT", self.data_directory, self._old_files)

    def restore_files(self) -> None:
        self.wipe_files()
        _run_tool("cp", "-aT", self._old_files, self.data_directory)
        _run_tool("sync", "--file-system", self.data_directory)
        shutil.rmtree(self._old_files)

    def save_image(self) -> None:
        self.unmount_image()
        _run_tool("cp", "--sparse=always", self._image, self._old_image)
        self._mount_image()

    def restore_image(self) -> None:
        """Roll the disk back in place, which keeps inodes and change times."""
        self.unmount_image()
        self._old_image.replace(self._image)
        self._mount_image()

    def flip_bits(self, rng: Random) -> None:
        """Flip one bit in each of up to three files."""
        paths = sorted(
            p for p in self.data_directory.rglob("*") if p.is_file() and p.stat().st_size
        )
        for path in rng.sample(paths, min(3, len(paths))):
            offset = rng.randrange(path.stat().st_size)
            with path.open("r+b") as file:
                byte = os.pread(file.fileno(), 1, offset)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
            logging.info(f"    flipped bit 0 at {offset=} of {path}")
