"""Sums records up as Markdown tables."""

import math
from collections import Counter
from collections.abc import Iterable

from clients.checker.promises import Violation
from clients.checker.record import Record


def worst_waits_ms(record: Record, step_name: str) -> tuple[float, float]:
    """The longest time from an intended send to its acknowledgement, and to its first delivery.

    A scheduled message's delivery counts from when it was due. A failed send waits for ever. A
    message that was lost has no wait for delivery, and is counted as lost.
    """
    steps = [step for step in record.steps if step.name == step_name]
    delivered = {got.value: got.at for got in reversed(record.deliveries)}
    to_ack, to_delivery = 0.0, 0.0
    for message in record.messages.values():
        if any(step.holds(message.intended) for step in steps):
            to_ack = max(to_ack, message.settled - message.intended if message.acked else math.inf)
        ready = max(message.intended, message.due)
        if message.value in delivered and any(step.holds(ready) for step in steps):
            to_delivery = max(to_delivery, delivered[message.value] - ready)
    return to_ack, to_delivery


def waits_table(records: list[Record]) -> str:
    names = list(dict.fromkeys(step.name for step in records[0].steps))
    rows = [[r.name, *(_waits_cell(*worst_waits_ms(r, name)) for name in names)] for r in records]
    return _table(["Client", *names], rows)


def output_waits_table(records: list[Record]) -> str:
    names = list(dict.fromkeys(step.name for step in records[0].steps))
    rows = [[r.name, *(f"{worst_waits_ms(r, name)[1]:,.0f}" for name in names)] for r in records]
    return _table(["Pipeline", *names], rows)


def outcomes_table(judged: list[tuple[Record, list[Violation]]]) -> str:
    heads = ["Client", "Acknowledged", "Lost", "Stored twice", "Errors", "Notices", "Rejoins"]
    rows = [[*_outcomes(record), _verdict(record, found)] for record, found in judged]
    return _table([*heads, "Promises"], rows)


def _outcomes(record: Record) -> list[str]:
    copies = Counter(value for log in record.log.values() for value in log.values())
    acked = [message for message in record.messages.values() if message.acked]

    def split(times: Iterable[float]) -> str:
        begun = [time for time in times if time >= record.steps[0].began]
        calm = sum(map(record.is_calm, begun))
        return f"{calm} / {len(begun) - calm}"

    return [
        record.name,
        f"{len(acked):,}",
        split(message.settled for message in acked if not copies[message.value]),
        split(message.settled for message in acked if copies[message.value] > 1),
        split(each.at for each in record.errors),
        split(each.at for each in record.notices),
        split(each.at for each in record.assignments),
    ]


def _verdict(record: Record, found: list[Violation]) -> str:
    broken = sorted({str(each.promise) for each in found})
    if broken:
        return f"**broke {', '.join(broken)}**"
    edges = []
    planned = [error.text for error in record.errors if record.planned_step(error.at)]
    if any(text.startswith("commit: ") for text in planned):
        edges.append("asynchronous commits")
    if any(text.startswith("consume: ") for text in planned):
        edges.append("connections to stopped nodes")
    if any(message.answers != 1 for message in record.messages.values()):
        edges.append("the library's retries")
    return f"kept, but for {' and '.join(edges)}" if edges else "kept"


def _waits_cell(to_ack_ms: float, to_delivery_ms: float) -> str:
    return f"{'failed' if to_ack_ms == math.inf else f'{to_ack_ms:,.0f}'} / {to_delivery_ms:,.0f}"


def _table(heads: list[str], rows: list[list[str]]) -> str:
    lines = [heads, ["---"] * len(heads), *rows]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)
