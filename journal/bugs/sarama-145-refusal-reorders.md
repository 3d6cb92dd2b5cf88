# A refusal made Sarama 1.45 reorder messages

**Found by** the model tester of open leads.

**How it showed.** 5 to 33 inversions in several planned moves, at its defaults. After a first fix, 3.

**Cause.** It was refused as if it retried in order. It retries the refused batch, and whatever it has not sent yet, ahead of the
batches in flight. The first fix refused it only in a lull, but a lull is a guess: two more messages in the refusal's round trip are enough.

**Fix.** A move never refuses it. It is forwarded for as long as its node stays. Only a node that is draining, or that `retire` has asked in the
last 30 s, refuses it, in a lull, since the close that would come otherwise has the same effect at a worse moment. A lull means that it has lately
sent few requests close together, and that nothing has come behind the batch in 5 ms.

**Cost.** Its writes take a second hop until the old node goes. A producer that never pauses holds a drain or `retire` for 6 minutes. A `retire`
through a node of an earlier release starts no refusals.

**What remains, and why.** It can reorder when its node goes. By the source of 1.45.1, `partitionProducer` looks its leader up again only after
a failed send, and each way to fail one queues the same retry:

| Way | Why it is no better |
|---|---|
| A throttle first | One batch waits in it while the next gathers |
| Answering all that is in flight, and refusing only the last | Each answer lets it send another |
| Storing the batches behind the refused one | The refused one then comes last, or twice if it is stored too |
| Dropping that second copy | It is merged into a new batch with new timestamps, and another producer may send the same values |
| Changing the broker's address in Metadata | It closes the connection by itself, and the next send fails |

The reason is the same in each. `brokerProducer.run` hands its buffer to the sending goroutine as soon as that is free, so by the time that a failure
is handled, the next batch has left the buffer. `handleSuccess` and `handleError` then queue the failed batch, then the buffer, and only later that
next batch. No broker can keep the buffer empty, as the application fills it.

**On Apache Kafka.** Three such producers wrote through a controlled shutdown of one of three brokers of Kafka 4.4. Each had a message out of order,
and with their default `acks=1` they lost 114 of 58,512 acknowledged messages. With no shutdown, nothing was amiss. That is one run each.

**Test.** `OldSaramaTest.aMoveNeverRefusesIt` and `aNodeThatIsAboutToStopRefusesItOnlyInALull`. What remains has
`aDrainRefusesNoBatchThatHasAnotherInFlightBehindIt`, expected to fail.

**Built and run, and not kept.** In place of the refusal, a stopping node closed the connection as soon as it had no request in flight. One SIGTERM under six producers then reordered none of 72,855 messages.
That run had no control, and a burst can still cross the close, so it is a lead and no proof.
