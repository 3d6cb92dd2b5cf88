"""Each check of a transactional pipeline fails on a record that breaks it."""

import pytest

from clients.checker.pipelines import long_waits, pipeline_flaws
from clients.checker.record import Event, record_of

INPUT: list[Event] = [
    *({"event": "sent", "value": each, "partition": 0, "intended": 0, "due": 0} for each in "abc"),
    *({"event": "acked", "value": each, "offset": -1} for each in "ab"),
]


def flaws_after(own: str, following: str, *others: Event) -> list[str]:
    output: list[Event] = [
        {"event": "delivered", "member": 0, "partition": partition, "offset": 0, "value": value}
        for partition, values in enumerate([own, following])
        for value in values
    ]
    events = [event | {"at": 0} for event in [*INPUT, *output, *others]]
    return list(pipeline_flaws(record_of("pipeline", events)))


def test_each_committed_input_has_two_copies() -> None:
    assert not flaws_after("ab", "ab")


@pytest.mark.parametrize(
    ("following", "words"),
    [("a", "0 times, not 1"), ("abb", "2 times"), ("abc", "1 times, not 0"), ("ba", "a follows b")],
)
def test_a_wrong_output_fails(following: str, words: str) -> None:
    (flaw,) = flaws_after("ab", following)
    assert words in flaw


@pytest.mark.parametrize(("at", "flaws"), [(3_000, 0), (22_000, 1)])
def test_a_planned_step_may_not_stall_the_output(at: int, flaws: int) -> None:
    events: list[Event] = [
        *(event | {"at": 0} for event in INPUT),
        {"event": "step", "at": 9, "name": "move", "began": 0, "done": 1, "faulty": False},
        {"event": "delivered", "at": at, "member": 0, "partition": 0, "offset": 0, "value": "a"},
    ]
    assert len(list(long_waits(record_of("pipeline", events)))) == flaws


def test_only_a_fault_excuses_an_error() -> None:
    error = {"event": "error", "text": "fenced"}
    assert flaws_after("ab", "ab", error)
    assert not flaws_after("ab", "ab", error, {"event": "fault", "kind": "kill", "text": ""})
