package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Gap;
import dev.baton.core.testing.MemoryStore;
import dev.baton.core.testing.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final History history = new History(Samples.PARTITION, List.of(), 0, List.of());
  private final MemoryStore store = new MemoryStore();

  @Test
  void aChunkSumsUpTheBatchesThatTheStoreGot() {
    append("abc", 2, 50);
    append("de", 3, 40);

    long digest =
        store.batches(Samples.PARTITION).values().stream()
            .mapToLong(batch -> Digests.of(batch, Digests.checksum(batch.getPayload())))
            .sum();
    assertThat(store.batches(Samples.PARTITION)).containsOnlyKeys(0L, 2L);
    assertThat(history.chunks())
        .containsExactly(
            Chunk.newBuilder()
                .setEndOffset(5)
                .setBytes(5)
                .setMaxTimestamp(50)
                .setFirstAppendMs(50)
                .setLastAppendMs(50)
                .setDigest(digest)
                .build());
  }

  @Test
  void theEndPassesAGapOnlyWithTheNextBatch() {
    var gap = Gap.newBuilder().setFrom(5).setTo(1_000).build();
    var recovered = new History(Samples.PARTITION, List.of(), 5, List.of(gap));
    assertThat(recovered.endOffset()).isEqualTo(5);
    assertThat(recovered.gapAfter(4)).isEqualTo(5);
    assertThat(List.of(4L, 5L, 999L, 1_001L))
        .map(recovered::skipGaps)
        .containsExactly(4L, 1_000L, 1_000L, 1_001L);

    assertThat(recovered.append(Batch.newBuilder().setCount(2), 0, store)).isEqualTo(1_000);

    assertThat(recovered.endOffset()).isEqualTo(1_002);
    recovered.dropBefore(999);
    assertThat(recovered.gaps()).containsExactly(gap);
    recovered.dropBefore(1_000);
    assertThat(recovered.gaps()).isEmpty();
  }

  @Test
  void manyBatchesInFlightCloseTheChunkThatTheLeaderSawOnlyOnce() {
    for (int i = 0; i < 3; i++) {
      append("a", 1, 0);
      history.closeChunkAt(0);
    }

    assertThat(history.chunks()).extracting(Chunk::getEndOffset).containsExactly(1L, 3L);
    assertThat(history.open()).isNotNull();
  }

  @Test
  void onlyWholeChunksAreDropped() {
    append("abc", 2, 0);
    history.closeChunk();
    append("de", 2, 0);

    history.dropBefore(1);
    assertThat(history.retainedFrom()).isZero();
    history.dropBefore(3);
    assertThat(history.retainedFrom()).isEqualTo(2);
    assertThat(history.bytes()).isEqualTo(2);
  }

  @Test
  void anEmptiedHistoryCarriesOnAtTheSameOffset() {
    append("abc", 2, 0);
    history.dropBefore(2);

    assertThat(history.chunks()).isEmpty();
    assertThat(history.retainedFrom()).isEqualTo(2);
    assertThat(append("d", 1, 0)).isEqualTo(2);
  }

  @Test
  void aWrongPayloadAndAllAfterItAreHeldBack() {
    append("first", 1, 0);
    append("second", 1, 0);
    append("third", 1, 0);
    List<Batch> stored = List.copyOf(store.batches(history.key()).values());
    Batch wrong = stored.get(1).toBuilder().setPayload(ByteString.copyFromUtf8("secont")).build();

    assertThat(Digests.intactPrefix(stored)).isEqualTo(stored);
    assertThat(Digests.intactPrefix(List.of(stored.get(0), wrong, stored.get(2))))
        .containsExactly(stored.get(0));
  }

  private long append(String text, int count, long timeMs) {
    ByteString payload = ByteString.copyFromUtf8(text);
    return history.append(
        Batch.newBuilder()
            .setCount(count)
            .setMaxTimestamp(timeMs)
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload)),
        timeMs,
        store);
  }
}
