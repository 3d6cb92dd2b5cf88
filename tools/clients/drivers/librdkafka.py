"""The driver for librdkafka, through confluent-kafka."""

import os
import sys
import threading
from collections.abc import Callable
from contextlib import closing
from functools import partial
from itertools import count
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from clients.drivers.common import COMMITS_PER_ABORT, MEMBERS, PARTITIONS, emit, login, orders, run


def connection(bootstrap: str) -> dict[str, Any]:
    settings = {"bootstrap.servers": bootstrap, "client.rack": os.environ.get("CLIENT_RACK", "")}
    if secure := login():
        settings |= {
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": secure.ca_file,
            "sasl.mechanism": secure.mechanism,
            "sasl.username": secure.user,
            "sasl.password": secure.password,
        }
    return settings


def on_error(error: KafkaError) -> None:
    """By librdkafka's manual, all that is not fatal here is for information only."""
    emit("error" if error.fatal() else "notice", text=str(error))


def on_delivery(value: str, error: KafkaError | None, message: Message) -> None:
    if error:
        emit("failed", value=value, text=str(error))
    else:
        offset = message.offset()
        emit("acked", value=value, offset=-1 if offset is None else offset)


def produce(bootstrap: str, name: str, idempotent: bool) -> None:
    producer = Producer(
        connection(bootstrap) | {"error_cb": on_error, "enable.idempotence": idempotent}
    )

    def serve_callbacks() -> None:
        while True:
            producer.poll(1)

    threading.Thread(target=serve_callbacks).start()
    for order in orders():
        try:
            producer.produce(
                name,
                order.value.encode(),
                partition=order.partition,
                headers=list(order.headers),
                on_delivery=partial(on_delivery, order.value),
            )
        except KafkaException as error:
            emit("failed", value=order.value, text=str(error))


def on_commit(error: KafkaError | None, partitions: list[TopicPartition]) -> None:
    if error:
        if error.code() != KafkaError._NO_OFFSET:  # There was nothing new to commit.
            emit("error", text=f"commit: {error}")
        return
    for each in partitions:
        if each.error:
            emit("error", text=f"commit: {each.error}")
        elif each.offset >= 0:
            emit("committed", partition=each.partition, offset=each.offset)


def consume(bootstrap: str, name: str, member: int, options: list[str]) -> None:
    def on_assign(_: Consumer, partitions: list[TopicPartition]) -> None:
        emit("assigned", member=member, partitions=[each.partition for each in partitions])

    commits_itself = "commit-async" in options
    consumer = Consumer(
        connection(bootstrap)
        | ({"group.protocol": "consumer"} if "kip-848" in options else {})
        | {
            "enable.auto.commit": not commits_itself,
            "group.id": name,
            "auto.offset.reset": "earliest",
            "error_cb": on_error,
            "on_commit": on_commit,
        }
    )
    if "assign" in options:
        indexes = consumer.list_topics(name).topics[name].partitions
        own = [TopicPartition(name, index) for index in indexes if index % MEMBERS == member]
        consumer.assign(own)
        on_assign(consumer, own)
    else:
        consumer.subscribe([name], on_assign=on_assign)
    while True:
        got = consumer.poll(1)
        if got is None:
            continue
        if got.error():
            emit("error", text=str(got.error()))
        else:
            value = (got.value() or b"").decode(errors="replace")
            emit(
                "delivered",
                member=member,
                partition=got.partition(),
                offset=got.offset(),
                value=value,
            )
            # Several are then in flight, and the library repeats a failed one after newer ones.
            if commits_itself:
                consumer.commit(message=got, asynchronous=True)


def insist(call: Callable[[], object]) -> None:
    """librdkafka leaves it to the application to repeat a transaction's call."""
    while True:
        try:
            call()
            return
        except KafkaException as failure:
            if not failure.args[0].retriable():
                raise


def copy(records: list[Message], producer: Producer, value: bytes | None = None) -> None:
    producer.begin_transaction()
    for got in records:
        if got.error():
            raise KafkaException(got.error())
        own = got.partition() or 0
        for partition in (own, (own + 1) % PARTITIONS):
            producer.produce(f"{got.topic()}-out", value or got.value(), partition=partition)


def relay(bootstrap: str, name: str) -> None:
    settings = connection(bootstrap) | {"error_cb": on_error}
    producer = Producer(settings | {"transactional.id": name})
    insist(producer.init_transactions)
    group = {"group.id": name, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    with closing(Consumer(settings | group)) as consumer:
        consumer.subscribe([name])
        commits = count()
        while True:
            if not (records := consumer.consume(500, 0.05)):
                continue
            if next(commits) % COMMITS_PER_ABORT == 0:
                copy(records, producer, b"aborted")
                producer.flush()
                insist(producer.abort_transaction)
            copy(records, producer)
            ends = {got.partition() or 0: (got.offset() or 0) + 1 for got in records}
            offsets = [TopicPartition(name, *end) for end in ends.items()]
            member = consumer.consumer_group_metadata()
            insist(partial(producer.send_offsets_to_transaction, offsets, member))
            insist(producer.commit_transaction)


if __name__ == "__main__":
    if "transactional" in sys.argv[3:]:
        try:
            relay(*sys.argv[1:3])
        except KafkaException as failure:
            emit("error", text=f"transaction: {failure}")
    else:
        run(produce, consume)
