"""A run in which the clients read compacted topics while those move, and are written to."""

import random
import threading
import time
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, KafkaError, Message, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from clients.checker.tables import load_updates
from clients.drivers.common import PARTITIONS
from clients.drivers.librdkafka import connection
from clients.harness.application import Application
from clients.harness.auditor import QUIET
from clients.harness.events import EventFile
from clients.harness.realm import Realm
from clients.harness.roster import Client
from clients.harness.run import PATIENCE_S, stragglers
from clients.harness.steps import SLOW_HANDOFFS_PER_SECOND

CONFIGS = {"cleanup.policy": "compact", "segment.ms": "1000", "min.cleanable.dirty.ratio": "0.01"}
FIRST_UPDATES = 6_000
KEYS = 300

# The others have only gzip without further packages.
LIBRARIES_WITH_ALL_CODECS = {"librdkafka", "sarama", "kafka-go"}
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]

# Each client has a topic for each. Its group starts at the beginning, in that stage.
STAGES = ["before", "moving", "moved"]


class Writer:
    """Gives each partition one of the codecs that its reader has."""

    def __init__(self, readers: list[Client], folder: Path, bootstrap: str, seed: int) -> None:
        self._settings: dict[str, Any] = connection(bootstrap) | {"logger": QUIET}
        self._readers = readers
        self._draw = random.Random(seed)
        self._files = {r.name: EventFile(folder / r.name / "written.jsonl") for r in readers}
        self._producers = [
            Producer(self._settings | {"enable.idempotence": True, "compression.type": codec})
            for codec in CODECS
        ]
        self._failures: list[KafkaError] = []
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._keep_writing, daemon=True)

    def start(self) -> None:
        """Returns once compaction has removed the first record of every partition."""
        admin = AdminClient(self._settings)
        topics = [NewTopic(name, PARTITIONS, config=CONFIGS) for name in self._files]
        for creation in admin.create_topics(topics).values():
            creation.result()
        self._write(2 * PARTITIONS, keys=1)
        self._write(FIRST_UPDATES, KEYS)
        self._thread.start()
        deadline = time.monotonic() + PATIENCE_S
        settings = self._settings | {"group.id": "writer", "fetch.wait.max.ms": 1}
        with closing(Consumer(settings | {"enable.auto.commit": False})) as reader:
            for first in [TopicPartition(n, p, 0) for n in self._files for p in range(PARTITIONS)]:
                reader.assign([first])
                while (got := reader.poll(1)) is None or not got.offset():
                    if time.monotonic() > deadline:
                        raise RuntimeError(f"{first.topic} has not been compacted")
                    time.sleep(0.2)
                    reader.assign([first])

    def stop(self) -> None:
        self._stopping.set()
        self._thread.join()
        if self._failures:
            raise RuntimeError(f"a write has failed: {self._failures[0]}")

    def _keep_writing(self) -> None:
        while not self._stopping.wait(1):
            self._write(5 * PARTITIONS, KEYS)

    def _write(self, updates: int, keys: int) -> None:
        draw = self._draw
        for reader in self._readers:
            codecs = len(CODECS) if reader.library in LIBRARIES_WITH_ALL_CODECS else 2
            for number in range(updates):
                partition = number % PARTITIONS
                key = str(int(keys ** draw.random()))
                value = draw.randbytes(4).hex() * 20 if draw.random() < 0.9 else ""
                self._producers[partition % codecs].produce(
                    reader.name,
                    value.encode() or None,
                    key.encode(),
                    partition,
                    on_delivery=partial(self._note, reader.name, key, value),
                )
            for producer in self._producers:
                producer.poll(0)
        for producer in self._producers:
            producer.flush()

    def _note(
        self, topic: str, key: str, value: str, error: KafkaError | None, at: Message
    ) -> None:
        if error:
            self._failures.append(error)
        else:
            self._files[topic].add(
                "written", partition=at.partition(), offset=at.offset(), key=key, value=value
            )


def run_tables(clients: list[Client], folder: Path, seed: int, baton: Path | None) -> list[Path]:
    """Takes one client of each library's version, and gives the folders of their records."""
    versions = {tuple(client.program): client for client in reversed(clients)}.values()
    readers = {stage: [replace(c, name=f"{c.name}-{stage}") for c in versions] for stage in STAGES}
    everyone = [reader for stage in STAGES for reader in readers[stage]]
    (folder / "steps.jsonl").touch()
    for reader in everyone:
        (folder / reader.name).mkdir()
        (folder / reader.name / "audit.jsonl").touch()
    realm = Realm(folder / "realm", baton, harms_clients=any(c.harmed_by_stops for c in versions))
    applications: list[Application] = []

    def start_readers(stage: str) -> None:
        for reader in readers[stage]:
            applications.append(Application(reader, folder / reader.name, bootstrap))
            cleanup.callback(applications[-1].kill)
        stragglers(applications, Application.is_flowing)
        print(f"{stage}: {len(applications)} groups read", flush=True)

    def has_read_all(application: Application) -> bool:
        places = sorted(load_updates(folder / application.name))
        return application.has_read({partition: offset + 1 for partition, offset in places})

    with ExitStack() as cleanup:
        cleanup.callback(realm.down)
        realm.up(3, secure=False, cuttable=False)
        bootstrap = realm.bootstrap("old")
        writer = Writer(everyone, folder, bootstrap, seed)
        writer.start()
        start_readers("before")
        realm.start_move(SLOW_HANDOFFS_PER_SECOND * len(STAGES))
        start_readers("moving")
        realm.await_move()
        start_readers("moved")
        realm.move_back()
        realm.await_move()
        writer.stop()
        stragglers(applications, has_read_all)
    return [folder / reader.name for reader in everyone]
