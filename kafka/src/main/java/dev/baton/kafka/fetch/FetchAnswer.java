package dev.baton.kafka.fetch;

import dev.baton.core.proto.Batch;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.OutgoingRecords;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.NodeEndpoint;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What one fetch has gathered so far. */
final class FetchAnswer {
  /** One partition's part. */
  static final class Share {
    final Cursor cursor;
    final List<Batch> batches = new ArrayList<>();
    int bytes;
    long nextOffset;
    boolean reading;

    /** Nothing more will be added to it. */
    boolean complete;

    Errors error = Errors.NONE;
    @Nullable Redirect redirect;

    Share(Cursor cursor) {
      this.cursor = cursor;
      this.nextOffset = cursor.offset;
    }
  }

  private static final short FIRST_VERSION_WITH_HINTS = 16;

  private final SequencedMap<Cursor, Share> shares = new LinkedHashMap<>();
  private int bytes;

  /** Puts the partition in the response, even if it has no records. */
  Share include(Cursor cursor) {
    return shares.computeIfAbsent(cursor, Share::new);
  }

  @Nullable Share find(Cursor cursor) {
    return shares.get(cursor);
  }

  SequencedCollection<Share> shares() {
    return shares.sequencedValues();
  }

  int bytes() {
    return bytes;
  }

  void add(Share share, Batch batch) {
    share.batches.add(inKnownEpoch(batch, share.cursor.leaderEpoch));
    share.bytes += batch.getPayload().size();
    share.nextOffset = batch.getBaseOffset() + batch.getCount();
    bytes += batch.getPayload().size();
  }

  /**
   * An old leader serves batches of the next epoch. Java would note that epoch at its next commit,
   * take the hint that follows for old news, and keep asking the old leader until its next refresh.
   */
  private static Batch inKnownEpoch(Batch batch, int knownEpoch) {
    return knownEpoch < 0 || batch.getLeaderEpoch() <= knownEpoch
        ? batch
        : batch.toBuilder().setLeaderEpoch(knownEpoch).build();
  }

  FetchResponseData toResponse(int sessionId, short version) {
    var response = new FetchResponseData().setSessionId(sessionId);
    Map<Cursor.TopicKey, FetchableTopicResponse> topics = new LinkedHashMap<>();
    for (Share share : shares.values()) {
      PartitionData partition = partitionOf(share);
      if (share.redirect != null && version >= FIRST_VERSION_WITH_HINTS) {
        hint(response, partition, share.redirect);
      }
      topics
          .computeIfAbsent(
              share.cursor.key.topic(),
              key -> new FetchableTopicResponse().setTopic(key.name()).setTopicId(key.id()))
          .partitions()
          .add(partition);
    }
    return response.setResponses(List.copyOf(topics.values()));
  }

  /** With no transactions, everything up to the high watermark is stable. */
  private static PartitionData partitionOf(Share share) {
    boolean served = share.error == Errors.NONE;
    long endOffset = served ? share.cursor.endOffset : -1;
    return new PartitionData()
        .setPartitionIndex(share.cursor.key.index())
        .setErrorCode(share.error.code())
        .setHighWatermark(endOffset)
        .setLastStableOffset(endOffset)
        .setLogStartOffset(served ? share.cursor.startOffset : -1)
        .setRecords(new OutgoingRecords(share.batches, share.bytes));
  }

  private static void hint(FetchResponseData response, PartitionData partition, Redirect redirect) {
    Endpoint leader = redirect.leader();
    partition.currentLeader().setLeaderId(leader.id()).setLeaderEpoch(redirect.leaderEpoch());
    if (response.nodeEndpoints().find(leader.id()) == null) {
      response
          .nodeEndpoints()
          .add(
              new NodeEndpoint()
                  .setNodeId(leader.id())
                  .setHost(leader.host())
                  .setPort(leader.port())
                  .setRack(leader.rack()));
    }
  }
}
