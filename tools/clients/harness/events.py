"""Writes the harness's own part of the record."""

import json
import time
from pathlib import Path


def now_ms() -> int:
    return int(time.time() * 1000)


class EventFile:
    """Any thread may add to it, since each event is one appended line."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("ab", buffering=0)

    def add(self, event: str, **fields: object) -> None:
        self._file.write(json.dumps({"event": event, "at": now_ms(), **fields}).encode() + b"\n")
