# Kafka's message classes on Netty, and one shared journal

## The problem

Most requests hold one record, so a request's fixed cost decides throughput. Which parts must be our own? Prototypes, on six cores of a
busy virtual machine, measured each part of a request first. Their ratios hold, and the rest is good to a factor of two.

## Parsing

| Kafka 4.4's classes, on a Produce of one 216-byte record | ns | Bytes allocated |
|---|---|---|
| Parse it, and check the batch's CRC | 150 to 220 | 704 |
| And write the answer | 260 to 300 | 1,440 |
| And walk the records | 590 to 640 | 1,888 |

A round trip on the socket takes 12 to 28 µs, over half of it in the kernel. So a parser of our own would gain little, and Baton uses Kafka's generated classes
for every version of every API. The price is that they are internal, which pins the version of `kafka-clients`, and that they trust the
sizes in a request, so [its fields are counted](../docs/limits.md#one-request) as it is read.

## Sockets

| Round trips a second, for one loop with 2,000 connections | epoll | io_uring | NIO |
|---|---|---|---|
| One request in flight on each | 36 to 80 thousand | 37 to 91 | 31 to 77 |
| Five | 135 to 280 | 140 to 300 | 130 to 200 |

io_uring's lead is within the noise, so it is epoll. Batching is worth far more than the choice.

## Syncing

| A write of 4 KiB and its `fdatasync`, on ext4 | One writer, p50 | Eight writers, syncs a second |
|---|---|---|
| Appended | 250 to 460 µs | 6 to 10 thousand |
| After `fallocate` | 250 to 370 µs | 8 to 13 |
| Over zeros | 110 to 180 µs | 16 to 28 |

`fallocate` gains little, so journal files are zeroed or recycled. Eight writers get only three times the syncs of one, so all of a node's
partitions share one journal, and records are [written a second time](big-batches.md) to the store.
