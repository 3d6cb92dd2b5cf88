"""Two local clusters, run through the `baton` command as an operator would."""

import json
import os
import random
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from clients.harness.roster import ROOT

COMMAND_TIMEOUT_S = 900


@dataclass(frozen=True)
class Node:
    cluster: str
    id: int
    pid: int | None
    kafka: str
    controller: bool


def _build() -> Path:
    """One build serves the whole run, whatever becomes of the sources meanwhile."""
    return Path(subprocess.check_output([ROOT / "scripts/build"], text=True).strip(), "bin/baton")


class Realm:
    def __init__(self, folder: Path, baton: Path | None) -> None:
        self._folder = str(folder)
        self._baton = baton or _build()
        self.home = "old"
        """The cluster that the partitions are on, or on their way to."""

    def up(self, new_nodes: int) -> None:
        # Above those of the tests and the demo, which could take a stopped node's ports.
        port = f"--base-port={random.randrange(30_300, 32_500, 10)}"
        self._local("up", "--cluster=old", "--nodes=3", "--store=segments", port)
        new = ("--cluster=new", f"--nodes={new_nodes}", "--store=packs", "--link=old")
        self._local("up", *new, port)

    def down(self) -> None:
        if running := [str(node.id) for node in self.nodes() if node.pid]:
            self._local("stop", *running, "--kill")

    def nodes(self) -> list[Node]:
        listed = json.loads(self._local("nodes", "--json"))
        return [Node(n["cluster"], n["id"], n["pid"], n["kafka"], n["controller"]) for n in listed]

    def bootstrap(self, *clusters: str) -> str:
        return ",".join(node.kafka for node in self.nodes() if node.cluster in clusters)

    def move(self) -> None:
        self._operate("move", "start", "--from=old", "--to=new")
        self.home = "new"
        self._operate("move", "wait")

    def move_back(self) -> None:
        self._operate("move", "back")
        self.home = "old"
        self._operate("move", "wait")

    def upgrade(self) -> None:
        self._local("upgrade", f"--cluster={self.home}")

    def switch_off_old(self) -> None:
        self._operate("retire", "old", "--wait")
        self._local("down", "--cluster=old")

    def kill(self, node: Node, down_s: float) -> None:
        self._signal(node, signal.SIGKILL)
        time.sleep(down_s)
        self._start(node)

    def restart(self, node: Node, down_s: float) -> None:
        self._local("stop", str(node.id))
        time.sleep(down_s)
        self._start(node)

    def pause(self, node: Node, down_s: float) -> None:
        self._signal(node, signal.SIGSTOP)
        time.sleep(down_s)
        self._signal(node, signal.SIGCONT)

    def _start(self, node: Node) -> None:
        try:
            self._local("start", str(node.id))
        except RuntimeError as failure:  # An upgrade may be restarting the same node.
            print(f"Trying once more: {failure}", flush=True)
            self._local("start", str(node.id))

    @staticmethod
    def _signal(node: Node, number: signal.Signals) -> None:
        with suppress(ProcessLookupError):  # An upgrade may have stopped it just now.
            if node.pid:
                os.kill(node.pid, number)

    def _local(self, verb: str, *arguments: str) -> str:
        return self._run("local", verb, self._folder, *arguments)

    def _operate(self, *arguments: str) -> None:
        self._run(*arguments, "--local", self._folder)

    def _run(self, *arguments: str) -> str:
        done = subprocess.run(
            [self._baton, *arguments], capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
        )
        if done.returncode:
            cause = done.stderr.strip().rpartition("\n")[2]
            raise RuntimeError(f"`baton {' '.join(arguments)}` failed: {cause}")
        return done.stdout
