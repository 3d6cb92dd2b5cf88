package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import java.util.function.Consumer;

/** The state of a user's partition: offsets, digests, producers and groups' commits. */
public final class DataContent implements Content {
  private final Chunks chunks;
  private final ProducerTable producers;
  private final CommitTable commits;
  private long startOffset;
  private long endOffset;

  DataContent(DataState state) {
    chunks = new Chunks(state.getChunksList());
    producers = new ProducerTable(state.getProducersList());
    commits = new CommitTable(state.getCommitsList(), state.getFencesList());
    startOffset = state.getStartOffset();
    endOffset = state.getEndOffset();
  }

  @Override
  public void writeTo(Snapshot.Builder snapshot) {
    var state = DataState.newBuilder().setStartOffset(startOffset).setEndOffset(endOffset);
    state.addAllChunks(chunks.all());
    producers.writeTo(state);
    commits.writeTo(state);
    snapshot.setData(state);
  }

  /** The first offset that clients may read. */
  public long startOffset() {
    return startOffset;
  }

  public long endOffset() {
    return endOffset;
  }

  /** The first offset that members keep. Whole chunks are kept, so that their digests hold. */
  public long retainedFrom() {
    ChunkOrBuilder first = chunks.first();
    return first == null ? endOffset : first.getFirstOffset();
  }

  public Chunks chunks() {
    return chunks;
  }

  public CommitTable commits() {
    return commits;
  }

  /**
   * Deduplication happens here, not before the append. So every verdict on a sequence is a
   * committed fact, and a retry is never answered before its original has committed.
   */
  Reply append(Records records, int leaderEpoch, Consumer<Batch> appended) {
    if (records.hasProducerId()) {
      Reply verdict = producers.admit(records, endOffset);
      if (verdict != null) {
        return verdict;
      }
    }
    Batch batch =
        Batch.newBuilder()
            .setBaseOffset(endOffset)
            .setCount(records.getCount())
            .setLeaderEpoch(leaderEpoch)
            .setMaxTimestamp(records.getMaxTimestamp())
            .setPayload(records.getPayload())
            .build();
    chunks.add(batch, records);
    endOffset += records.getCount();
    appended.accept(batch);
    return Reply.newBuilder().setOffset(batch.getBaseOffset()).setStartOffset(startOffset).build();
  }

  Reply trim(long beforeOffset) {
    if (beforeOffset < 0 || beforeOffset > endOffset) {
      return Replies.of(Status.OFFSET_OUT_OF_RANGE, "the partition ends at offset " + endOffset);
    }
    startOffset = Math.max(startOffset, beforeOffset);
    chunks.dropBefore(startOffset);
    return Reply.newBuilder().setStartOffset(startOffset).build();
  }
}
