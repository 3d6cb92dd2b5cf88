"""The driver for librdkafka, through confluent-kafka."""

import threading
from functools import partial

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from clients.drivers.common import emit, orders, run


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
        {"bootstrap.servers": bootstrap, "error_cb": on_error, "enable.idempotence": idempotent}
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


def consume(bootstrap: str, name: str, member: int) -> None:
    def on_assign(_: Consumer, partitions: list[TopicPartition]) -> None:
        emit("assigned", member=member, partitions=[each.partition for each in partitions])

    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap,
            "group.id": name,
            "auto.offset.reset": "earliest",
            "error_cb": on_error,
            "on_commit": on_commit,
        }
    )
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


if __name__ == "__main__":
    run(produce, consume)
