"""Record files: one JSON event a line, in a gzip stream that stays readable if its writer dies."""

import json
import os
import socket
import time
import uuid
import zlib
from pathlib import Path
from typing import Any

VERSION = 1
GZIP = 16 + zlib.MAX_WBITS

Event = dict[str, Any]


class Record:
    """One process's record. Its name is unique, so folders from many machines can be merged."""

    def __init__(self, folder: Path, name: str, sync: bool = False) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = (folder / f"{name}.{uuid.uuid4().hex[:8]}.record.gz").open("xb")
        self._packer = zlib.compressobj(wbits=GZIP)
        self._sync = sync
        self.add("open", version=VERSION, host=socket.gethostname(), pid=os.getpid())

    def add(self, kind: str, **fields: object) -> None:
        """Stamps the event with the time. It is safe only after the next flush."""
        line = json.dumps({"is": kind, "t": round(time.time(), 3)} | fields, separators=(",", ":"))
        self._file.write(self._packer.compress(line.encode() + b"\n"))

    def flush(self) -> None:
        self._file.write(self._packer.flush(zlib.Z_SYNC_FLUSH))
        self._file.flush()
        if self._sync:
            os.fdatasync(self._file.fileno())

    def close(self) -> None:
        self._file.write(self._packer.flush())
        self._file.close()


def read_events(path: Path) -> list[Event]:
    """All whole events. The last one may have been cut short."""
    lines = zlib.decompressobj(GZIP).decompress(path.read_bytes()).split(b"\n")[:-1]
    events = [json.loads(line) for line in lines]
    if events and events[0]["version"] != VERSION:
        raise ValueError(f"{path} is a record of version {events[0]['version']}, not {VERSION}")
    return events
