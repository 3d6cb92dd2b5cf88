"""Reads what one client saw.

A run's folder holds `steps.jsonl`, and for each client `NAME/driver.jsonl` and `NAME/audit.jsonl`.
Each line is an object with an `event` and its time `at`, in epoch milliseconds of one clock.

    From the driver
    sent       value, partition, intended, due   Values are unique. `due` is 0 if not scheduled
    acked      value, offset[, answers]          How many brokers answered it with success, if not 1
    failed     value, text
    assigned   member, partitions                A rebalance has ended
    delivered  member, partition, offset, value
    committed  partition, offset                 A commit was acknowledged
    error      text                              Any other. A commit's starts with "commit: "
    notice     text                              What the library reports for information only

    From the auditor
    client     library, idempotent, commit_failure
    looked     began, partition, offset          It read the group's offset, which is -1 if none
    left       partition, offset                 It committed for a group that then lay dormant
    found      began, partition, offset          It read that group's offset
    stored     partition, offset, value          It read the whole topic at the end

    From the harness
    step       name, began, done, faulty         Its command was done then, and it lingered
    fault      kind, text                        It is about to break something
    healed                                       The last fault is undone, and its node runs
    adoption                                     The run begins on Apache Kafka
"""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

Event = dict[str, Any]

# How long after its step a fault can still show: librdkafka waits that long for a silent node.
AFTERMATH_MS = 60_000

# After a stall, TCP may take about as long again to resend.
SETTLING_MS = 5_000

# No client gives a request up in this time.
LONGEST_STALL_MS = 7_000


@dataclass
class Message:
    value: str
    partition: int
    intended: int
    due: int
    settled: float = math.inf
    acked: bool = False
    offset: int = -1
    answers: int = 1


@dataclass(frozen=True)
class Assignment:
    at: int
    member: int
    partitions: list[int]


@dataclass(frozen=True)
class Delivery:
    at: int
    member: int
    partition: int
    offset: int
    value: str


@dataclass(frozen=True)
class Commit:
    at: int
    partition: int
    offset: int


@dataclass(frozen=True)
class Look:
    at: int
    began: int
    partition: int
    offset: int


@dataclass(frozen=True)
class Complaint:
    at: int
    text: str


@dataclass(frozen=True)
class Fault:
    at: int
    kind: str
    text: str
    healed: float = math.inf

    @property
    def is_stall(self) -> bool:
        """A short pause or cut, which must cost nothing but time."""
        is_short = self.healed - self.at <= LONGEST_STALL_MS
        return is_short and self.kind in ("pause", "isolate", "cut_clusters")

    @property
    def closes_connections(self) -> bool:
        return self.kind in ("kill", "restart", "wipe")


@dataclass(frozen=True)
class Step:
    at: int
    name: str
    began: int
    done: int
    faulty: bool

    def holds(self, time: float) -> bool:
        return self.began <= time < self.at


@dataclass
class Record:
    name: str
    library: str = ""
    idempotent: bool = False
    commit_failure: str = ""
    """The error, if any, with which a change of coordinator is known to fail its commits."""
    adoption: bool = False
    faults: list[Fault] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    messages: dict[str, Message] = field(default_factory=dict)
    """By value, in the order of sending."""
    consumed: list[Assignment | Delivery] = field(default_factory=list)
    commits: list[Commit] = field(default_factory=list)
    looks: list[Look] = field(default_factory=list)
    dormant_offsets: dict[int, int] = field(default_factory=dict)
    dormant_looks: list[Look] = field(default_factory=list)
    errors: list[Complaint] = field(default_factory=list)
    notices: list[Complaint] = field(default_factory=list)
    log: dict[int, dict[int, str]] = field(default_factory=lambda: defaultdict(dict))
    """Each partition's values by offset, in the order in which the auditor read them."""

    @property
    def deliveries(self) -> list[Delivery]:
        return [each for each in self.consumed if isinstance(each, Delivery)]

    @property
    def assignments(self) -> list[Assignment]:
        return [each for each in self.consumed if isinstance(each, Assignment)]

    def is_calm(self, time: float, until: float | None = None) -> bool:
        """Whether nothing was broken, or recovering, at that time or in that span."""
        return not self.faults_in(time, time if until is None else until)

    def faults_in(self, first: float, last: float) -> list[Fault]:
        """Those that can show in that span."""
        return [each for each in self.faults if each.at <= last and first <= self._over_at(each)]

    def _over_at(self, fault: Fault) -> float:
        if fault.is_stall:
            return fault.healed + SETTLING_MS
        return next((s.at for s in self.steps if s.holds(fault.at)), math.inf) + AFTERMATH_MS

    def planned_step(self, time: float) -> Step | None:
        return next((s for s in self.steps if s.holds(time) and self.is_calm(time)), None)

    def add(self, event: Event) -> None:
        fields = dict(event)
        match fields.pop("event"):
            case "sent":
                del fields["at"]
                self.messages[event["value"]] = Message(**fields)
            case "acked":
                message = self.messages[event["value"]]
                message.settled, message.acked, message.offset = event["at"], True, event["offset"]
                message.answers = event.get("answers", 1)
            case "failed":
                self.messages[event["value"]].settled = event["at"]
                self.errors.append(Complaint(event["at"], f"send: {event['text']}"))
            case "assigned":
                self.consumed.append(Assignment(**fields))
            case "delivered":
                self.consumed.append(Delivery(**fields))
            case "committed":
                self.commits.append(Commit(**fields))
            case "error":
                self.errors.append(Complaint(**fields))
            case "notice":
                self.notices.append(Complaint(**fields))
            case "client":
                self.idempotent = event["idempotent"]
                self.library = event["library"]
                self.commit_failure = event["commit_failure"]
            case "looked":
                self.looks.append(Look(**fields))
            case "left":
                self.dormant_offsets[event["partition"]] = event["offset"]
            case "found":
                self.dormant_looks.append(Look(**fields))
            case "stored":
                self.log[event["partition"]][event["offset"]] = event["value"]
            case "step":
                self.steps.append(Step(**fields))
            case "fault":
                self.faults.append(Fault(**fields))
            case "healed":
                self.faults[-1] = replace(self.faults[-1], healed=event["at"])
            case "adoption":
                self.adoption = True
            case unknown:
                raise ValueError(f"{self.name} has recorded an unknown event: {unknown}")


def record_of(name: str, events: Iterable[Event]) -> Record:
    record = Record(name)
    for event in events:
        record.add(event)
    return record


def load(folder: Path) -> Record:
    """Reads a client's folder, also while it is being written."""
    files = [folder.parent / "steps.jsonl", folder / "driver.jsonl", folder / "audit.jsonl"]
    return record_of(folder.name, (event for file in files for event in _events(file)))


def _events(file: Path) -> Iterator[Event]:
    *whole_lines, _ = file.read_text().split("\n")
    return map(json.loads, whole_lines)
