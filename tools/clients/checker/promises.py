"""The seven promises of docs/guarantees.md, each as checks on one client's record."""

import math
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate

from clients.checker import excuses
from clients.checker.record import (
    Assignment,
    Commit,
    Complaint,
    Delivery,
    Look,
    Message,
    Record,
    Step,
)

MAX_STALL_MS = 3_000
# After a kill, kafka-go looks for a new leader only at its own refresh.
KAFKA_GO_REFRESH_MS = 6_000

# A message may be sent a little before its intended time.
JITTER_MS = 20

# For each of two members, at each of the four changes of coordinator that a step can bring.
MAX_BURSTS_OF_DROPPED_COMMITS = 8
BURST_MS = 1_000

# The libraries' words for a commit that met one. Any other failure of a commit is an error.
CHANGE_OF_COORDINATOR = re.compile(
    "RetriableCommitFailed|INVALID_COMMIT_OFFSET_SIZE|NOT_COORDINATOR|NodeNotReady|KafkaConnection"
)

# These end their session at any refused heartbeat, and only that moves them to a new coordinator.
REJOINING_LIBRARIES = {"kafkajs", "sarama", "kafka-go"}

REFUSED_COMMIT = re.compile("commit: .*(RetriableCommitFailed|Not ?Coordinator)")

DEAD_CONNECTION = re.compile("consume: .*(EOF|broken pipe|connection reset)")

Check = Callable[[Record], Iterator[str]]


@dataclass(frozen=True)
class Violation:
    promise: int
    check: str
    detail: str


def something_happened(record: Record) -> Iterator[str]:
    """An empty record would pass every other check."""
    acked = [message for message in record.messages.values() if message.acked]
    # Sarama does not tell its application of commits, so only the auditor sees them.
    seen = record.library == "sarama" and any(look.offset > 0 for look in record.looks)
    scheduled = record.adoption or any(message.due for message in acked)
    if not (record.steps and (record.commits or seen) and scheduled):
        yield "the record lacks steps, commits or scheduled messages"
    elif not any(look.began >= record.steps[-1].at for look in record.looks):
        yield "the run was cut short: nobody looked at the group's offsets after its last step"
    for step in record.steps:
        if not any(step.holds(message.intended) for message in acked):
            yield f"nothing that was sent during '{step.name}' was acknowledged"
        for looks in (record.looks, record.dormant_looks):
            if not any(step.done <= look.began <= step.at for look in looks):
                yield f"nobody saw a group's offsets at the end of '{step.name}'"
        if step.faulty and not any(step.began <= each.at <= step.done for each in record.faults):
            yield f"nothing was broken while the command of '{step.name}' ran"


def acknowledged_is_stored(record: Record) -> Iterator[str]:
    stored, dropped = _copies(record), _dropped_by_library(record)
    for message in record.messages.values():
        if message.acked and not stored[message.value] and message.value not in dropped:
            yield f"{message.value} was acknowledged, and is not in partition {message.partition}"


def stored_was_sent(record: Record) -> Iterator[str]:
    for partition, log in record.log.items():
        for offset, value in log.items():
            message = record.messages.get(value)
            if message is None or message.partition != partition:
                yield f"{partition}@{offset} holds {value}, which was not sent there"


def offsets_are_dense(record: Record) -> Iterator[str]:
    for partition, log in record.log.items():
        if list(log) != list(range(len(log))):
            yield f"the offsets of partition {partition} do not count up from 0"


def group_sees_the_log(record: Record) -> Iterator[str]:
    seen = set()
    for got in record.deliveries:
        seen.add((got.partition, got.offset))
        stored = record.log[got.partition].get(got.offset)
        if got.value != stored:
            yield f"{got.partition}@{got.offset} was delivered as {got.value}, and holds {stored}"
    for partition, log in record.log.items():
        for offset in log:
            if (partition, offset) not in seen:
                yield f"{partition}@{offset} never reached the group"


def members_read_in_order(record: Record) -> Iterator[str]:
    last: dict[tuple[int, int], int] = {}
    for each in record.consumed:
        if isinstance(each, Assignment):
            for partition in each.partitions:
                last.pop((each.member, partition), None)
            continue
        before = last.get((each.member, each.partition), each.offset - 1)
        if each.offset != before + 1:
            yield f"member {each.member} got {each.partition}@{each.offset} after offset {before}"
        last[each.member, each.partition] = each.offset


def stored_in_sending_order(record: Record) -> Iterator[str]:
    rank = {value: index for index, value in enumerate(record.messages)}
    for log in record.log.values():
        latest: str | None = None
        for value in dict.fromkeys(log.values()):
            message = record.messages.get(value)
            if message is None or message.due:
                continue
            if latest is None or rank[value] > rank[latest]:
                latest = value
            elif message.acked and not excuses.may_fall_behind(record, message):
                yield f"{value} was sent before {latest}, and stored after it"


def stored_once(record: Record) -> Iterator[str]:
    for value, copies in _copies(record).items():
        message = record.messages.get(value)
        if message and copies > excuses.most_copies(record, message):
            yield f"{value} is stored {copies} times"


def commits_are_kept(record: Record) -> Iterator[str]:
    """The drivers never seek back, so an offset that anyone has been told of can only rise."""
    floors = _Floors([*record.commits, *record.looks])
    for look in record.looks:
        floor = floors.before(look.partition, look.began)
        if look.offset < floor:
            yield f"the commit on {look.partition} went from {floor} to {look.offset} at {look.at}"


def dormant_commits_are_kept(record: Record) -> Iterator[str]:
    """A busy group's next commit would soon hide that its last one was lost."""
    for look in record.dormant_looks:
        if look.offset != (left := record.dormant_offsets.get(look.partition)):
            yield f"the commit of {left} on {look.partition} read {look.offset} at {look.at}"


def commits_are_earned(record: Record) -> Iterator[str]:
    read = _Floors(record.deliveries)
    for look in record.looks:
        if look.offset > read.before(look.partition, look.at + 1) + 1:
            yield f"the commit on {look.partition} was {look.offset} before the group had read that"


def members_resume_from_commits(record: Record) -> Iterator[str]:
    floors = _Floors(record.commits)
    owed: dict[tuple[int, int], int] = {}
    for each in record.consumed:
        if isinstance(each, Assignment):
            owed |= {(each.member, p): floors.before(p, each.at) for p in each.partitions}
        elif each.offset < (floor := owed.pop((each.member, each.partition), -1)):
            yield f"{each.partition} was resumed at {each.offset}, below its commit of {floor}"


def retries_get_their_offsets(record: Record) -> Iterator[str]:
    for message in _with_true_offsets(record):
        lacks = message.acked and message.answers and message.offset < 0
        if lacks and not excuses.may_lack_offset(record, message):
            yield f"{message.value} was acknowledged with no offset at {message.settled}"


def one_writer(record: Record) -> Iterator[str]:
    """Two writers would give out one offset twice, and only one of them can be right."""
    dropped = _dropped_by_library(record)
    for message in _with_true_offsets(record):
        if message.offset >= 0 and message.value not in dropped:
            stored = record.log[message.partition].get(message.offset)
            if stored != message.value:
                where = f"{message.partition}@{message.offset}"
                yield f"{message.value} was acknowledged as {where}, which holds {stored}"


def every_send_ends(record: Record) -> Iterator[str]:
    for message in record.messages.values():
        if message.settled == math.inf:
            yield f"{message.value} was neither acknowledged nor refused"


def no_stall_fails_a_send(record: Record) -> Iterator[str]:
    for message in record.messages.values():
        if not message.acked and message.settled < math.inf:
            met = record.faults_in(message.intended, message.settled)
            if met and all(fault.is_stall for fault in met):
                yield f"{message.value} failed at {message.settled}, in a short pause or cut"


def stalls_are_short(record: Record) -> Iterator[str]:
    """One kill leaves a quorum. More may not, and a client waits out any node that is silent."""
    lone_kills = [
        each
        for each in record.faults
        if each.kind == "kill" and len(record.faults_in(each.at, each.at)) == 1
    ]
    for message in record.messages.values():
        step = next((each for each in record.steps if each.holds(message.intended)), None)
        met = record.faults_in(message.intended, message.settled)
        excused_from = next((each.at for each in met if each not in lone_kills), math.inf)
        stall_ms = min(message.settled, excused_from) - message.intended
        refreshing = record.library == "kafka-go" and (met or excuses.met_election(record, message))
        if step and stall_ms > MAX_STALL_MS + (KAFKA_GO_REFRESH_MS if refreshing else 0):
            yield f"{message.value} waited {stall_ms} ms during '{step.name}'"


def never_early(record: Record) -> Iterator[str]:
    """That a scheduled message appears, and only once, is checked as for any other."""
    for got in record.deliveries:
        message = record.messages.get(got.value)
        if message and got.at < message.due:
            yield f"{got.value} was delivered {message.due - got.at} ms early"


def no_errors(record: Record) -> Iterator[str]:
    for error in record.errors:
        if excuses.holds_dead_connections(record, error.at) and DEAD_CONNECTION.match(error.text):
            continue
        if (step := record.planned_step(error.at)) and not _is_dropped_commit(record, error):
            yield f"at {error.at}, during '{step.name}': {error.text}"


def few_commits_are_dropped(record: Record) -> Iterator[str]:
    """Some libraries fail the asynchronous commits that meet a change of coordinator."""
    bursts: dict[Step, list[int]] = defaultdict(list)
    for error in record.errors:
        if not (step := record.planned_step(error.at)) or not _is_dropped_commit(record, error):
            continue
        is_known = record.commit_failure and record.commit_failure in error.text
        if step.name == "steady" or not (is_known or _is_refused_by_kafka(record, error)):
            yield f"at {error.at}, during '{step.name}': {error.text}"
        elif not bursts[step] or error.at - bursts[step][-1] >= BURST_MS:
            bursts[step].append(error.at)
    for step, times in bursts.items():
        if len(times) > MAX_BURSTS_OF_DROPPED_COMMITS:
            yield f"asynchronous commits failed during '{step.name}', at {times}"


def no_rebalances(record: Record) -> Iterator[str]:
    for each in record.assignments:
        step = record.planned_step(each.at)
        if step and (step.name == "steady" or record.library not in REJOINING_LIBRARIES):
            yield f"member {each.member} rejoined at {each.at}, during '{step.name}'"


CHECKS: dict[int, list[Check]] = {
    1: [something_happened, acknowledged_is_stored],
    2: [
        stored_was_sent,
        offsets_are_dense,
        group_sees_the_log,
        members_read_in_order,
        stored_in_sending_order,
    ],
    3: [stored_once, retries_get_their_offsets],
    4: [
        commits_are_kept,
        dormant_commits_are_kept,
        commits_are_earned,
        members_resume_from_commits,
    ],
    5: [one_writer, every_send_ends, no_stall_fails_a_send, stalls_are_short],
    6: [never_early],
    7: [no_errors, few_commits_are_dropped, no_rebalances],
}

# These hold only on a machine with cores to spare.
TIMED_CHECKS: list[Check] = [stalls_are_short, few_commits_are_dropped]


def violations(record: Record, *, judge_waits: bool) -> list[Violation]:
    return [
        Violation(promise, check.__name__, detail)
        for promise, checks in CHECKS.items()
        for check in checks
        if judge_waits or check not in TIMED_CHECKS
        for detail in check(record)
    ]


def _with_true_offsets(record: Record) -> list[Message]:
    """Offsets that are reported for a batch with a scheduled message mean nothing."""
    scheduled: dict[int, list[Message]] = defaultdict(list)
    for message in record.messages.values():
        if message.due:
            scheduled[message.partition].append(message)
    return [
        message
        for message in record.messages.values()
        if not any(_may_share_batch(message, each) for each in scheduled[message.partition])
    ]


def _may_share_batch(one: Message, other: Message) -> bool:
    return one.intended - JITTER_MS <= other.settled and other.intended - JITTER_MS <= one.settled


def _is_dropped_commit(record: Record, error: Complaint) -> bool:
    met_change = error.text.startswith("commit: ") and CHANGE_OF_COORDINATOR.search(error.text)
    return bool(met_change) or _is_refused_by_kafka(record, error)


def _is_refused_by_kafka(record: Record, error: Complaint) -> bool:
    """Kafka's brokers send a client to its next coordinator only by refusing a request."""
    step = record.planned_step(error.at)
    moves_groups = record.adoption and step and step.name in ("retire", "upgrade")
    return bool(moves_groups and REFUSED_COMMIT.match(error.text))


def _dropped_by_library(record: Record) -> set[str]:
    stored = _copies(record)
    return {
        message.value
        for message in record.messages.values()
        if not stored[message.value] and excuses.may_be_dropped(record, message)
    }


def _copies(record: Record) -> Counter[str]:
    return Counter(value for log in record.log.values() for value in log.values())


class _Floors:
    """For each partition, the highest offset that had been seen before a given time."""

    def __init__(self, sightings: Iterable[Commit | Look | Delivery]) -> None:
        self._times: dict[int, list[int]] = defaultdict(list)
        offsets: dict[int, list[int]] = defaultdict(list)
        for each in sorted(sightings, key=lambda each: each.at):
            self._times[each.partition].append(each.at)
            offsets[each.partition].append(each.offset)
        self._highest = {key: list(accumulate(each, max)) for key, each in offsets.items()}

    def before(self, partition: int, time: int) -> int:
        count = bisect_left(self._times[partition], time)
        return self._highest[partition][count - 1] if count else -1
