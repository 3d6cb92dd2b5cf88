# Draining by proxy, or at the source

## The problem

After a handoff, a lagging consumer wants records that only the source has yet. Either the target fetches them on its behalf, or the
consumer is sent to the source. The proxy was built first, on the guess that it would cost little.

## The other side

It is commit `d65c8b3`, where `scripts/compare-sides draining` repeats the runs.

- The target names a source node as the `preferred_read_replica` of a consumer that is over 100 records short of the seal.
- Metadata lists that node among the replicas, or Java would not follow.
- The source serves up to the seal. There, or at the release, it names the target in the same way.

Only delaying the redirect was not built. Any metadata refresh takes a consumer to the new leader, and one that starts later never
meets the source.

## Numbers

A backlog of 576 MB in 12 partitions moved to and fro between two clusters of three nodes, four times for each side, in the order
proxy, source, source, proxy. Every record's offset and key were checked. The machine was busy, with a load average of 26 to 61 on
32 cores, and the link was loopback. The bytes are counted on the sockets.

First one reader at a time took everything, while the copy was held to 1 MB a second.

| | Proxy | Source |
|---|---|---|
| Java 4.4, MB a second | 271, 294, 279, 429 | 508, 272, 441, 386 |
| kcat 1.7.1 | 387, 480, 346, 912 | 1,061, 1,496, 893, 1,027 |
| kafka-python 2.3, which cannot follow | 251, 175, 267, 264 | 182, 319, 237, 189 |
| MB across the link for Java | 575 to 578 | 12 to 20 |
| for kcat | 553 to 558 | 1 to 2 |
| for kafka-python | 608 to 636 | 588 to 615 |
| Servers' CPU for Java, s | 7.0, 3.9, 2.8, 3.9 | 2.5, 1.7, 2.1, 1.2 |

Then the copy ran at 100 MB a second, and Java and kcat each read at 40, so that the release came halfway through.

| | Proxy | Source |
|---|---|---|
| Time to release, s | 7.9, 7.3, 7.4, 6.8 | 7.7, 7.5, 7.0, 8.2 |
| MB across the link meanwhile | 656, 680, 638, 630 | 544, 541, 544, 538 |
| Java's longest gap, ms | 292, 36, 204, 35 | 82, 285, 61, 70 |
| kcat's | 103, 23, 19, 7 | 19, 23, 12, 17 |

## The choice

The source is faster, and the proxy stays all the same.

- The source cannot replace it. kafka-python stops at Fetch v10, and the target itself needs such reads for lookups by time and for
  scheduled messages. So the choice is between one path and two.
- The gain goes only to a reader that outruns the copy, and only until the release, which comes no sooner. At the slower pace the
  link carried a sixth less.
- The way back depends on the client. Against an in-memory stand-in, kafkajs took 3.2 s to return and Sarama 2.2 s, and with a refusal
  in place of the second redirect, four of seven clients were stuck on the source. With the proxy none paused.
- With the proxy, consumers leave the source at the handoff, and a release or a source's failure is no event for them.

Where the link is narrow or paid by the byte, and many groups lag, the balance would tip: each reader's bytes cross it again.
`--copy-first` avoids that, since the target then has the history before any consumer arrives.

## Wrong guesses

- **That the proxy costs little.** It doubles the servers' CPU for those reads, and kcat reads at less than half the speed.
- **That the release would trip up readers at the source.** Java and kcat came back with no error, and their gaps are within the noise.
