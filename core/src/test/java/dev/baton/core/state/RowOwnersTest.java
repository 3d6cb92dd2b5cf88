package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A producer goes on under another user's name, and an impostor stops none. */
class RowOwnersTest {
  private static final long ID = 1;

  private final List<String> stored = new ArrayList<>();
  private PartitionState state = new PartitionState(Samples.emptyPartition());

  @Test
  void aProducerChangesItsUserBackAndForthAndEachRetryIsKnown() {
    List<String> users = List.of("ann", "bob", "ann", "bob", "cat", "ann");
    int sequence = 0;
    for (String user : users) {
      for (int i = 0; i < 8; i++, sequence++) {
        assertThat(send(own(user, sequence))).returns((long) sequence, Reply::getOffset);
        for (String other : users) {
          assertThat(send(own(other, sequence))).returns((long) sequence, Reply::getOffset);
        }
      }
    }

    assertThat(stored).hasSize(sequence).doesNotHaveDuplicates();
  }

  @Test
  void alsoIfItsFirstBatchUnderTheNewNameStartsAnEpoch() {
    send(own("ann", 0));
    send(own("ann", 1));

    assertThat(send(inEpochOne("bob", 0))).returns(2L, Reply::getOffset);
    assertThat(send(inEpochOne("ann", 0))).returns(2L, Reply::getOffset);
    for (int sequence = 1; sequence < 10; sequence++) {
      send(inEpochOne("bob", sequence));
    }
    send(inEpochOne("ann", 0));
    assertThat(send(inEpochOne("ann", 10))).returns(12L, Reply::getOffset);

    assertThat(stored).hasSize(13).doesNotHaveDuplicates();
  }

  @Test
  void anImpostorThatStartsAnEpochFencesNobody() {
    send(own("ann", 0));
    send(forged(0).setProducerEpoch(30_000));

    for (int sequence = 0; sequence < 10; sequence++) {
      assertThat(send(own("ann", sequence))).returns(Status.OK, Reply::getStatus);
    }
    assertThat(send(inEpochOne("ann", 0))).returns(Status.OK, Reply::getStatus);

    assertThat(stored).hasSize(12).doesNotHaveDuplicates();
  }

  @Test
  void itsBatchesInFlightFollowTheFirst() {
    send(own("ann", 0));
    for (int sequence = 1; sequence < 4; sequence++) {
      assertThat(write(own("bob", sequence)).getHasOtherOwner()).isTrue();
    }

    for (int sequence = 1; sequence < 4; sequence++) {
      assertThat(write(asStandIn(own("bob", sequence)))).returns(Status.OK, Reply::getStatus);
    }
    assertThat(send(own("bob", 4))).returns(4L, Reply::getOffset);
  }

  @Test
  void noLateCopyUnderItsFormerNameIsStored() {
    send(own("ann", 0));
    for (int sequence = 1; sequence < 30; sequence++) {
      send(own("bob", sequence));
    }

    for (int sequence = 0; sequence < 30; sequence++) {
      send(own("ann", sequence));
    }

    assertThat(stored).hasSize(30).doesNotHaveDuplicates();
  }

  @Test
  void aFirstBatchThatTheRowCannotCompareIsLeftToTheLog() {
    for (int sequence = 0; sequence < 20; sequence++) {
      send(own("ann", sequence));
    }

    assertThat(write(own("bob", 0)))
        .returns(true, Reply::getHasOtherOwner)
        .returns(true, Reply::getPresumedRetry)
        .returns(15L, Reply::getStoredBefore);
  }

  @Test
  void soIsARetryThatItsFormerNamesStandInWouldTake() {
    send(own("ann", 0));
    for (int sequence = 1; sequence < 20; sequence++) {
      send(own("bob", sequence));
    }

    assertThat(write(own("ann", 1))).returns(true, Reply::getPresumedRetry);
  }

  @Test
  void andTheFirstBatchOfAnEarlierEpoch() {
    send(own("ann", 0));
    send(inEpochOne("ann", 0));

    assertThat(write(own("bob", 0)))
        .returns(true, Reply::getPresumedRetry)
        .returns(true, Reply::getSearchIsPrecaution);
  }

  @Test
  void butNoBatchOfAStandInThatHasStoredItsOwn() {
    for (int sequence = 0; sequence < 20; sequence++) {
      send(forged(sequence));
    }
    send(own("ann", 0));

    assertThat(write(own("ann", 1))).returns(false, Reply::getPresumedRetry);
  }

  @Test
  void aCopyThatIsStoredBetweenABatchsTwoCallsIsKnown() {
    send(own("ann", 0));
    assertThat(write(inEpochOne("bob", 0)).getHasOtherOwner()).isTrue();
    send(inEpochOne("ann", 0));

    assertThat(write(asStandIn(inEpochOne("bob", 0)))).returns(1L, Reply::getOffset);
    assertThat(stored).containsExactly("own0", "later0");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "LOST"})
  void aProducerDoesNotResumeASecondTimeUnderAnotherName(Predecessor reason) {
    send(own("ann", 1).setPredecessor(reason));

    for (var early : List.of(own("bob", 3), inEpochOne("bob", 1))) {
      assertThat(send(early.setPredecessor(reason))).returns(Status.SEQUENCE_GAP, Reply::getStatus);
    }
    send(own("bob", 2).setPredecessor(reason));
    assertThat(send(own("ann", 4).setPredecessor(reason)))
        .returns(Status.SEQUENCE_GAP, Reply::getStatus);
    send(own("bob", 3));
    send(own("ann", 4));

    assertThat(stored).containsExactly("own1", "own2", "own3", "own4");
  }

  @Test
  void aStandInThatHasStoredItsOwnBatchesResumesAfterALoss() {
    send(forged(0));
    send(own("ann", 0));

    assertThat(send(own("ann", 5).setPredecessor(Predecessor.LOST))).returns(2L, Reply::getOffset);
  }

  @Test
  void noCopyIsStoredOfABatchThatWasRefusedUnderEitherName() {
    send(own("ann", 0));
    refuse(ID, "ann", 1);
    assertThat(send(own("bob", 1)).getRefusedAtIndex()).isPositive();
    long refusedAt = refuse(ProducerOwners.standIn(ID, ProducerOwners.of("bob")), "bob", 1);

    assertThat(send(own("bob", 1).setSentAfterIndex(refusedAt - 1)))
        .returns(refusedAt, Reply::getRefusedAtIndex);
    assertThat(send(own("bob", 1).setSentAfterIndex(refusedAt))).returns(1L, Reply::getOffset);
  }

  @Test
  void anImpostorThatContinuesTheSequencesCostsTheProducerNoRetry() {
    send(own("ann", 0));
    send(own("ann", 1));

    for (int sequence = 2; sequence < 20; sequence++) {
      send(forged(sequence));
      assertThat(send(own("ann", sequence - 1))).returns(Status.OK, Reply::getStatus);
      assertThat(send(own("ann", sequence))).returns(Status.OK, Reply::getStatus);
    }

    assertThat(stored).filteredOn(it -> it.startsWith("own")).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void norDoItsSequencesLetABatchOvertakeAnother() {
    send(forged(0));
    send(forged(1));
    send(own("ann", 0));

    assertThat(send(own("ann", 2))).returns(Status.SEQUENCE_GAP, Reply::getStatus);
    send(own("ann", 1));
    send(own("ann", 2));

    assertThat(stored).endsWith("own0", "own1", "own2");
  }

  private static Records.Builder own(String user, int sequence) {
    return batch(user, "own", sequence);
  }

  private static Records.Builder inEpochOne(String user, int sequence) {
    return batch(user, "later", sequence).setProducerEpoch(1);
  }

  private static Records.Builder forged(int sequence) {
    return batch("eve", "forged", sequence);
  }

  private static Records.Builder batch(String user, String kind, int sequence) {
    return Samples.records(kind + sequence, 1)
        .setProducerId(ID)
        .setFirstSequence(sequence)
        .setFingerprint((kind + sequence).hashCode())
        .setOwner(ProducerOwners.of(user));
  }

  private static Records.Builder asStandIn(Records.Builder batch) {
    return batch.setProducerId(ProducerOwners.standIn(ID, batch.getOwner())).setStandsFor(ID);
  }

  /** As a port does. */
  private Reply send(Records.Builder batch) {
    Reply first = write(batch);
    return first.getHasOtherOwner() ? write(asStandIn(batch)) : first;
  }

  private Reply write(Records.Builder batch) {
    long end = state.data().records().nextOffset();
    Reply reply = apply(Entry.newBuilder().setRecords(batch));
    if (state.data().records().nextOffset() > end) {
      stored.add(batch.getPayload().toStringUtf8());
    }
    return reply;
  }

  private long refuse(long id, String user, int sequence) {
    var batch = Refuse.newBuilder().setProducerId(id).setFirstSequence(sequence).setCount(1);
    return apply(Entry.newBuilder().setRefuse(batch.setOwner(ProducerOwners.of(user))))
        .getRefusedAtIndex();
  }

  private Reply apply(Entry.Builder entry) {
    state = new PartitionState(state.snapshot());
    entry.setLeg(1).setTerm(1).setFeatureLevel(FeatureLevel.OWNED_PRODUCERS);
    return state.apply(entry.build(), (_, _) -> {});
  }
}
