# A batch that waited in its leader was called not stored

**Found by** a model's reading of [an earlier fix](lowered-max-bytes-doubles-retry.md), and shown in the simulator.

**How it showed.** A port asked whether an oversized retry was stored. The leader said no, and then stored its first copy.

**Cause.** It looked only at its log. A batch can also wait for room in `WriteBudget`, or for its predecessor in `OutOfOrderBatches`.

**Fix.** The question queues behind the writes that wait for room, and gets a retriable error while that producer has a batch parked.

**Cost.** The refusal of an oversized batch waits its turn.

A first copy that is still on its way to the leader cannot be seen, and is [barred](../refusals-in-the-fold.md).

**Test.** `BatchesInDoubtStoriesTest.aBatchThatWaitsForRoomIsNotCalledNotStored` and `norIsOneThatWaitsForItsPredecessor`.
