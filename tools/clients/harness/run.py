"""One run, from an empty folder to a full record."""

import os
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from clients.harness.adoption import AdoptingRealm, AdoptionAuditor
from clients.harness.application import Application
from clients.harness.auditor import Auditor
from clients.harness.events import EventFile
from clients.harness.realm import Realm
from clients.harness.roster import Client
from clients.harness.steps import Steps

# Longer than any client's own limit on a send or a session.
PATIENCE_S = 150

# Longer than kafka-python waits for a fetch from a node that has lost power.
KAFKA_PYTHON_PATIENCE_S = 330


@dataclass(frozen=True)
class Plan:
    steps: list[str]
    new_nodes: int
    messages_per_second: int
    linger_s: float
    longest_delay_ms: int = 20_000
    """Of a scheduled message. One that outlasts a move is delivered by a cluster that copied it."""
    secure: bool = False
    cuts_links: bool = False
    adopts: bool = False
    """The old cluster is Apache Kafka, which has no scheduled messages."""


def start_realm(
    plan: Plan, clients: list[Client], folder: Path, baton: Path | None, cleanup: ExitStack
) -> Realm:
    for client in clients:
        (folder / client.name).mkdir()
    harms_clients = any(client.harmed_by_stops for client in clients)
    kind = AdoptingRealm if plan.adopts else Realm
    realm = kind(folder / "realm", baton, harms_clients=harms_clients)
    cleanup.callback(realm.down)
    realm.up(plan.new_nodes, secure=plan.secure, cuttable=plan.cuts_links)
    os.environ |= realm.credentials()
    return realm


def run(plan: Plan, clients: list[Client], folder: Path, seed: int, baton: Path | None) -> None:
    events = EventFile(folder / "steps.jsonl")
    if plan.adopts:
        events.add("adoption")
    with ExitStack() as cleanup:
        realm = start_realm(plan, clients, folder, baton, cleanup)
        witness = AdoptionAuditor if plan.adopts else Auditor
        auditor = witness(clients, folder, realm.bootstrap("old", "new"))
        auditor.create_topics()
        auditor.leave_dormant_groups()
        bootstrap = realm.bootstrap("old")
        applications = []
        for client in clients:
            applications.append(Application(client, folder / client.name, bootstrap))
            cleanup.callback(applications[-1].kill)
        _warm_up(applications, plan, seed)

        auditor.start_looking()
        cleanup.callback(auditor.stop_looking)
        steps = Steps(realm, events, plan.linger_s, seed)
        for name in plan.steps:
            steps.take(name, auditor.look)

        # A client that never gets there is for the checker to find.
        for application in applications:
            application.stop_sending()
        stragglers(applications, Application.is_settled)
        ends = auditor.read_everything()
        late = stragglers(applications, lambda each: each.has_read(ends[each.name]))
        if plan.cuts_links:
            slow = [a for a in applications if a.name in late and a.name.startswith("kafka-python")]
            more_s = KAFKA_PYTHON_PATIENCE_S - PATIENCE_S
            stragglers(slow, lambda each: each.has_read(ends[each.name]), more_s)
        auditor.stop_looking()
        auditor.look()


def _warm_up(applications: list[Application], plan: Plan, seed: int) -> None:
    late = stragglers(applications, Application.has_joined)
    for application in applications:
        application.start_sending(plan.messages_per_second, plan.longest_delay_ms, seed)
    if late := late or stragglers(applications, Application.is_flowing):
        raise RuntimeError(f"these clients did not get going: {', '.join(late)}")


def stragglers(
    waiting: list[Application],
    is_done: Callable[[Application], bool],
    patience_s: float = PATIENCE_S,
) -> list[str]:
    """Waits for all applications, and names those for which it ran out of patience."""
    deadline = time.monotonic() + patience_s
    while (waiting := [each for each in waiting if not is_done(each)]) and (
        time.monotonic() < deadline
    ):
        time.sleep(0.5)
    return [each.name for each in waiting]
