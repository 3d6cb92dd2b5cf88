"""Eight kcat producers of 50 messages a second. Arguments: bootstrap, client id, the load's files."""
import os, re, subprocess, sys, threading, time

from kafka.admin import KafkaAdminClient, NewTopic

bootstrap, side, files = sys.argv[1:]
kcat = ["kcat", "-b", bootstrap, "-X", f"client.id={side}"]
admin = KafkaAdminClient(bootstrap_servers=bootstrap)
admin.create_topics([NewTopic("kcat", 8, 3)])
admin.close()


def produce(partition, idempotent, results):
    process = subprocess.Popen(
        [*kcat, "-P", "-E", "-t", "kcat", "-p", str(partition), "-vvv", "-d", "msg"]
        + ["-X", f"enable.idempotence={idempotent}"],
        stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0,
    )
    sent, waits, counts = [], [], {"Delivery failed": 0, "encountered error": 0, "Disconnected": 0}

    def listen():
        for line in open(process.stderr.fileno(), closefd=False, errors="replace"):
            if "Message delivered" in line or "Delivery failed" in line:
                at, timed = sent[len(waits)]
                waits.append((time.monotonic() - at) * 1000 * timed)
            for text in counts:
                counts[text] += bool(re.search(text if text != "Disconnected" else r"^%\d.*FAIL.*Disconnected", line))

    listener = threading.Thread(target=listen)
    listener.start()
    while not os.path.exists(f"{files}.stop"):
        sent.append((time.monotonic(), os.path.exists(f"{files}.start")))
        process.stdin.write(b"%01023d\n" % len(sent))  # kcat reads 1,024 bytes at a time.
        time.sleep(0.02)
    process.stdin.close()
    listener.join()
    stored = subprocess.run([*kcat, "-C", "-e", "-t", "kcat", "-p", str(partition)], capture_output=True)
    exact = [int(line) for line in stored.stdout.split()] == list(range(1, len(sent) + 1))
    results.append((round(max(waits)), *counts.values(), not exact))


results = {"true": [], "false": []}
threads = [
    threading.Thread(target=produce, args=(index, kind, results[kind]))
    for index, kind in enumerate(["true", "false"] * 4)
]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
for kind, rows in results.items():
    waits, *counts = zip(*rows)
    print(f"  kcat, idempotence {kind}: waits {sorted(waits)},",
          "%d errors, %d retries, %d disconnects, %d inexact" % tuple(map(sum, counts)))
