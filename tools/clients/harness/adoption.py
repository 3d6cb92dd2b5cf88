"""Apache Kafka, and the one local cluster that adopts it."""

import os
import random
import signal
import subprocess
from pathlib import Path
from typing import override

from confluent_kafka import Consumer

from clients.harness.auditor import DORMANT, LOOK_TIMEOUT_S, Asker, Auditor
from clients.harness.realm import Realm
from clients.harness.roster import ROOT, Client

SCRIPT = ROOT / "scripts/kafka-local"
CONTROLLER_PORT_OFFSET = 100
HEAP = "512m"


class AdoptionAuditor(Auditor):
    """Looks with consumers. librdkafka's admin client crashes at Kafka's NOT_COORDINATOR."""

    def __init__(self, clients: list[Client], folder: Path, bootstrap: str) -> None:
        super().__init__(clients, folder, bootstrap)
        self._readers = {
            group: Consumer(self._settings | {"group.id": group})
            for client in clients
            for group in (client.name, client.name + DORMANT)
        }

    @override
    def _asker(self) -> Asker:
        return lambda group, asked: lambda: self._readers[group].committed(asked, LOOK_TIMEOUT_S)


class AdoptingRealm(Realm):
    """Kafka takes the place of the old cluster."""

    def __init__(self, folder: Path, baton: Path | None, *, harms_clients: bool) -> None:
        super().__init__(folder, baton, harms_clients=harms_clients)
        self._kafka_folder = folder.with_name("kafka")
        self._brokers = ""
        self._signpost: subprocess.Popen[bytes] | None = None

    @override
    def up(self, new_nodes: int, *, secure: bool, cuttable: bool) -> None:
        port = random.randrange(30_300, 32_000, 10)
        self._brokers = self._kafka("up", "--port", str(port), "--heap", HEAP).strip()
        self._await_coordinators()
        properties = self._kafka_folder / "adopt.properties"
        properties.write_text(
            f"bootstrap.servers={self._brokers}\n"
            f"bootstrap.controllers=127.0.0.1:{port + CONTROLLER_PORT_OFFSET}\n"
        )
        ports = f"--base-port={port + 2 * CONTROLLER_PORT_OFFSET}"
        self._local("up", "--cluster=new", f"--nodes={new_nodes}", ports, f"--adopt={properties}")

    @override
    def down(self) -> None:
        if self._signpost:
            self._signpost.kill()
        self._kafka("down")
        if Path(self._folder).exists():
            super().down()

    @override
    def bootstrap(self, *clusters: str) -> str:
        both = [self._brokers * ("old" in clusters), super().bootstrap(*clusters)]
        return ",".join(filter(None, both))

    @override
    def start_move(self, handoffs_per_second: int | None = None) -> None:
        self._operate("move", "start", "--from=kafka", "--to=new", "--hold")

    @override
    def await_move(self) -> None:
        self._operate("move", "wait", "--phase=done")

    @override
    def upgrade(self) -> None:
        """Restarts Kafka's brokers in turn, to show what its elections do with no cut."""
        for file in sorted(self._kafka_folder.glob("*/pid")):
            pid = file.read_text().strip()
            os.kill(int(pid), signal.SIGTERM)
            subprocess.run(["tail", f"--pid={pid}", "-f", os.devnull], check=True)
            self._kafka("up", "--heap", HEAP)

    @override
    def switch_off_old(self) -> None:
        """Groups leave Kafka at the release."""
        self._operate("move", "release", "--accept=clients")  # Which Kafka 3 needs.
        self._operate("retire", "kafka", "--wait", *self._accept)
        self._kafka("down")
        addresses = (f"--listen={self._brokers}", f"--to={self.bootstrap('new')}")
        with (self._kafka_folder / "signpost.log").open("w") as log:
            self._signpost = subprocess.Popen(
                [self._baton, "signpost", *addresses], stdout=log, stderr=log
            )

    def _await_coordinators(self) -> None:
        """Kafka makes them when first asked, and only Java's client waits for that."""
        describe = ("--bootstrap-server", self._brokers, "--describe", "--group", "none")
        subprocess.run([SCRIPT, "tool", "consumer-groups", *describe], capture_output=True)

    def _kafka(self, verb: str, *options: str) -> str:
        return subprocess.check_output([SCRIPT, verb, self._kafka_folder, *options], text=True)
