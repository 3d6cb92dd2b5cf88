# After a recovery, an offset may hold another record

A known issue, shown on real processes by the model tester of the operator's tools. **It is still open.** A leader was
cut off with a write in its tail. The others acknowledged another record at that offset, delivered a scheduled message,
and lost their disks. After `recover` the offset held the first write, and the message came again.

**Why no rule is always right.** Take two runs in which the survivor is cut off at the same instant. In one its tail had
reached the others, and was committed and read. In the other it had not, and was overruled. The survivor's disk is the
same in both. Keeping the tail in place is wrong in the second. Dropping it loses acknowledged records in the first, and
moving it behind the gap shows them twice. A delivery is alike: the survivor cannot know of it, and not delivering would
lose messages.

**What I considered, and did not build.** A leader that has not restarted knows that it never acknowledged its own tail,
so that tail could move behind the gap, at the risk of a duplicate. But a round that is cut short would leave those
records in the store, where the next takes them for committed, and keeps both.

**Of the same kind.** In each, two histories leave the survivor with the same disk and the same requests, and need different answers.

| What happens | The other history | Test, expected to fail |
|---|---|---|
| A message whose delivery was lost is delivered again | The others failed before it was due | `norIsOneWhoseDeliveryIsLost` |
| Deleted records come back | Nobody had deleted them | `deletedRecordsDoNotComeBack` |
| A producer retries its second batch while its first is on the way to another node. The first then gets error 45 | The first was acknowledged and lost, so waiting for it would stop the producer for good | `aProducerThatRetriesItsSecondBatchFirstKeepsItsOrder` |

For the last, every answer to the second batch fails in one of the two histories:

| Answer | Fault |
|---|---|
| Wait for the first, or ask all nodes whether they have it | Any wait must end, and the first can still be in the network then |
| Refuse it as out of order | Every producer that has lost a batch gets that, and not every library goes on after it |
| Store it, and store the first too when it comes | They are then out of order, and nobody is told |

So the first gets an error, and nothing is acknowledged wrongly. Java is not affected: its source retries only its oldest batch in flight.

A retry that doubled part of a batch was once in this list, and [is fixed](retry-doubles-rest-of-scheduled-batch.md).

**Two parts are fixed**, both found by reading. The lists did not mention deletions, and now do. And a delivery that had reached a surviving
store was kept and made again, so the log had it twice. `StoredDeliveries` now matches what the store has beyond the log against the first
200,000 scheduled messages, which such a recovery must read. `aMessageThatOnlyTheStoreHasAsDeliveredIsNotDeliveredAgain` tests that.

The offsets and the scheduled messages are listed as at risk, and `LossesAreListed` checks the offsets.

**Test.** `RecoveryStoriesTest.noOffsetThatWasReadHoldsAnotherRecord`, expected to fail.
