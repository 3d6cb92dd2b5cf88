"""The driver for kafka-python."""

import logging
from collections.abc import Iterable
from functools import partial
from itertools import chain

from kafka.consumer.group import KafkaConsumer
from kafka.consumer.subscription_state import ConsumerRebalanceListener
from kafka.errors import KafkaError
from kafka.producer.future import RecordMetadata
from kafka.producer.kafka import KafkaProducer
from kafka.structs import OffsetAndMetadata, TopicPartition

from clients.drivers.common import emit, login, orders, run


def connection(bootstrap: str) -> dict[str, object]:
    settings: dict[str, object] = {"bootstrap_servers": bootstrap.split(",")}
    if secure := login():
        settings |= {
            "security_protocol": "SASL_SSL",
            "ssl_cafile": secure.ca_file,
            "sasl_mechanism": secure.mechanism,
            "sasl_plain_username": secure.user,
            "sasl_plain_password": secure.password,
        }
    return settings


def on_ack(value: str, stored: RecordMetadata) -> None:
    emit("acked", value=value, offset=stored.offset)


def on_failure(value: str, error: Exception) -> None:
    emit("failed", value=value, text=repr(error))


def produce(bootstrap: str, name: str, idempotent: bool) -> None:
    producer = KafkaProducer(**connection(bootstrap), enable_idempotence=idempotent)
    for order in orders():
        try:
            sending = producer.send(
                name, order.value.encode(), partition=order.partition, headers=order.headers
            )
            sending.add_callback(partial(on_ack, order.value))
            sending.add_errback(partial(on_failure, order.value))
        except KafkaError as error:
            on_failure(order.value, error)


def on_commit(offsets: dict[TopicPartition, OffsetAndMetadata], outcome: object) -> None:
    if isinstance(outcome, Exception):
        emit("error", text=f"commit: {outcome!r}")
        return
    for where, what in offsets.items():
        emit("committed", partition=where.partition, offset=what.offset)


class Rebalances(ConsumerRebalanceListener):  # type: ignore[misc]  # The library has no types.
    def __init__(self, member: int) -> None:
        self.member = member

    def on_partitions_assigned(self, assigned: Iterable[TopicPartition]) -> None:
        emit("assigned", member=self.member, partitions=[each.partition for each in assigned])

    def on_partitions_revoked(self, revoked: Iterable[TopicPartition]) -> None:
        pass


def consume(bootstrap: str, name: str, member: int, _options: list[str]) -> None:
    consumer = KafkaConsumer(
        **connection(bootstrap),
        group_id=name,
        auto_offset_reset="earliest",
        default_offset_commit_callback=on_commit,
    )
    consumer.subscribe([name], listener=Rebalances(member))
    while True:
        try:
            # Its iterator now and then gives a record twice, whatever the broker does.
            for got in chain.from_iterable(consumer.poll(timeout_ms=1_000).values()):
                value = (got.value or b"").decode(errors="replace")
                emit(
                    "delivered",
                    member=member,
                    partition=got.partition,
                    offset=got.offset,
                    value=value,
                )
        except KafkaError as error:
            emit("error", text=repr(error))


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(levelname)s %(name)s %(message)s")
    run(produce, consume)
