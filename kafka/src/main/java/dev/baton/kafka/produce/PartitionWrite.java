package dev.baton.kafka.produce;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.shedding.Redirects.Redirect;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** One partition's part of a Produce request, and then of its answer. */
final class PartitionWrite {
  /** A topic is named by its id from v13 on. The field that is not used is empty. */
  final String topicName;

  final Uuid topicId;
  final int index;
  final @Nullable ProtoWriter sent;

  /** Set once the batch has passed its checks. With {@link #overLimit}, it has no records. */
  @Nullable Request request;

  // Of the batch as it was sent.
  CompressionType codec = CompressionType.NONE;
  long minTimestamp = Long.MAX_VALUE;
  long maxTimestamp = -1;
  int largestRecordBytes;

  /** Those of its topic as it was when the write began. Null if there was no such partition. */
  @Nullable TopicRules rules;

  /** Why its topic's configs refuse the batch, unless it is stored already. */
  @Nullable ApiException againstRules;

  /** Why the checks refuse the batch, unless it is stored already. */
  @Nullable ApiException overLimit;

  /** One of its records has no key. */
  boolean hasKeyless;

  /** The epoch in which the batch was last tried, if not its own. */
  int lentEpoch;

  /** Its producer is forgotten, and it is not in the log. */
  boolean resumes;

  /** Its coordinator has said, since the batch arrived, that its transaction has the partition. */
  boolean enrolled;

  Errors error = Errors.NONE;
  @Nullable String errorMessage;
  long baseOffset = -1;
  long logStartOffset = -1;
  long logAppendTimeMs = -1;
  @Nullable Redirect redirect;

  PartitionWrite(String topicName, Uuid topicId, int index, @Nullable ProtoWriter sent) {
    this.topicName = topicName;
    this.topicId = topicId;
    this.index = index;
    this.sent = sent;
  }

  Request request() {
    return requireNonNull(request);
  }

  Records records() {
    return request().getWrite().getRecords();
  }

  Topic topic() {
    return requireNonNull(rules).topic;
  }

  /** Its request, with what is known of the batch before it. */
  Request after(Predecessor known) {
    return known == Predecessor.UNKNOWN
        ? request()
        : Requests.write(
            Entry.newBuilder().setRecords(records().toBuilder().setPredecessor(known)));
  }

  boolean hasFailed() {
    return error != Errors.NONE;
  }

  void fail(Errors cause, @Nullable String message) {
    error = cause;
    errorMessage = message;
  }

  boolean isOfSameTopic(PartitionWrite other) {
    return topicId.equals(other.topicId) && topicName.equals(other.topicName);
  }
}
