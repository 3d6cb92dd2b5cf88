package dev.baton.kafka;

import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** What a port does so that one user cannot fence another's producer. */
class ProducerOwnersTest extends OnSecuredRealm {
  private static final int OWNER = ProducerOwners.of("root");

  @Test
  void aBatchNamesItsUser() throws IOException {
    assertThat(send(idempotentBatch(0)).getOwner()).isEqualTo(OWNER);
  }

  @Test
  void butNotWhileEarlierReleasesMayRun() throws IOException {
    realm.lowerLevelTo(FeatureLevel.OWNED_PRODUCERS - 1);

    assertThat(send(idempotentBatch(0)).getOwner()).isZero();
  }

  @Test
  void aProducerWhoseIdAnotherUserHasTakenWritesAsItsOwnStandIn() throws IOException {
    realm.run(() -> realm.old.takenProducerId = 7);

    assertThat(send(batchOf(7)))
        .returns(ProducerOwners.standIn(7, OWNER), Records::getProducerId)
        .returns(7L, Records::getStandsFor);
  }

  @Test
  void butNotALateCopyOfTheFirstBatchOfItsFormerSelf() throws IOException {
    MemoryRecords first = batchOf(7, "first");
    send(first);
    realm.run(() -> realm.old.takenProducerId = 7);
    realm.run(() -> realm.old.takenIdHasPassedBatch = true);

    assertThat(send(first).getProducerId()).isEqualTo(7);
    assertThat(send(batchOf(7, "other")).getProducerId())
        .isEqualTo(ProducerOwners.standIn(7, OWNER));
  }

  @Test
  void whichNoOtherUserCanName() throws IOException {
    long anns = ProducerOwners.standIn(7, ProducerOwners.of("ann"));

    assertThat(send(batchOf(anns)))
        .doesNotReturn(anns, Records::getProducerId)
        .returns(false, Records::hasStandsFor);
  }

  @Test
  void oneThatHasChangedItsUserIsNotMadeToRenumberItsBatch() throws IOException {
    realm.run(() -> realm.old.takenProducerId = 7);
    realm.run(() -> realm.old.callStatus = Status.OUT_OF_SEQUENCE);

    try (RawClient client = logIn("root")) {
      var answer = write(client, 0, batchOf(7));

      assertThat(answer.errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
      assertThat(answer.errorMessage()).contains("another user");
    }
  }

  /** Gives the batch as its partition got it. */
  private Records send(MemoryRecords batch) throws IOException {
    try (RawClient client = logIn("root")) {
      assertThat(write(client, 0, batch).errorCode()).isZero();
    }
    return realm.get(() -> realm.old.lastWrite);
  }

  private static MemoryRecords batchOf(long producer) {
    return batchOf(producer, "any");
  }

  private static MemoryRecords batchOf(long producer, String value) {
    var record = new SimpleRecord(1_000, value.getBytes(StandardCharsets.UTF_8));
    return MemoryRecords.withIdempotentRecords(Compression.NONE, producer, (short) 0, 0, record);
  }
}
