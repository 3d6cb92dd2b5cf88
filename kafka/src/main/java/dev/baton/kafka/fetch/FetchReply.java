package dev.baton.kafka.fetch;

import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.fetch.FetchAnswer.Share;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.ReadRoom.Loan;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.OutgoingRecords;
import dev.baton.kafka.wire.Response;
import dev.baton.kafka.wire.ResponseWriter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

/** The layout of a Fetch response. Its batches are copied straight into the socket's buffer. */
record FetchReply(int sessionId, List<Share> shares, List<Loan> loans) implements Response {
  static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;

  static final short FIRST_VERSION_WITH_LOG_START = 5;
  static final short FIRST_VERSION_WITH_SESSIONS = 7;
  private static final short FIRST_VERSION_WITH_READ_REPLICA = 11;
  private static final int CURRENT_LEADER_TAG = 1;

  /** All but the strings and records of a partition alone in its topic, or of the response. */
  private static final int MAX_FIXED_BYTES = 88;

  private static final int ABORTED_BYTES = 2 * Long.BYTES + 1;

  @Override
  public int maxBytes() {
    int bytes = MAX_FIXED_BYTES + ResponseWriter.maxBytes(otherNodes());
    for (int i = 0; i < shares.size(); i++) {
      Share share = shares.get(i);
      bytes += MAX_FIXED_BYTES + share.bytes + ABORTED_BYTES * share.aborted.size();
      bytes +=
          i > 0 && haveOneTopic(share, shares.get(i - 1))
              ? 0
              : ResponseWriter.maxBytes(share.cursor.key.topic().name());
      bytes += share.redirect == null ? 0 : ResponseWriter.maxBytes(share.redirect.leader());
    }
    return bytes;
  }

  @Override
  public void writeTo(ResponseWriter out, short version) {
    out.writeInt(0); // The throttle time, which a quota overwrites.
    if (version >= FIRST_VERSION_WITH_SESSIONS) {
      out.writeShort(Errors.NONE.code());
      out.writeInt(sessionId);
    }
    if (hasOneTopic()) {
      out.writeLength(1);
      writeTopic(out, version, shares);
    } else {
      Collection<List<Share>> topics = byTopic();
      out.writeLength(topics.size());
      topics.forEach(partitions -> writeTopic(out, version, partitions));
    }
    out.endWithEndpoints(otherNodes());
  }

  private static void writeTopic(ResponseWriter out, short version, List<Share> partitions) {
    Cursor.TopicKey topic = partitions.getFirst().cursor.key.topic();
    out.writeTopic(topic.name(), topic.id(), version >= FIRST_VERSION_WITH_TOPIC_IDS);
    out.writeLength(partitions.size());
    for (int i = 0; i < partitions.size(); i++) {
      writePartition(out, version, partitions.get(i));
    }
    out.endStruct();
  }

  private List<Endpoint> otherNodes() {
    return Redirect.othersOf(shares, it -> it.redirect);
  }

  @Override
  public int quotaBytes() {
    int bytes = 0;
    for (int i = 0; i < shares.size(); i++) {
      bytes += shares.get(i).bytes;
    }
    return bytes;
  }

  @Override
  public void reportTo(LoopCounters counters) {
    for (int i = 0; i < shares.size(); i++) {
      counters.noteError(shares.get(i).error);
    }
    counters.countFetch(quotaBytes());
  }

  @Override
  public void release() {
    for (int i = 0; i < shares.size(); i++) {
      shares.get(i).releaseBatches();
    }
    for (int i = 0; i < loans.size(); i++) {
      loans.get(i).release();
    }
  }

  private boolean hasOneTopic() {
    for (int i = 1; i < shares.size(); i++) {
      if (!haveOneTopic(shares.get(i), shares.getFirst())) {
        return false;
      }
    }
    return !shares.isEmpty();
  }

  /** Each topic must come once: Sarama keeps only the last of its mentions. */
  private Collection<List<Share>> byTopic() {
    return shares.stream()
        .collect(
            Collectors.groupingBy(
                share -> share.cursor.key.topic(), LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  private static boolean haveOneTopic(Share one, Share other) {
    return one.cursor.key.topic().equals(other.cursor.key.topic());
  }

  private static void writePartition(ResponseWriter out, short version, Share share) {
    out.writeInt(share.cursor.key.index());
    out.writeShort(share.error.code());
    out.writeLong(share.endOffset);
    out.writeLong(share.stableOffset);
    if (version >= FIRST_VERSION_WITH_LOG_START) {
      out.writeLong(share.startOffset);
    }
    out.writeLength(share.aborted.size());
    for (int i = 0; i < share.aborted.size(); i++) {
      out.writeLong(share.aborted.get(i).getProducerId());
      out.writeLong(share.aborted.get(i).getFirstOffset());
      out.endStruct();
    }
    if (version >= FIRST_VERSION_WITH_READ_REPLICA) {
      out.writeInt(share.readReplica);
    }
    out.writeLength(share.bytes);
    for (int i = 0; i < share.batches.size(); i++) {
      OutgoingRecords.write(share.batches.get(i), out.buffer());
    }
    if (share.redirect == null || version < ClientProfile.FIRST_FETCH_WITH_HINTS) {
      out.endStruct();
    } else if (share.omitsEndpoint) {
      out.endWithLeaderId(
          CURRENT_LEADER_TAG, share.redirect.leader().id(), share.redirect.leaderEpoch());
    } else {
      out.endWithLeader(CURRENT_LEADER_TAG, share.redirect.leader(), share.redirect.leaderEpoch());
    }
  }
}
