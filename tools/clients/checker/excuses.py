"""The harm that a library's own retries may do to a message.

journal/excuses-of-the-checkers.md has what the same faults do on Apache Kafka.
"""

import math

from clients.checker.record import SETTLING_MS, Message, Record

STEPS_WITH_ELECTIONS = {"move", "back", "upgrade"}


def may_be_dropped(record: Record, message: Message) -> bool:
    """kafkajs's retry can report success for a message that no broker has answered.

    An adoption moves a topic's partitions together, so of elections only Kafka's own excuse it.
    """
    is_answered = message.acked and message.answers > 0
    is_split = _met_outage(record, message) or met_election(record, message, {"upgrade"})
    return record.library == "kafkajs" and not is_answered and is_split


def most_copies(record: Record, message: Message) -> float:
    """kafkajs can also send anew what was answered, under a new sequence number."""
    if not _may_be_retried(record, message):
        return 1
    if not record.idempotent:
        return math.inf
    return max(1, message.answers) if record.library == "kafkajs" else 1


def may_fall_behind(record: Record, message: Message) -> bool:
    """kafkajs and kafka-go have one batch of a partition in flight, and await its answer."""
    if record.idempotent or record.library == "kafka-go":
        return False
    if record.library == "kafkajs":
        return may_be_dropped(record, message)
    return _may_be_retried(record, message) or holds_dead_connections(record, message.settled)


def may_lack_offset(record: Record, message: Message) -> bool:
    """With idempotence, librdkafka takes a later batch's success for that of a failed one."""
    return record.library == "librdkafka" and record.idempotent and _met_outage(record, message)


def holds_dead_connections(record: Record, time: float) -> bool:
    """Sarama notices that a node has stopped only at its next use, which the next step brings."""
    latest = [step.name for step in record.steps if step.began <= time][-2:]
    return record.library == "sarama" and any(name in ("upgrade", "retire") for name in latest)


def met_election(record: Record, message: Message, steps: set[str] = STEPS_WITH_ELECTIONS) -> bool:
    """Kafka's elections refuse the writes in flight."""
    return record.adoption and any(
        step.began <= message.settled and message.intended < step.at
        for step in record.steps
        if step.name in steps
    )


def _may_be_retried(record: Record, message: Message) -> bool:
    return _met_outage(record, message) or met_election(record, message)


def _met_outage(record: Record, message: Message) -> bool:
    """A client that sees its connections close has nothing left to find once the node is back."""
    for fault in record.faults_in(message.intended, message.settled):
        is_seen = fault.closes_connections and record.library != "sarama"
        if not (fault.is_stall or (is_seen and message.intended > fault.healed + SETTLING_MS)):
            return True
    return False
