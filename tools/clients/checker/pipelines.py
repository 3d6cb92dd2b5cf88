"""The promise on transactions, as checks on what one pipeline made of its input.

In its `clients.checker.record`, the harness has `sent` the input, and `acked` what it committed.
`delivered` is what a `read_committed` consumer has got of the output.
"""

from collections import Counter
from collections.abc import Iterator

from clients.checker.record import Record
from clients.drivers.common import PARTITIONS

Copy = tuple[str, int]
"""A value and a partition of the output."""


# Input and output each change leader, and Sarama waits 2 s for that. A request timeout is longer.
LONGEST_CALM_WAIT_MS = 15_000


def owed(record: Record) -> set[Copy]:
    return {
        (message.value, (message.partition + step) % PARTITIONS)
        for message in record.messages.values()
        if message.acked
        for step in (0, 1)
    }


def copies(record: Record) -> Counter[Copy]:
    return Counter((got.value, got.partition) for got in record.deliveries)


def pipeline_flaws(record: Record) -> Iterator[str]:
    due, made = owed(record), copies(record)
    for value, partition in sorted(due | made.keys()):
        expected = int((value, partition) in due)
        if (times := made[value, partition]) != expected:
            yield f"{value} is in partition {partition} {times} times, not {expected}"
    yield from _disorder(record)
    for error in record.errors:
        if record.is_calm(error.at):
            step = record.planned_step(error.at)
            yield f"an error with no fault{f', in {step.name}' if step else ''}: {error.text}"
    if not due:
        yield "it had no input"


def long_waits(record: Record) -> Iterator[str]:
    for got in record.deliveries:
        if message := record.messages.get(got.value):
            limit = message.intended + LONGEST_CALM_WAIT_MS
            step = record.planned_step(message.intended)
            if step and got.at > limit and record.is_calm(message.intended, limit):
                yield f"{got.value} waited {got.at - message.intended:,} ms in {step.name}"


def _disorder(record: Record) -> Iterator[str]:
    places = {value: place for place, value in enumerate(record.messages)}
    last: dict[tuple[int, int], str] = {}
    for got in record.deliveries:
        if message := record.messages.get(got.value):
            way = (message.partition, got.partition)
            if way in last and places[got.value] < places[last[way]]:
                yield f"{got.value} follows {last[way]} in partition {got.partition}"
            last[way] = got.value
