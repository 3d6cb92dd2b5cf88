"""Spoils a clean record in one way at a time, and expects the check that is meant to notice."""

import json
import math
from collections.abc import Callable
from pathlib import Path

import pytest

from clients.checker.promises import CHECKS, violations
from clients.checker.record import Event, load, record_of
from clients.checker.report import outcomes_table, worst_waits_ms

Events = list[Event]
Spoil = Callable[[Events], object]


def event(kind: str, at: int, /, **fields: object) -> Event:
    return {"event": kind, "at": at, **fields}


def journey(value: str, partition: int, offset: int, at: int, due: int = 0) -> Events:
    where = {"partition": partition, "offset": offset, "value": value}
    return [
        event("sent", at, value=value, partition=partition, intended=at, due=due),
        event("acked", at + 5, value=value, offset=-1 if due else offset),
        event("delivered", max(at, due) + 8, member=0, **where),
        event("stored", 20_000, **where),
    ]


def clean() -> Events:
    return [
        event("client", 0, library="java", idempotent=False, commit_failure=""),
        event("assigned", 50, member=0, partitions=[0, 1]),
        event("step", 10_000, name="move", began=100, done=5_000, faulty=False),
        *journey("a", 0, 0, at=200),
        *journey("b", 0, 1, at=300),
        *journey("c", 0, 2, at=400),
        *journey("later", 1, 0, at=500, due=900),
        event("committed", 600, partition=0, offset=2),
        event("looked", 710, began=700, partition=0, offset=2),
        event("left", 20, partition=0, offset=7),
        event("found", 9_010, began=9_000, partition=0, offset=7),
        event("looked", 9_010, began=9_000, partition=1, offset=-1),
        event("looked", 20_010, began=20_000, partition=1, offset=-1),
    ]


def broken(events: Events, *, judge_waits: bool = True) -> set[str]:
    found = violations(record_of("test", events), judge_waits=judge_waits)
    return {each.check for each in found}


def find(events: Events, kind: str, value: str | None = None) -> Event:
    return next(each for each in events if each["event"] == kind and each.get("value") == value)


def change(kind: str, of: str | None = None, **fields: object) -> Spoil:
    return lambda events: find(events, kind, of).update(fields)


def drop(kind: str, of: str | None = None) -> Spoil:
    return lambda events: events.remove(find(events, kind, of))


def add(*more: Event) -> Spoil:
    return lambda events: events.extend(dict(each) for each in more)


def dropped_commit(at: int) -> Spoil:
    return add(event("error", at, text="commit: RetriableCommitFailedException"))


def spoiled(*spoils: Spoil) -> Events:
    events = clean()
    for spoil in spoils:
        spoil(events)
    return events


def swap_the_sending_of_b_and_c(events: Events) -> None:
    sent = find(events, "sent", "c")
    events.remove(sent)
    events.insert(events.index(find(events, "sent", "b")), sent)


# As a scheduled message, whose reported offset is not checked.
LOSE_C = [drop("stored", "c"), drop("delivered", "c"), change("sent", "c", due=1)]
SKIP_B = change("acked", "b", answers=0, offset=-1)
NO_OFFSET = change("acked", "c", offset=-1)
KAFKAJS = change("client", library="kafkajs")
LIBRDKAFKA = change("client", library="librdkafka")
SARAMA = change("client", library="sarama")
KAFKA_GO = change("client", library="kafka-go")
UPGRADE = change("step", name="upgrade")
DEAD_CONNECTION = add(event("error", 800, text="consume: EOF"))
IDEMPOTENT = change("client", idempotent=True)
STORE_C_TWICE = add(*journey("c", 0, 3, at=450)[2:])
DELIVER_A_AGAIN = add(event("delivered", 11_100, member=0, partition=0, offset=0, value="a"))
REJOIN_AFTERWARDS = add(event("assigned", 11_000, member=0, partitions=[0]))
FAULT = add(event("fault", 250, kind="pause", text=""))
KILL = add(event("fault", 250, kind="kill", text=""))
STALL = add(event("fault", 250, kind="pause", text=""), event("healed", 5_250))
CUT = add(event("fault", 250, kind="isolate", text=""), event("healed", 5_250))
FREEZE = add(event("fault", 250, kind="pause", text=""), event("healed", 35_250))
EARLIER_KILL = add(event("fault", -9_000, kind="kill", text=""), event("healed", -6_000))
EARLIER_STALL = add(event("fault", -9_000, kind="pause", text=""), event("healed", -6_000))
UNANSWERED = change("acked", "c", answers=0)
ANSWERED_TWICE = change("acked", "c", answers=2)
ERROR = add(event("error", 800, text="timed out"))
DROPPED_COMMIT = dropped_commit(800)
DROPS_COMMITS = change("client", commit_failure="Retriable")
REJOIN = add(event("assigned", 950, member=1, partitions=[]))
SLOW_ACK = change("acked", "c", at=3_401)

HARMS_OF_RETRIES: list[tuple[str, list[Spoil]]] = [
    ("acknowledged_is_stored", [*LOSE_C, UNANSWERED, KAFKAJS]),
    ("stored_once", [STORE_C_TWICE]),
    ("stored_once", [STORE_C_TWICE, ANSWERED_TWICE, KAFKAJS, IDEMPOTENT]),
    ("stored_in_sending_order", [swap_the_sending_of_b_and_c]),
    ("retries_get_their_offsets", [NO_OFFSET, LIBRDKAFKA, IDEMPOTENT]),
]

VIOLATIONS: list[tuple[str, list[Spoil]]] = [
    ("something_happened", [drop("committed")]),
    ("something_happened", [lambda events: events.pop()]),
    ("something_happened", [lambda events: events.pop(-2)]),
    ("something_happened", [drop("found")]),
    ("something_happened", [change("sent", "later", due=0), change("acked", "later", offset=0)]),
    ("something_happened", [change("step", began=600)]),
    ("something_happened", [change("step", faulty=True)]),
    ("something_happened", [change("step", faulty=True, done=200), FAULT]),
    ("acknowledged_is_stored", LOSE_C),
    ("acknowledged_is_stored", [*LOSE_C, FAULT]),
    ("acknowledged_is_stored", [*LOSE_C, change("acked", "c", answers=0), KAFKAJS]),
    ("acknowledged_is_stored", [*LOSE_C, FAULT, KAFKAJS, IDEMPOTENT]),
    ("acknowledged_is_stored", [*LOSE_C, FAULT, SKIP_B, KAFKAJS]),
    (
        "acknowledged_is_stored",
        [*LOSE_C, FAULT, change("acked", "a", at=260, answers=0), KAFKAJS, IDEMPOTENT],
    ),
    ("acknowledged_is_stored", [*LOSE_C, FAULT, SKIP_B, IDEMPOTENT]),
    ("acknowledged_is_stored", [*LOSE_C, FAULT, SKIP_B, KAFKAJS, IDEMPOTENT]),
    ("acknowledged_is_stored", [drop("stored", "later"), drop("delivered", "later")]),
    *(
        (check, [*spoils, fault])
        for fault in (STALL, CUT, EARLIER_KILL)
        for check, spoils in HARMS_OF_RETRIES
    ),
    ("stored_once", [STORE_C_TWICE, ANSWERED_TWICE, IDEMPOTENT, KILL]),
    ("stored_in_sending_order", [swap_the_sending_of_b_and_c, KAFKAJS, KILL]),
    ("stored_in_sending_order", [swap_the_sending_of_b_and_c, KAFKA_GO, KILL]),
    ("no_stall_fails_a_send", [change("acked", "c", event="failed", text="timed out"), CUT]),
    ("no_errors", [ERROR, EARLIER_STALL]),
    ("stalls_are_short", [SLOW_ACK, EARLIER_STALL]),
    ("stalls_are_short", [SLOW_ACK, EARLIER_STALL, KILL]),
    ("one_writer", [change("sent", "a", due=1), change("acked", "c", offset=1)]),
    ("stored_was_sent", [add(*journey("stranger", 0, 3, at=450)[2:])]),
    ("stored_was_sent", [change("sent", "c", partition=1, due=1)]),
    ("offsets_are_dense", [change(kind, "later", offset=1) for kind in ("stored", "delivered")]),
    ("group_sees_the_log", [change("delivered", "b", value="a")]),
    ("group_sees_the_log", [drop("delivered", "c")]),
    ("members_read_in_order", [DELIVER_A_AGAIN]),
    ("members_read_in_order", [change("delivered", "b", member=1)]),
    ("stored_in_sending_order", [swap_the_sending_of_b_and_c]),
    (
        "stored_in_sending_order",
        [swap_the_sending_of_b_and_c, FAULT, IDEMPOTENT],
    ),
    ("stored_in_sending_order", [swap_the_sending_of_b_and_c, SARAMA]),
    ("stored_in_sending_order", [swap_the_sending_of_b_and_c, SARAMA, UPGRADE, IDEMPOTENT]),
    ("stored_once", [STORE_C_TWICE]),
    ("stored_once", [STORE_C_TWICE, change("acked", "c", answers=2)]),
    ("stored_once", [STORE_C_TWICE, FAULT, IDEMPOTENT]),
    ("stored_once", [add(*journey("later", 1, 1, at=950)[2:])]),
    ("retries_get_their_offsets", [NO_OFFSET, IDEMPOTENT, FAULT]),
    ("retries_get_their_offsets", [NO_OFFSET, LIBRDKAFKA, IDEMPOTENT]),
    ("retries_get_their_offsets", [NO_OFFSET, LIBRDKAFKA, FAULT]),
    ("commits_are_kept", [change("looked", offset=1), FAULT]),
    ("commits_are_kept", [change("looked", offset=-1)]),
    (
        "commits_are_kept",
        [change("looked", offset=3), add(event("looked", 810, began=800, partition=0, offset=2))],
    ),
    ("dormant_commits_are_kept", [change("found", offset=-1), FAULT]),
    ("dormant_commits_are_kept", [change("found", offset=8)]),
    ("commits_are_earned", [change("looked", offset=4)]),
    ("members_resume_from_commits", [REJOIN_AFTERWARDS, DELIVER_A_AGAIN]),
    ("one_writer", [change("acked", "c", offset=1)]),
    ("every_send_ends", [drop("acked", "c"), FAULT]),
    ("stalls_are_short", [SLOW_ACK]),
    ("stalls_are_short", [SLOW_ACK, KILL]),
    ("never_early", [change("delivered", "later", at=899)]),
    ("stalls_are_short", [SLOW_ACK, KAFKA_GO]),
    ("stalls_are_short", [change("acked", "c", at=9_401), KILL, KAFKA_GO]),
    ("no_errors", [ERROR]),
    ("no_errors", [DEAD_CONNECTION, SARAMA]),
    ("no_errors", [DEAD_CONNECTION, UPGRADE]),
    ("no_errors", [ERROR, SARAMA, UPGRADE]),
    ("no_errors", [change("acked", "c", event="failed", text="timed out")]),
    ("no_errors", [ERROR, DROPS_COMMITS]),
    ("no_errors", [add(event("error", 800, text="commit: ILLEGAL_GENERATION")), DROPS_COMMITS]),
    ("few_commits_are_dropped", [DROPPED_COMMIT]),
    ("few_commits_are_dropped", [DROPPED_COMMIT, change("client", commit_failure="another")]),
    ("few_commits_are_dropped", [DROPPED_COMMIT, DROPS_COMMITS, change("step", name="steady")]),
    (
        "few_commits_are_dropped",
        [*(dropped_commit(1_000 * n) for n in range(1, 10)), DROPS_COMMITS],
    ),
    ("no_rebalances", [REJOIN]),
    ("no_rebalances", [REJOIN, SARAMA, change("step", name="steady")]),
]

ALLOWED: dict[str, list[Spoil]] = {
    "a clean record": [],
    "a retry without idempotence after a fault": [STORE_C_TWICE, FAULT],
    "disorder without idempotence after a fault": [swap_the_sending_of_b_and_c, FAULT],
    "a success made up after a fault": [*LOSE_C, change("acked", "c", answers=0), FAULT, KAFKAJS],
    "a success inferred after a fault": [NO_OFFSET, LIBRDKAFKA, IDEMPOTENT, FAULT],
    "a message sent anew after a fault": [
        STORE_C_TWICE,
        FAULT,
        KAFKAJS,
        IDEMPOTENT,
        ANSWERED_TWICE,
    ],
    "a success made up in a long freeze": [*LOSE_C, UNANSWERED, FREEZE, KAFKAJS],
    "a wait in a stall": [SLOW_ACK, STALL],
    "no offset beside a scheduled message": [
        change("sent", "b", due=1),
        change("acked", "b", at=405),
        NO_OFFSET,
    ],
    "a look that began before the commit": [change("looked", began=590, offset=-1)],
    "reading again from the commit": [
        REJOIN_AFTERWARDS,
        add(event("delivered", 11_100, member=0, partition=0, offset=2, value="c")),
    ],
    "errors, rebalances and waits after a fault": [ERROR, REJOIN, SLOW_ACK, FAULT],
    "a wait after two kills": [SLOW_ACK, KILL, KILL],
    "a step with its fault": [change("step", faulty=True), FAULT],
    "a burst of failed asynchronous commits": [*[DROPPED_COMMIT] * 20, DROPS_COMMITS],
    "a client that must rejoin": [REJOIN, KAFKAJS],
    "Sarama's unreported commits": [drop("committed"), SARAMA],
    "Sarama's connection to a restarted node": [DEAD_CONNECTION, SARAMA, UPGRADE],
    "Sarama's double retry": [swap_the_sending_of_b_and_c, SARAMA, UPGRADE],
    "kafka-go's wait for its refresh": [SLOW_ACK, KILL, KAFKA_GO],
}


@pytest.mark.parametrize(("check", "spoils"), VIOLATIONS)
def test_a_violation_is_caught_by_its_own_check_alone(check: str, spoils: list[Spoil]) -> None:
    assert broken(spoiled(*spoils)) == {check}


def test_every_check_is_shown_to_fail() -> None:
    every = {check.__name__ for checks in CHECKS.values() for check in checks}
    assert {check for check, _ in VIOLATIONS} == every


@pytest.mark.parametrize("case", ALLOWED)
def test_what_the_promises_allow_passes(case: str) -> None:
    assert broken(spoiled(*ALLOWED[case])) == set()


def test_waits_are_judged_only_on_request() -> None:
    assert broken(spoiled(SLOW_ACK), judge_waits=False) == set()


def test_order_and_repeats_are_always_judged() -> None:
    events = spoiled(swap_the_sending_of_b_and_c, STORE_C_TWICE)
    assert broken(events, judge_waits=False) == {"stored_in_sending_order", "stored_once"}


def test_kafkas_elections_excuse_repeats_only_without_idempotence() -> None:
    spoils = (add(event("adoption", 0)), swap_the_sending_of_b_and_c, STORE_C_TWICE)
    assert broken(spoiled(*spoils)) == set()
    for stricter in (change("client", idempotent=True), change("step", name="steady")):
        assert broken(spoiled(*spoils, stricter)) == {"stored_in_sending_order", "stored_once"}


def test_kafkajs_may_drop_a_message_at_kafkas_restart_but_not_at_a_cut() -> None:
    spoils = (add(event("adoption", 0)), *LOSE_C, UNANSWERED, KAFKAJS)
    assert "acknowledged_is_stored" in broken(spoiled(*spoils))
    assert "acknowledged_is_stored" not in broken(spoiled(*spoils, UPGRADE))


def test_kafka_may_refuse_a_commit_only_while_groups_move() -> None:
    spoils = (add(event("adoption", 0)), dropped_commit(1_000))
    assert broken(spoiled(*spoils)) == {"few_commits_are_dropped"}
    assert broken(spoiled(*spoils, change("step", name="retire"))) == set()


def test_a_fault_excuses_nothing_once_it_is_over() -> None:
    later = event("step", 90_000, name="move", began=70_001, done=80_000, faulty=False)
    repeat = [*journey("d", 0, 3, at=75_000), *journey("d", 0, 4, at=75_000)[2:]]
    events = spoiled(FAULT, add(later, *repeat, event("error", 75_000, text="timed out")))
    assert broken(events) >= {"no_errors", "stored_once"}


def test_a_stop_excuses_sarama_for_one_more_step_only() -> None:
    steps = [
        event("step", at + 1_000, name="move", began=at, done=at, faulty=False)
        for at in (11_000, 13_000)
    ]
    late = event("error", 13_500, text="consume: EOF")
    assert "no_errors" in broken(spoiled(SARAMA, UPGRADE, add(*steps, late)))


def test_waits_count_from_the_intended_send_or_the_due_time() -> None:
    late_send = change("sent", "b", intended=280)
    assert worst_waits_ms(record_of("test", spoiled(late_send)), "move") == (25, 28)


def test_a_failed_send_waits_for_ever() -> None:
    failure = change("acked", "c", event="failed", text="timed out")
    assert worst_waits_ms(record_of("test", spoiled(failure)), "move")[0] == math.inf


def test_the_table_shows_what_a_library_dropped() -> None:
    record = record_of("test", spoiled(*ALLOWED["a success made up after a fault"]))
    row = outcomes_table([(record, [])]).splitlines()[-1]
    assert row.startswith("| test | 4 | 0 / 1 |")
    assert "the library's retries" in row


def test_a_half_written_line_is_left_out(tmp_path: Path) -> None:
    folder = tmp_path / "test"
    folder.mkdir()
    (tmp_path / "steps.jsonl").touch()
    (folder / "audit.jsonl").touch()
    (folder / "driver.jsonl").write_text("".join(f"{json.dumps(e)}\n" for e in clean()) + '{"eve')
    assert load(folder) == record_of("test", clean())
