"""What is done to the realm while the clients run."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from clients.harness import network
from clients.harness.events import EventFile, now_ms
from clients.harness.realm import Node, Realm

Fault = Callable[[Node, float], None]

UPGRADE_ATTEMPTS = 60

# At this pace a move lasts about a minute, so that faults and pauses fall between its handoffs.
SLOW_HANDOFFS_PER_SECOND = 2
MID_MOVE_S = 10

# Shorter than any client waits for an answer.
STALL_S = 5

# Longer than Java waits for an answer.
FREEZE_S = 35

# Longer than any stock client waits for a connection.
FIREWALL_S = 50


class Steps:
    def __init__(self, realm: Realm, events: EventFile, linger_s: float, seed: int) -> None:
        self._realm = realm
        self._events = events
        self._linger_s = linger_s
        self._draw = random.Random(seed)
        self._bag: list[Fault] = []
        self._planned: dict[str, Callable[[], None]] = {
            "steady": lambda: None,
            "move": self._move,
            "back": self._move_back,
            "turn": self._turn_round,
            "upgrade": realm.upgrade,
            "retire": realm.switch_off_old,
            "signpost": realm.leave_signpost,
        }
        self._faulty: dict[str, Callable[[], None]] = {
            "pause": partial(self._stall_each, realm.pause),
            "cut": partial(self._stall_each, realm.isolate),
            "kill": self._kill,
            "freeze": self._freeze,
            "kill-in-move": self._kill_in_mid_move,
            "faulty-move": self._move_under_faults,
            "dropped-move": partial(self._move_into_firewall, rejects=False),
            "rejected-move": partial(self._move_into_firewall, rejects=True),
            "faulty-upgrade": partial(self._under_faults, self._upgrade_until_done),
        }

    def add_fault(self, name: str, strike: Callable[[], None]) -> None:
        """For a step that breaks clients, and no node."""

        def step() -> None:
            self._events.add("fault", kind=name, text="")
            strike()

        self._faulty[name] = step

    def take(self, name: str, finally_look: Callable[[], None]) -> None:
        """A step lasts beyond its command, since clients are sent on for some time after that."""
        began = now_ms()
        (self._planned | self._faulty)[name]()
        done = now_ms()
        time.sleep(self._linger_s)
        finally_look()
        self._events.add("step", name=name, began=began, done=done, faulty=name in self._faulty)
        print(f"{name}: {(now_ms() - began) / 1000:.0f} s", flush=True)

    def _move(self) -> None:
        self._realm.start_move()
        self._realm.await_move()

    def _move_back(self) -> None:
        self._realm.move_back()
        self._realm.await_move()

    def _start_slow_move(self) -> None:
        self._realm.start_move(SLOW_HANDOFFS_PER_SECOND)

    def _turn_round(self) -> None:
        self._start_slow_move()
        time.sleep(MID_MOVE_S)
        self._realm.pause_move()
        self._move_back()

    def _home_nodes(self) -> list[Node]:
        return [node for node in self._realm.nodes() if node.cluster == self._realm.home]

    def _any_home_node(self) -> Node:
        return self._draw.choice(self._home_nodes())

    def _stall_each(self, fault: Fault) -> None:
        for node in self._home_nodes():
            self._strike(fault, node, STALL_S)
            time.sleep(STALL_S)

    def _kill(self) -> None:
        self._strike(self._realm.kill, self._any_home_node(), down_s=2)

    def _freeze(self) -> None:
        self._strike(self._realm.pause, self._any_home_node(), FREEZE_S)

    def _kill_in_mid_move(self) -> None:
        self._start_slow_move()
        time.sleep(MID_MOVE_S)
        self._strike(self._realm.kill, self._draw.choice(self._realm.nodes()), down_s=2)
        self._realm.await_move()

    def _move_under_faults(self) -> None:
        """A second lost disk before the move's end would be beyond the fault bound."""
        self._start_slow_move()
        time.sleep(self._draw.uniform(0, MID_MOVE_S))
        self._strike(self._realm.wipe, self._draw.choice(self._realm.nodes()), down_s=1)
        self._under_faults(self._realm.await_move)

    def _move_into_firewall(self, *, rejects: bool) -> None:
        target = [node.kafka for node in self._realm.nodes() if node.cluster != self._realm.home]
        self._events.add("fault", kind="firewall", text=f"{target} for {FIREWALL_S} s")
        with network.firewalled(target, rejects=rejects):
            self._realm.start_move()
            time.sleep(FIREWALL_S)
        self._realm.await_move()

    def _strike(self, fault: Fault, node: Node, down_s: float) -> None:
        self._events.add("fault", kind=fault.__name__, text=f"{node.id} for {down_s:.1f} s")
        fault(node, down_s)
        self._events.add("healed")

    def _under_faults(self, action: Callable[[], None]) -> None:
        done = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            striking = pool.submit(self._strike_until, done)
            try:
                action()
            finally:
                done.set()
            striking.result()

    def _strike_until(self, done: threading.Event) -> None:
        """One node at a time, from either cluster, and a controller more often than by chance."""
        draw = self._draw
        gap_s = draw.uniform(0.5, 2)
        while not done.wait(gap_s):
            nodes = [node for node in self._realm.nodes() if node.pid]
            node = draw.choices(nodes, [2 if node.controller else 1 for node in nodes])[0]
            self._strike(self._next_fault(), node, draw.uniform(0.2, 5))
            gap_s = draw.uniform(1, 4)

    def _next_fault(self) -> Fault:
        """Each kind has its turn before any comes again."""
        if not self._bag:
            r = self._realm
            self._bag = [r.kill, r.pause, r.restart, r.isolate, r.cut_clusters, r.power_off]
            self._draw.shuffle(self._bag)
        return self._bag.pop()

    def _upgrade_until_done(self) -> None:
        """An upgrade may rightly give up when a node dies under it. An operator would repeat it."""
        for _ in range(UPGRADE_ATTEMPTS - 1):
            try:
                return self._realm.upgrade()
            except RuntimeError as failure:
                print(f"Repeating the upgrade: {failure}", flush=True)
                time.sleep(1)
        return self._realm.upgrade()
