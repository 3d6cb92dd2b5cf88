# Deduplicate in the fold, and park what overtakes

## The problem

Brokers that judge a batch before appending it need a second, speculative producer table, and have lost data through it:
acknowledging a retry whose original was later truncated, or giving a fatal sequence error from a deposed leader's old state.

Separately, a client that turns to the new leader can overtake its own batches that are still being forwarded. Told "out of
order", the Java client starts a new epoch and stores a batch twice, and librdkafka does the same or dies.

## Options

| | Cost | Risk |
|---|---|---|
| Judge before the append | A second table, rebuilt at each election. Retries wait on their originals, and errors on a read barrier | Each is a path that can be wrong |
| Append every batch, and judge in the fold | A duplicate is journalled before it is recognised | None: every verdict has committed |

For the gap, answering "not the leader" is safe, but costs franz-go up to 5 s and makes kafkajs drop acknowledged records.

## Choice

Judge in the fold. At first every retry went through the log, so a storm of 40,000 producers replicated 200,000 batches again, and
each producer waited for five commits in a row. But "it is stored" never stops being true. So the leader now looks in the folded
table first, and acknowledges what it finds there. That needs no second table, and every other verdict still comes from the fold.

A batch that the fold finds ahead of its sequence is parked for 500 ms, and appended again when its predecessor is in. After
that it gets a retriable code, and only a gap that has lasted 10 s is called out of order.

## A wrong guess: five batches are enough

Kafka remembers a producer's last five batches, and so did this table. But the Java client's limit of five is for each connection.
With five stuck at an old leader that had forwarded them, it sent any number to the new one. The retries then fell outside the
table: a cut between the clusters failed stored sends in three runs of three, and a retry storm in a move stored six batches twice.
The table now keeps five for each node that the producer has sent to, and acknowledges anything older with no offset.

## Nor are five for each node

One run on starved nodes acknowledged 13 retries with offset -1. Four more, with storms and with nodes frozen or pinned to one core, gave none in
about 3 million messages, so the cause is by reading. The five that a client has yet to hear of need not be its last five. When a batch fails alone,
Java sends four new ones behind its retry, and if those overtake it or it fails again, it has been pushed out. A fourth leader does the same.

| Option | Verdict |
|---|---|
| Remember ten | Every batch pays, in the fold and in memory, and a third failure still gets past it |
| Fail the batches in flight behind a failed one | It keeps the five together, but not against overtaking or a fourth leader |
| Find the first copy in the log | Chosen. It holds the producer's id and sequence, and the index by time leads close to it. Nothing else pays |
