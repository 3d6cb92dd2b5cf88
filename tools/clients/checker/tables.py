"""The promise on compacted topics, as checks on what one client read of one.

Beside the files of `clients.checker.record`, its folder has `written.jsonl`:

    written    partition, offset, key, value     It was acknowledged. A tombstone's value is ""
"""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from clients.checker.record import Assignment, Record

Place = tuple[int, int]
"""A partition and an offset."""

# How the drivers print a value that is null.
NO_VALUE = (None, "", "null")


@dataclass(frozen=True)
class Update:
    key: str
    value: str


def load_updates(folder: Path) -> dict[Place, Update]:
    events = map(json.loads, (folder / "written.jsonl").read_text().splitlines())
    return {(e["partition"], e["offset"]): Update(e["key"], e["value"]) for e in events}


def flaws(record: Record, updates: dict[Place, Update]) -> Iterator[str]:
    """No tombstone expires within a run, so each key's latest record is owed."""
    read = set()
    last: dict[tuple[int, int], int] = {}
    for each in record.consumed:
        if isinstance(each, Assignment):
            for partition in each.partitions:
                last.pop((each.member, partition), None)
            continue
        place, value = (each.partition, each.offset), "" if each.value in NO_VALUE else each.value
        if place not in updates or updates[place].value != value:
            yield f"{place} was delivered as {each.value}, and holds {updates.get(place)}"
        if each.offset <= (before := last.get((each.member, each.partition), -1)):
            yield f"member {each.member} got {place} after offset {before}"
        last[each.member, each.partition] = each.offset
        read.add(place)
    latest = {(place[0], update.key): place for place, update in sorted(updates.items())}
    for place in latest.values():
        if place not in read:
            yield f"{place} never reached the group, and is the latest of {updates[place].key}"
    if read >= updates.keys():
        yield "compaction had removed nothing"
