"""The driver for librdkafka, through confluent-kafka."""

import threading
from functools import partial
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from clients.drivers.common import MEMBERS, emit, login, orders, run


def connection(bootstrap: str) -> dict[str, Any]:
    settings = {"bootstrap.servers": bootstrap}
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


if __name__ == "__main__":
    run(produce, consume)
