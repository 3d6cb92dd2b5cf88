package dev.baton.kafka.fetch;

import dev.baton.kafka.wire.RequestReader;
import dev.baton.kafka.wire.ShortList;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.FetchMetadata;

/** The layout of a Fetch request. What only Kafka's own followers send is skipped. */
public final class FetchMessage {
  private static final short FIRST_VERSION_WITH_LEADER_EPOCH = 9;
  private static final short FIRST_VERSION_WITH_RACK = 11;
  private static final short FIRST_VERSION_WITH_LAST_EPOCH = 12;
  private static final short LAST_VERSION_WITH_REPLICA_ID = 14;

  /**
   * Where the consumer now is in a partition.
   *
   * @param leaderEpoch the one that it knows, or -1
   */
  record Position(Cursor.Key key, int leaderEpoch, long offset, int maxBytes) {}

  final int maxWaitMs;
  final int minBytes;
  final int maxBytes;

  final byte isolationLevel;

  /** The consumer's {@code client.rack}, or empty. */
  final String rack;

  final int sessionId;
  int sessionEpoch;
  final List<Position> positions = new ShortList<>();
  List<Cursor.Key> forgotten = List.of();

  public FetchMessage(RequestReader in, short version) {
    if (version <= LAST_VERSION_WITH_REPLICA_ID) {
      in.readInt();
    }
    maxWaitMs = in.readInt();
    minBytes = in.readInt();
    maxBytes = in.readInt();
    isolationLevel = in.readByte();
    boolean hasSessions = version >= FetchReply.FIRST_VERSION_WITH_SESSIONS;
    sessionId = hasSessions ? in.readInt() : FetchMetadata.INVALID_SESSION_ID;
    sessionEpoch = hasSessions ? in.readInt() : FetchMetadata.FINAL_EPOCH;
    for (int topics = in.readCount(); topics > 0; topics--) {
      Cursor.TopicKey topic = readTopic(in, version);
      for (int partitions = in.readCount(); partitions > 0; partitions--) {
        positions.add(readPosition(in, version, topic));
      }
      in.endStruct();
    }
    for (int topics = hasSessions ? in.readCount() : 0; topics > 0; topics--) {
      readForgotten(in, readTopic(in, version));
    }
    rack = version >= FIRST_VERSION_WITH_RACK ? in.readString() : "";
    in.endStruct();
  }

  boolean readsCommitted() {
    return isolationLevel == IsolationLevel.READ_COMMITTED.id();
  }

  /** Whether it names all that the consumer wants, and not only what has changed. */
  boolean isFull() {
    return sessionEpoch == FetchMetadata.INITIAL_EPOCH || sessionEpoch == FetchMetadata.FINAL_EPOCH;
  }

  private static Cursor.TopicKey readTopic(RequestReader in, short version) {
    return version >= FetchReply.FIRST_VERSION_WITH_TOPIC_IDS
        ? new Cursor.TopicKey("", in.readUuid())
        : new Cursor.TopicKey(in.readTopicName(), Uuid.ZERO_UUID);
  }

  private static Position readPosition(RequestReader in, short version, Cursor.TopicKey topic) {
    var key = new Cursor.Key(topic, in.readInt());
    int leaderEpoch = version >= FIRST_VERSION_WITH_LEADER_EPOCH ? in.readInt() : -1;
    long offset = in.readLong();
    if (version >= FIRST_VERSION_WITH_LAST_EPOCH) {
      in.readInt();
    }
    if (version >= FetchReply.FIRST_VERSION_WITH_LOG_START) {
      in.readLong();
    }
    var position = new Position(key, leaderEpoch, offset, in.readInt());
    in.endStruct();
    return position;
  }

  private void readForgotten(RequestReader in, Cursor.TopicKey topic) {
    forgotten = forgotten.isEmpty() ? new ArrayList<>() : forgotten;
    for (int partitions = in.readCount(); partitions > 0; partitions--) {
      forgotten.add(new Cursor.Key(topic, in.readInt()));
    }
    in.endStruct();
  }
}
