"""A second witness, which looks at the groups' offsets as they run, and reads all at the end."""

import logging
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from clients.drivers.common import PARTITIONS
from clients.drivers.librdkafka import connection
from clients.harness.events import EventFile, now_ms
from clients.harness.roster import Client

LOOK_INTERVAL_S = 1
LOOK_TIMEOUT_S = 3
TIMEOUT_S = 60
DORMANT = "-dormant"

# Lost connections are expected here, and are not worth a line each.
QUIET = logging.getLogger("auditor")
QUIET.disabled = True

Answer = Callable[[], list[TopicPartition]]
Asker = Callable[[str, list[TopicPartition]], Answer]


class Auditor:
    def __init__(self, clients: list[Client], folder: Path, bootstrap: str) -> None:
        self._settings: dict[str, Any] = connection(bootstrap) | {"logger": QUIET}
        self._stopping = threading.Event()
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._files = {c.name: EventFile(folder / c.name / "audit.jsonl") for c in clients}
        for client in clients:
            self._files[client.name].add(
                "client",
                idempotent=client.idempotent,
                library=client.library,
                commit_failure=client.commit_failure,
            )

    def create_topics(self) -> None:
        topics = [NewTopic(name, PARTITIONS) for name in self._files]
        admin = AdminClient(self._settings)
        for creation in admin.create_topics(topics, request_timeout=TIMEOUT_S).values():
            creation.result()

    def leave_dormant_groups(self) -> None:
        """Commits for a second group on each topic, which does nothing else."""
        admin = AdminClient(self._settings)
        for name, file in self._files.items():
            offsets = [TopicPartition(name, index, index + 1) for index in range(PARTITIONS)]
            asked = ConsumerGroupTopicPartitions(name + DORMANT, offsets)
            (answer,) = admin.alter_consumer_group_offsets([asked]).values()
            for each in answer.result().topic_partitions:
                if not each.error:
                    file.add("left", partition=each.partition, offset=each.offset)

    def start_looking(self) -> None:
        self._watcher.start()

    def stop_looking(self) -> None:
        self._stopping.set()
        self._watcher.join()

    def look(self) -> None:
        """Tries until it has seen every group."""
        deadline = time.monotonic() + TIMEOUT_S
        while not self._try_to_look():
            if time.monotonic() > deadline:
                raise RuntimeError("the auditor cannot read the groups' offsets")

    def _asker(self) -> Asker:
        """With a new admin client each time, since one keeps to the first coordinator it found."""
        admin = AdminClient(self._settings)

        def ask(group: str, partitions: list[TopicPartition]) -> Answer:
            (answer,) = admin.list_consumer_group_offsets(
                [ConsumerGroupTopicPartitions(group, partitions)], request_timeout=LOOK_TIMEOUT_S
            ).values()
            return lambda: answer.result().topic_partitions

        return ask

    def _try_to_look(self) -> bool:
        ask = self._asker()
        began = now_ms()
        asked = {
            (name, event): ask(group, _partitions(name))
            for name in self._files
            for event, group in (("looked", name), ("found", name + DORMANT))
        }
        seen = 0
        for (name, event), answer in asked.items():
            with suppress(KafkaException):  # No answer is not a wrong answer.
                for each in answer():
                    if not each.error:
                        seen += 1
                        offset = max(each.offset, -1)
                        self._files[name].add(
                            event, began=began, partition=each.partition, offset=offset
                        )
        return seen == len(asked) * PARTITIONS

    def read_everything(self) -> dict[str, dict[int, int]]:
        """Records every topic's contents, and gives its partitions' end offsets."""
        settings = {"group.id": "auditor", "enable.auto.commit": False, "check.crcs": True}
        ends: dict[str, dict[int, int]] = {name: {} for name in self._files}
        with closing(
            Consumer(self._settings | settings | {"enable.partition.eof": True})
        ) as reader:
            unread = {(name, index) for name in self._files for index in range(PARTITIONS)}
            reader.assign([TopicPartition(name, index, 0) for name, index in unread])
            deadline = time.monotonic() + TIMEOUT_S
            while unread:
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the auditor cannot read {sorted(unread)} to the end")
                for got in reader.consume(10_000, 0.1):
                    name, index, offset = got.topic() or "", got.partition() or 0, got.offset() or 0
                    if (error := got.error()) is None:
                        value = (got.value() or b"").decode(errors="replace")
                        self._files[name].add("stored", partition=index, offset=offset, value=value)
                        ends[name][index] = offset + 1
                    elif error.code() == error._PARTITION_EOF:
                        unread.discard((name, index))
        return ends

    def _watch(self) -> None:
        while not self._stopping.wait(LOOK_INTERVAL_S):
            self._try_to_look()


def _partitions(topic: str) -> list[TopicPartition]:
    return [TopicPartition(topic, index) for index in range(PARTITIONS)]
