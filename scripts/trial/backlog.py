"""Reads and checks what Backlog.java wrote. Arguments: bootstrap, client, client id, MB a second or 0."""
import subprocess, sys, time

bootstrap, client, side, pace = sys.argv[1:]
PARTITIONS, RECORDS, BYTES = 12, 36_000, 16_000


def kcat():
    command = ["kcat", "-b", bootstrap, "-X", f"client.id={side}", "-C", "-q", "-t", "backlog", "-c", str(RECORDS)]
    # It rests for a second when its queue is full, so at full speed the queue takes everything.
    full_speed = ["-X", "queued.max.messages.kbytes=1000000", "-f", "%p %o %k %S\n"]
    slow = ["-f", "%p %o %k %S %s\n"]
    process = subprocess.Popen([*command, "-u", *(full_speed if pace == "0" else slow)], stdout=subprocess.PIPE)
    try:
        for line in process.stdout:
            yield tuple(map(int, line.split(b" ", 4)[:4]))
    finally:
        process.kill()


def kafka_python():
    from kafka import KafkaConsumer, TopicPartition
    consumer = KafkaConsumer(bootstrap_servers=bootstrap, client_id=side, auto_offset_reset="earliest", check_crcs=False)
    consumer.assign([TopicPartition("backlog", index) for index in range(PARTITIONS)])
    for record in consumer:
        yield record.partition, record.offset, int(record.key), len(record.value)


expected, gap, began = [0] * PARTITIONS, 0, None
for count, (partition, offset, key, size) in enumerate(kcat() if client == "kcat" else kafka_python(), 1):
    now = time.monotonic()
    if began is None:
        began = last = now
    assert offset == key == expected[partition] and size == BYTES
    expected[partition] += 1
    gap = max(gap, now - last)
    if pace != "0":
        time.sleep(max(0, began + count * BYTES / 1e6 / int(pace) - now))
    last = time.monotonic()
    if count == RECORDS:
        break
assert count == RECORDS
print(f"{client}: {RECORDS * BYTES / 1e6 / (last - began):.0f} MB/s, longest gap {gap * 1000:.0f} ms")
