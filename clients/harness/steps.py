"""What is done to the realm while the clients run."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from clients.harness.events import EventFile, now_ms
from clients.harness.realm import Node, Realm

Fault = Callable[[Node, float], None]

UPGRADE_ATTEMPTS = 60


class Steps:
    def __init__(self, realm: Realm, events: EventFile, linger_s: float, seed: int) -> None:
        self._realm = realm
        self._events = events
        self._linger_s = linger_s
        self._draw = random.Random(seed)
        self._actions: dict[str, Callable[[], None]] = {
            "steady": lambda: None,
            "move": realm.move,
            "back": realm.move_back,
            "upgrade": realm.upgrade,
            "retire": realm.switch_off_old,
            "kill": self._kill,
            "faulty-move": partial(self._under_faults, realm.move),
            "faulty-back": partial(self._under_faults, realm.move_back),
            "faulty-upgrade": partial(self._under_faults, self._upgrade_until_done),
        }

    def take(self, name: str) -> None:
        """A step lasts beyond its command, since clients are sent on for some time after that."""
        began = now_ms()
        self._actions[name]()
        time.sleep(self._linger_s)
        self._events.add("step", name=name, began=began)
        print(f"{name}: {(now_ms() - began) / 1000:.0f} s", flush=True)

    def _kill(self) -> None:
        nodes = [node for node in self._realm.nodes() if node.cluster == self._realm.home]
        self._strike(self._realm.kill, self._draw.choice(nodes), down_s=2)

    def _strike(self, fault: Fault, node: Node, down_s: float) -> None:
        self._events.add("fault", text=f"{fault.__name__} {node.id} for {down_s:.1f} s")
        fault(node, down_s)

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
        realm, draw = self._realm, self._draw
        gap_s = draw.uniform(0.5, 2)
        while not done.wait(gap_s):
            nodes = [node for node in realm.nodes() if node.pid]
            node = draw.choices(nodes, [2 if node.controller else 1 for node in nodes])[0]
            fault = draw.choice([realm.kill, realm.pause, realm.restart])
            self._strike(fault, node, draw.uniform(0.2, 5))
            gap_s = draw.uniform(1, 6)

    def _upgrade_until_done(self) -> None:
        """An upgrade may rightly give up when a node dies under it. An operator would repeat it."""
        for _ in range(UPGRADE_ATTEMPTS - 1):
            try:
                return self._realm.upgrade()
            except RuntimeError as failure:
                print(f"Repeating the upgrade: {failure}", flush=True)
                time.sleep(1)
        return self._realm.upgrade()
