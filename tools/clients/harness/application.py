"""Runs one driver, and feeds it messages at a pace that does not depend on its answers."""

import math
import os
import random
import signal
import subprocess
import threading
from contextlib import suppress
from itertools import count
from pathlib import Path

from clients.checker.record import load
from clients.drivers.common import MEMBERS, PARTITIONS
from clients.harness.events import now_ms
from clients.harness.roster import INSTALLED, ROOT, Client

# A burst goes to several partitions, so that one call to the library spans several brokers.
BURST = 3

# Only this partition gets scheduled messages, among plain ones: they void its reported offsets.
SCHEDULED_PARTITION = PARTITIONS - 1


class Application:
    def __init__(self, client: Client, folder: Path, bootstrap: str) -> None:
        self.name = client.name
        self._folder = folder
        self._stopping = threading.Event()
        with (folder / "driver.jsonl").open("a") as out, (folder / "driver.log").open("a") as log:
            self._process = subprocess.Popen(
                [*client.program, bootstrap, client.name, *client.options],
                cwd=ROOT,
                env={**os.environ, "NODE_PATH": str(INSTALLED / "node_modules")},
                bufsize=0,
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=log,
            )

    def start_sending(self, per_second: int, longest_delay_ms: int, seed: int) -> None:
        draw = random.Random(f"{seed} {self.name}")
        pace = (per_second, longest_delay_ms, draw)
        threading.Thread(target=self._feed, args=pace, daemon=True).start()

    def stop_sending(self) -> None:
        self._stopping.set()

    def kill(self) -> None:
        self.stop_sending()
        self._process.kill()
        self._process.wait()

    def send_signal(self, number: signal.Signals) -> None:
        self._process.send_signal(number)

    def has_ended(self) -> bool:
        return self._process.poll() is not None

    def has_joined(self) -> bool:
        """Whether each member has its share of the partitions."""
        if self.has_ended():
            raise RuntimeError(f"{self.name} has ended: see {self._folder / 'driver.log'}")
        assignments = load(self._folder).assignments
        return len({each.member for each in assignments if each.partitions}) == MEMBERS

    def is_flowing(self) -> bool:
        return len({got.partition for got in load(self._folder).deliveries}) == PARTITIONS

    def has_delivered_since(self, time_ms: int) -> bool:
        return any(got.at > time_ms for got in load(self._folder).deliveries)

    def is_settled(self) -> bool:
        """Whether every send has had its answer, and every scheduled message is due."""
        messages = load(self._folder).messages.values()
        return all(each.settled < math.inf and each.due < now_ms() - 500 for each in messages)

    def has_read(self, ends: dict[int, int]) -> bool:
        read = {(got.partition, got.offset + 1) for got in load(self._folder).deliveries}
        return read >= set(ends.items())

    def _feed(self, per_second: int, longest_delay_ms: int, draw: random.Random) -> None:
        assert self._process.stdin
        numbers = count()
        intended_ms = float(now_ms())
        with suppress(BrokenPipeError):
            while not self._stopping.wait((intended_ms - now_ms()) / 1000):
                lines = ""
                for partition in draw.sample(range(PARTITIONS), BURST):
                    value = f"{next(numbers)}-{draw.randbytes(8).hex()}"
                    may_wait = longest_delay_ms > 0 and partition == SCHEDULED_PARTITION
                    scheduled = may_wait and draw.random() < 0.5
                    due_ms = intended_ms + draw.randrange(longest_delay_ms) if scheduled else 0
                    lines += f"{intended_ms:.0f} {partition} {value} {due_ms:.0f}\n"
                self._process.stdin.write(lines.encode())
                intended_ms += draw.expovariate(per_second / BURST) * 1000
