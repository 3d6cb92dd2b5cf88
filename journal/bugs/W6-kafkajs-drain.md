# A drain made kafkajs report success for dropped messages

**Found by** the model tester of clients.

**How it showed.** Producers that did seconds of synchronous work between sends lost 6 of 96 messages in a drain.

**Cause.** A node that led nothing closed any idle connection. The next send crossed the close, and its retry skipped
the brokers that had answered.

**Fix.** [Such a producer is never closed](acks0-lost-after-close.md), and its node waits as long as the connection
is open. That alone would make every drain last 6 minutes, as kafkajs keeps its connection after it has followed. But it
disconnects from an unlisted broker, once it has its answers. So Metadata v6, its highest, omits the nodes that have
lost all their leaders. After 6 idle minutes it refreshes before it sends, and is no longer awaited.

**Cost.** An idle kafkajs producer holds a drain or `retire` for 6 minutes.

**What remains.** A fault, or SIGTERM without a drain, still sets off its retry.

**Test.** `DismissalTest.neverClosesAnIdleProducerThatIsNotKnownToSurviveIt` and
`LibrariesTest.doesNotListANodeThatLeadsNothingForKafkajs`.
