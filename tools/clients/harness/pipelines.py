"""A run in which each client is a transactional pipeline, as `clients.drivers` describes."""

import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from clients.checker.pipelines import copies, owed
from clients.checker.record import load
from clients.drivers.common import COMMITS_PER_ABORT, PARTITIONS
from clients.drivers.librdkafka import connection, insist
from clients.harness.application import Application
from clients.harness.auditor import QUIET
from clients.harness.events import EventFile, now_ms
from clients.harness.roster import Client
from clients.harness.run import Plan, start_realm, stragglers
from clients.harness.steps import Steps

TRANSACTIONS_PER_SECOND = 5

# Long enough for a successor to start, and shorter than any member's session.
ZOMBIE_S = 6

# For what is still on its way through a pipeline, or what it may yet write twice.
SETTLING_S = 3


class Witness:
    """Writes every pipeline's input, with aborted records among it, and reads its output."""

    def __init__(self, clients: list[Client], folder: Path, bootstrap: str) -> None:
        self._settings: dict[str, Any] = connection(bootstrap) | {"logger": QUIET}
        self._files = {c.name: EventFile(folder / c.name / "audit.jsonl") for c in clients}
        admin = AdminClient(self._settings)
        topics = [NewTopic(name + end, PARTITIONS) for name in self._files for end in ("", "-out")]
        for creation in admin.create_topics(topics).values():
            creation.result()

    def write(self, per_second: int, seed: int, stopping: threading.Event) -> None:
        producer = Producer(self._settings | {"transactional.id": "witness"})
        insist(producer.init_transactions)
        draw, numbers = random.Random(seed), count()
        while not stopping.wait(1 / TRANSACTIONS_PER_SECOND):
            values = [str(next(numbers)) for _ in range(per_second // TRANSACTIONS_PER_SECOND)]
            producer.begin_transaction()
            for name, file in self._files.items():
                for value in values:
                    partition = draw.randrange(PARTITIONS)
                    file.add("sent", value=value, partition=partition, intended=now_ms(), due=0)
                    producer.produce(name, value.encode(), partition=partition)
            if _end(producer, commit=draw.randrange(COMMITS_PER_ABORT) > 0):
                for file in self._files.values():
                    for value in values:
                        file.add("acked", value=value, offset=-1)

    def read(self, stopping: threading.Event) -> None:
        settings = self._settings | {"group.id": "witness", "enable.auto.commit": False}
        outputs = {f"{name}-out": file for name, file in self._files.items()}
        with closing(Consumer(settings | {"check.crcs": True})) as reader:
            reader.assign([TopicPartition(t, p, 0) for t in outputs for p in range(PARTITIONS)])
            while not stopping.is_set():
                for got in reader.consume(10_000, 0.02):
                    if not got.error():
                        outputs[got.topic() or ""].add(
                            "delivered",
                            member=0,
                            partition=got.partition(),
                            offset=got.offset(),
                            value=(got.value() or b"").decode(errors="replace"),
                        )


def _end(producer: Producer, *, commit: bool) -> bool:
    """Whether the transaction has committed."""
    producer.flush()
    try:
        if commit:
            insist(producer.commit_transaction)
            return True
    except KafkaException as failure:
        if not failure.args[0].txn_requires_abort():
            raise
    insist(producer.abort_transaction)
    return False


class Supervisor:
    """Starts each pipeline again when it has ended, as its scheduler would."""

    def __init__(self, clients: list[Client], folder: Path, bootstrap: str) -> None:
        self._starts = [partial(Application, c, folder / c.name, bootstrap) for c in clients]
        self._lock = threading.Lock()
        self._zombies: list[Application] = []
        self.running = [start() for start in self._starts]

    def watch(self, stopping: threading.Event) -> None:
        while not stopping.wait(1):
            with self._lock:
                for at, application in enumerate(self.running):
                    if application.has_ended():
                        self.running[at] = self._starts[at]()

    def make_zombies(self) -> None:
        """Each pipeline is frozen, is replaced, and wakes up. It must then be fenced."""
        time.sleep(SETTLING_S)
        with self._lock:
            self._zombies = self.running
            for zombie in self._zombies:
                zombie.send_signal(signal.SIGSTOP)
            self.running = [start() for start in self._starts]
        time.sleep(ZOMBIE_S)
        for zombie in self._zombies:
            zombie.send_signal(signal.SIGCONT)
        if unfenced := stragglers(self._zombies, Application.has_ended):
            raise RuntimeError(f"these zombies were not fenced: {', '.join(unfenced)}")
        replaced_at = now_ms()
        stragglers(self.running, lambda each: each.has_delivered_since(replaced_at + 1_000))

    def kill(self) -> None:
        for application in self.running + self._zombies:
            application.kill()


def run_pipelines(
    plan: Plan, clients: list[Client], folder: Path, seed: int, baton: Path | None
) -> None:
    def has_caught_up(application: Application) -> bool:
        record = load(folder / application.name)
        return owed(record) <= copies(record).keys()

    input_ends, run_ends = threading.Event(), threading.Event()
    events = EventFile(folder / "steps.jsonl")
    with ExitStack() as cleanup:
        realm = start_realm(plan, clients, folder, baton, cleanup)
        witness = Witness(clients, folder, realm.bootstrap("old", "new"))
        supervisor = Supervisor(clients, folder, realm.bootstrap("old"))
        cleanup.callback(supervisor.kill)
        pool = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(run_ends.set)
        cleanup.callback(input_ends.set)
        writing = pool.submit(witness.write, plan.messages_per_second, seed, input_ends)
        others = [pool.submit(witness.read, run_ends), pool.submit(supervisor.watch, run_ends)]
        if late := stragglers(supervisor.running, Application.is_flowing):
            raise RuntimeError(f"these pipelines did not get going: {', '.join(late)}")

        steps = Steps(realm, events, plan.linger_s, seed)
        steps.add_fault("zombies", supervisor.make_zombies)
        for name in [*plan.steps, "zombies"]:
            steps.take(name, lambda: None)
        input_ends.set()
        writing.result()
        stragglers(supervisor.running, has_caught_up)
        time.sleep(SETTLING_S)
        run_ends.set()
        for each in others:
            each.result()
