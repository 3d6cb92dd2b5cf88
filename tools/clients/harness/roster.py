"""The clients under test: a library, a version and its settings."""

import os
import re
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).parents[3]
INSTALLED = ROOT / ".clients"

# How a change of coordinator fails commits in Java, librdkafka and kafka-python.
GIVEN_UP = "RetriableCommitFailedException"
REPLAYED = "INVALID_COMMIT_OFFSET_SIZE"
UNSENT = "NodeNotReadyError"


@dataclass(frozen=True)
class Client:
    name: str
    program: list[str]
    options: list[str]
    idempotent: bool
    commit_failure: str = ""
    holds_drains: bool = False
    """A node that is to stop waits minutes for it."""
    harmed_by_stops: bool = False
    """Baton refuses to stop a node under it, unless the operator accepts that."""

    @property
    def library(self) -> str:
        """The name up to its version."""
        return re.split(r"-\d", self.name)[0]


def _java(version: str) -> list[str]:
    home = INSTALLED / f"java-{version}"
    return [
        f"{os.environ['JAVA_HOME']}/bin/java",
        *("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"),
        "-Dorg.slf4j.simpleLogger.showDateTime=true",
        "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
        *("-cp", f"{home}:{home}/*", "Driver"),
    ]


def _python(environment: str, driver: str) -> list[str]:
    return [str(INSTALLED / environment / "bin/python"), "-m", f"clients.drivers.{driver}"]


def _both(name: str, program: list[str], *, commit_failure: str = "") -> list[Client]:
    plain = Client(name, program, [], False, commit_failure)
    return [
        plain,
        replace(plain, name=f"{name}-idempotent", options=["idempotent"], idempotent=True),
    ]


def _go(library: str) -> list[Path]:
    """Each version that Debian has given."""
    return sorted((INSTALLED / "go-drivers").glob(f"{library}-*"))


def everyone(kafkajs_refresh_ms: int) -> list[Client]:
    java = _java("4.4.0")
    librdkafka = _python("python", "librdkafka")
    stock_kafkajs = ["node", "tools/clients/drivers/kafkajs.js"]
    kafkajs = ["env", f"METADATA_MAX_AGE_MS={kafkajs_refresh_ms}", *stock_kafkajs]
    # With idempotence, any retry can break the older one for good.
    *old_saramas, newest_sarama = _go("sarama")
    return [
        Client("java-4.4", java, [], True),
        Client("java-4.4-kip-848", java, ["kip-848", "commit-async"], True),
        Client(
            "java-4.4-async",
            java,
            ["not-idempotent", "commit-async"],
            False,
            commit_failure=GIVEN_UP,
        ),
        Client("java-4.4-assign", java, ["assign", "commit-async"], True, commit_failure=GIVEN_UP),
        *_both("java-2.8", _java("2.8.2")),
        *_both("librdkafka-2.14", librdkafka),
        Client("librdkafka-2.14-kip-848", librdkafka, ["idempotent", "kip-848"], True),
        Client(
            "librdkafka-2.14-async",
            librdkafka,
            ["idempotent", "commit-async"],
            True,
            commit_failure=REPLAYED,
        ),
        Client("librdkafka-2.14-assign", librdkafka, ["idempotent", "assign"], True),
        Client(
            "librdkafka-2.14-assign-async",
            librdkafka,
            ["idempotent", "assign", "commit-async"],
            True,
            commit_failure=REPLAYED,
        ),
        *_both("librdkafka-1.9", _python("python-old", "librdkafka")),
        *_both("kafka-python-2.3", _python("python", "kafka_python"), commit_failure=UNSENT),
        *_both("kafkajs-2.2", kafkajs),
        *(replace(each, holds_drains=True) for each in _both("kafkajs-2.2-stock", stock_kafkajs)),
        *(
            Client(each.name, [str(each)], ["own-id"], False, harmed_by_stops=each in old_saramas)
            for each in _go("sarama")
        ),
        Client(f"{newest_sarama.name}-idempotent", [str(newest_sarama)], ["idempotent"], True),
        *(
            replace(_both(each.name, [str(each)])[1], holds_drains=True, harmed_by_stops=True)
            for each in old_saramas
        ),
        *(Client(each.name, [str(each)], [], False) for each in _go("kafka-go")),
    ]


def pipelines(clients: list[Client]) -> list[Client]:
    """Those whose drivers have transactions, set to use them.

    kafkajs and Sarama meet nodes that stop only with the precautions of docs/clients.md.
    """
    found = []
    for client in clients:
        wanted = client.name.endswith(("-idempotent", "java-4.4", "java-4.4-kip-848"))
        if not wanted or client.library == "kafka-python":
            continue
        plain = replace(client, options=[*client.options, "transactional"])
        if client.library not in ("kafkajs", "sarama") or client.holds_drains:
            found.append(plain)
        else:
            careful = replace(plain, options=[*plain.options, "careful"], harmed_by_stops=True)
            name = client.name.replace("idempotent", "careful")
            found += [replace(plain, holds_drains=True), replace(careful, name=name)]
    return found
