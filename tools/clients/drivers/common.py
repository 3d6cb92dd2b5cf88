"""What the two Python drivers share: their arguments, their input and their output."""

import json
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

MEMBERS = 2
PARTITIONS = 6
COMMITS_PER_ABORT = 5

_output = threading.Lock()


@dataclass(frozen=True)
class Order:
    partition: int
    value: str
    headers: list[tuple[str, bytes]]


@dataclass(frozen=True)
class Login:
    ca_file: str
    password: str
    user: str = "client"
    mechanism: str = "SCRAM-SHA-512"


def login() -> Login | None:
    if "CA_FILE" not in os.environ:
        return None
    return Login(os.environ["CA_FILE"], Path(os.environ["PASSWORD_FILE"]).read_text().strip())


def emit(event: str, **fields: object) -> None:
    with _output:
        print(json.dumps({"event": event, "at": int(time.time() * 1000), **fields}), flush=True)


def orders() -> Iterator[Order]:
    """Records each message as sent, and gives it to the caller to send."""
    for line in sys.stdin:
        intended, partition, value, due = line.split()
        emit("sent", value=value, partition=int(partition), intended=int(intended), due=int(due))
        headers = [("baton-deliver-at", due.encode())] if int(due) else []
        yield Order(int(partition), value, headers)


def run(
    produce: Callable[[str, str, bool], None], consume: Callable[[str, str, int, list[str]], None]
) -> None:
    bootstrap, name, *options = sys.argv[1:]
    for member in range(MEMBERS):
        threading.Thread(target=consume, args=(bootstrap, name, member, options)).start()
    produce(bootstrap, name, "idempotent" in options)
