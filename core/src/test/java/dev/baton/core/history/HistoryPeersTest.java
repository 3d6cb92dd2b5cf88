package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.Digests;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryPeersTest {
  private static final PartitionId KEY = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);
  private static final int HEAP_BYTES = 128 << 20;
  private static final int BATCH_BYTES = 1_000_000;
  private static final int REQUESTS = 40;

  private final TestRealm realm = new TestRealm();
  private final TestNode holder = realm.start(1);
  private final TestNode asker = realm.start(2);
  private final BackgroundPacer pacer = new BackgroundPacer(holder.host.scheduler());
  private final HistoryPeers peers =
      new HistoryPeers(holder.host, null, pacer, new MemoryPlan(HEAP_BYTES));

  @BeforeEach
  void store() {
    ByteString payload = ByteString.copyFrom(new byte[BATCH_BYTES]);
    holder.store.add(
        KEY,
        Batch.newBuilder()
            .setCount(1)
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload))
            .build());
    realm.settle();
  }

  @Test
  void readsOnlyAsFastAsTheLinkTakesTheAnswersAndLetsUrgentOnesPass() {
    LongStream.range(0, REQUESTS).forEach(id -> ask(id, false));
    ask(REQUESTS, true);

    assertThat(holder.store.readBytes).isLessThan(HEAP_BYTES / 32 + BATCH_BYTES);

    realm.settle();
    List<Long> answered =
        asker.received.stream()
            .map(PeerMessage::getHistoryReply)
            .filter(reply -> reply.getBatchesCount() == 1)
            .map(reply -> reply.getId())
            .toList();
    assertThat(answered).hasSize(REQUESTS + 1);
    assertThat(answered.indexOf((long) REQUESTS)).isLessThan(REQUESTS / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatIsShortServesOnlyItsFloorWhateverIsAsked(boolean onTheLink) {
    beShort();

    for (int id = 0; id < REQUESTS; id++) {
      if (onTheLink) {
        var request = HistoryRequest.newBuilder().setId(id).setMaxBytes(BATCH_BYTES);
        peers.onRequest(asker.host.self(), KEY, request.setBackground(true).build());
      } else {
        transfer(false);
      }
    }
    realm.scheduler.runFor(5_000);

    assertThat(holder.store.readBytes / BATCH_BYTES).isBetween(4L, 7L);
  }

  @Test
  void theLastCopyIsServedAtOnce() {
    beShort();

    LongStream.range(0, REQUESTS).forEach(_ -> transfer(true));

    assertThat(holder.store.readBytes / BATCH_BYTES).isEqualTo(REQUESTS);
  }

  /** As when the batch with the highest timestamp in a chunk has been deleted. */
  @Test
  void aSearchThatFindsNothingIsAnsweredThoughItsLastReadRanOutOfRoom() {
    var searches = new AtomicInteger();
    peers.onSearch(
        (_, _, memory, done) -> {
          assertThat(searches.incrementAndGet()).as("searches").isLessThan(10);
          assertThat(memory.take(100)).isNotNull();
          assertThat(memory.take(BATCH_BYTES)).isNull();
          done.accept(HistoryReply.newBuilder());
        });

    peers.onRequest(asker.host.self(), KEY, HistoryRequest.newBuilder().setTimestamp(1).build());
    realm.settle();

    assertThat(asker.received).filteredOn(PeerMessage::hasHistoryReply).hasSize(1);
  }

  private void beShort() {
    LongStream.range(0, 10).forEach(_ -> pacer.onInterval(1_000, 0, 0));
  }

  private void transfer(boolean urgent) {
    TransferRequest request =
        TransferRequest.newBuilder()
            .setToIncarnation(holder.host.self().getIncarnation())
            .setPartition(KEY.packed())
            .setMaxBytes(BATCH_BYTES)
            .setUrgent(urgent)
            .build();
    ByteBuffer room = ByteBuffer.allocate(PackedBatches.roomFor(BATCH_BYTES));
    peers.onTransfer(request, PackedBatches.in(room, _ -> true), () -> {});
  }

  private void ask(long id, boolean urgent) {
    peers.onRequest(
        asker.host.self(),
        KEY,
        HistoryRequest.newBuilder().setId(id).setMaxBytes(1).setUrgent(urgent).build());
  }
}
