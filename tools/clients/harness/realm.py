"""Two local clusters, run through the `baton` command as an operator would."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, fields
from pathlib import Path

from clients.harness import network
from clients.harness.roster import ROOT

COMMAND_TIMEOUT_S = 900
OTHER = {"old": "new", "new": "old"}


@dataclass(frozen=True)
class Node:
    cluster: str
    id: int
    pid: int | None
    kafka: str
    data: str
    controller: bool

    @property
    def host(self) -> str:
        return self.kafka.rpartition(":")[0]


def _build() -> Path:
    """One build serves the whole run, whatever becomes of the sources meanwhile."""
    return Path(subprocess.check_output([ROOT / "scripts/build"], text=True).strip(), "bin/baton")


class Realm:
    def __init__(self, folder: Path, baton: Path | None, *, harms_clients: bool) -> None:
        self._accept = ["--accept=clients"] if harms_clients else []
        self._folder = str(folder)
        self._baton = baton or _build()
        self.home = "old"
        """The cluster that the partitions are on, or on their way to."""

    def up(self, new_nodes: int, *, secure: bool, cuttable: bool) -> None:
        # Above those of the tests and the demo, which could take a stopped node's ports.
        port = f"--base-port={random.randrange(30_300, 32_500, 10)}"
        both = [port, *["--secure"] * secure, *["--own-addresses"] * cuttable]
        self._local("up", "--cluster=old", "--nodes=3", "--store=segments", *both)
        new = ("--cluster=new", f"--nodes={new_nodes}", "--store=packs", "--link=old")
        self._local("up", *new, *both)

    def credentials(self) -> dict[str, str]:
        """What a driver needs in its environment, if the realm is secure."""
        files = {"CA_FILE": "ca.pem", "PASSWORD_FILE": "client.password"}
        paths = {name: Path(self._folder, file) for name, file in files.items()}
        return {name: str(path) for name, path in paths.items() if path.exists()}

    def down(self) -> None:
        if running := [str(node.id) for node in self.nodes() if node.pid]:
            self._local("stop", *running, "--kill")
            self._local("down")

    def nodes(self) -> list[Node]:
        listed = json.loads(self._local("nodes", "--json"))
        return [Node(*(node[field.name] for field in fields(Node))) for node in listed]

    def bootstrap(self, *clusters: str) -> str:
        return ",".join(node.kafka for node in self.nodes() if node.cluster in clusters)

    def start_move(self, handoffs_per_second: int | None = None) -> None:
        """Of everything, to the other cluster."""
        pace = [f"--handoffs-per-second={handoffs_per_second}"] if handoffs_per_second else []
        self._operate("move", "start", f"--from={self.home}", f"--to={OTHER[self.home]}", *pace)
        self.home = OTHER[self.home]

    def pause_move(self) -> None:
        self._operate("move", "pause")

    def move_back(self) -> None:
        self._operate("move", "back")
        self.home = OTHER[self.home]

    def await_move(self) -> None:
        self._operate("move", "wait")

    def upgrade(self) -> None:
        self._local("upgrade", f"--cluster={self.home}", *self._accept)

    def switch_off_old(self) -> None:
        self._operate("retire", "old", "--wait", *self._accept)
        self._local("down", "--cluster=old")

    def leave_signpost(self) -> None:
        self._local("signpost", "--cluster=old")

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

    def wipe(self, node: Node, down_s: float) -> None:
        self._local("stop", str(node.id), "--kill")
        shutil.rmtree(node.data)
        Path(node.data).mkdir()
        time.sleep(down_s)
        self._start(node)

    def power_off(self, node: Node, down_s: float) -> None:
        """As its clients and peers would see it. What it had not synced survives all the same."""
        with network.unplugged(node.host):
            self._signal(node, signal.SIGKILL)
            time.sleep(down_s)
            network.forget_connections(node.host)
        self._start(node)

    def isolate(self, node: Node, down_s: float) -> None:
        self._cut(lambda each: each.id == node.id, down_s)

    def cut_clusters(self, node: Node, down_s: float) -> None:
        self._cut(lambda each: each.cluster == node.cluster, down_s)

    def _cut(self, is_inside: Callable[[Node], bool], down_s: float) -> None:
        nodes = self.nodes()
        inside = [each.host for each in nodes if is_inside(each)]
        with network.cut(inside, [each.host for each in nodes if each.host not in inside]):
            time.sleep(down_s)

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
