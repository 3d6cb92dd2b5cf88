"""Each check of a compacted topic fails on a record that breaks it."""

import pytest

from clients.checker.record import record_of
from clients.checker.tables import Update, flaws

UPDATES = {
    (0, 0): Update("a", "1"),
    (0, 1): Update("b", "2"),
    (0, 2): Update("a", "3"),
    (0, 3): Update("b", ""),
}


def flaws_after(*reads: tuple[int, str | None]) -> list[str]:
    where = {"event": "delivered", "at": 0, "member": 0, "partition": 0}
    events = [where | {"offset": offset, "value": value} for offset, value in reads]
    return list(flaws(record_of("reader", events), UPDATES))


def test_replaced_values_may_be_gone() -> None:
    assert not flaws_after((1, "2"), (2, "3"), (3, None))


@pytest.mark.parametrize(
    ("reads", "words"),
    [
        ([(1, "2"), (2, "3")], "latest of b"),
        ([(2, "1"), (3, None)], "delivered as 1"),
        ([(3, None), (2, "3")], "after offset 3"),
        ([(0, "1"), (1, "2"), (2, "3"), (3, None)], "removed nothing"),
    ],
)
def test_a_wrong_reading_fails(reads: list[tuple[int, str | None]], words: str) -> None:
    (flaw,) = flaws_after(*reads)
    assert words in flaw
