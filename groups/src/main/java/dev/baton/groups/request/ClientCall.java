package dev.baton.groups.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.Origin;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.jspecify.annotations.Nullable;

/**
 * A client's request with its origin, and its form between nodes.
 *
 * @param receivedAtMs by the monotonic clock of the node that the client reached
 */
public record ClientCall(Origin origin, short version, ApiMessage request, long receivedAtMs) {
  public static final int FORMAT = 1;

  public ClientCall(Origin origin, short version, ApiMessage request) {
    this(origin, version, request, origin.getReceivedAtMs());
  }

  /**
   * Whether the request leaves a group. No client sends one twice, and while a lost one's session
   * lasts, its partitions go unread and the group's offsets cannot be reset.
   */
  public static boolean isLeave(ApiMessage request) {
    return request instanceof LeaveGroupRequestData
        || (request instanceof ConsumerGroupHeartbeatRequestData beat && beat.memberEpoch() < 0);
  }

  /** The group or transactional id whose shard takes the whole request, if there is one. */
  public static @Nullable String soleKey(ApiMessage request, short version) {
    return switch (request) {
      case OffsetCommitRequestData commit -> commit.groupId();
      case HeartbeatRequestData beat -> beat.groupId();
      case ConsumerGroupHeartbeatRequestData beat -> beat.groupId();
      case JoinGroupRequestData join -> join.groupId();
      case SyncGroupRequestData sync -> sync.groupId();
      case LeaveGroupRequestData leave -> leave.groupId();
      case OffsetDeleteRequestData delete -> delete.groupId();
      case OffsetFetchRequestData fetch when version < OffsetFetchRequest.BATCH_MIN_VERSION ->
          fetch.groupId();
      case TxnOffsetCommitRequestData commit -> commit.groupId();
      case InitProducerIdRequestData init -> init.transactionalId();
      case AddPartitionsToTxnRequestData add -> add.v3AndBelowTransactionalId();
      case AddOffsetsToTxnRequestData add -> add.transactionalId();
      case EndTxnRequestData end -> end.transactionalId();
      default -> null;
    };
  }

  /** Whether the answer grows with what the coordinator holds, and not with the request. */
  public static boolean mayHaveLargeAnswer(ApiMessage request) {
    return switch (ApiKeys.forId(request.apiKey())) {
      case OFFSET_FETCH,
          DESCRIBE_GROUPS,
          CONSUMER_GROUP_DESCRIBE,
          LIST_GROUPS,
          DESCRIBE_TRANSACTIONS,
          LIST_TRANSACTIONS ->
          true;
      default -> false;
    };
  }

  /** Whether a transactional producer sends it. Its coordinator knows a repeat by its number. */
  public static boolean isTransactional(ApiMessage request) {
    return switch (ApiKeys.forId(request.apiKey())) {
      case INIT_PRODUCER_ID,
          ADD_PARTITIONS_TO_TXN,
          ADD_OFFSETS_TO_TXN,
          TXN_OFFSET_COMMIT,
          END_TXN ->
          true;
      default -> false;
    };
  }

  /** Named by its instance id alone, the member that leaves could be a later one. */
  public static boolean mayNameLaterMember(LeaveGroupRequestData leave) {
    return leave.members().stream().anyMatch(member -> member.memberId().isEmpty());
  }

  /**
   * Whether this is a commit or a plain heartbeat, which members send all day. They need nothing of
   * Kafka's wrapper, and their answers always fit the wire.
   */
  public boolean isRoutine() {
    return request instanceof OffsetCommitRequestData
        || request instanceof HeartbeatRequestData
        || (request instanceof ConsumerGroupHeartbeatRequestData beat && changesNothing(beat));
  }

  private static boolean changesNothing(ConsumerGroupHeartbeatRequestData beat) {
    return beat.memberEpoch() > 0
        && beat.topicPartitions() == null
        && beat.subscribedTopicNames() == null
        && beat.subscribedTopicRegex() == null;
  }

  public ApiKeys key() {
    return ApiKeys.forId(request.apiKey());
  }

  public ClientCall with(ApiMessage other) {
    return new ClientCall(origin, version, other, receivedAtMs);
  }

  public ClientCall from(Origin other) {
    return new ClientCall(other, version, request, receivedAtMs);
  }

  /** The call as it is repeated at that time, by the clock of the node that received it. */
  public ClientCall repeatedAt(long nowMs) {
    return from(origin.toBuilder().setWaitedMs(nowMs - receivedAtMs).build());
  }

  public ByteString encode() {
    return GroupCall.newBuilder()
        .setFormat(FORMAT)
        .setApiKey(request.apiKey())
        .setApiVersion(version)
        .setRequest(encode(request))
        .setOrigin(origin.toBuilder().setReceivedAtMs(receivedAtMs))
        .build()
        .toByteString();
  }

  /** Encodes a request or response in this call's version. */
  public ByteString encode(ApiMessage message) {
    return UnsafeByteOperations.unsafeWrap(
        MessageUtil.toByteBufferAccessor(message, version).buffer());
  }

  public ApiMessage decodeResponse(ByteString bytes) {
    ApiMessage response = key().messageType.newResponse();
    response.read(new ByteBufferAccessor(ByteBuffer.wrap(bytes.toByteArray())), version);
    return response;
  }

  /** The response that gives this error for everything that was asked. */
  public ApiMessage failure(Errors error) {
    return wrap().getErrorResponse(error.exception()).data();
  }

  AbstractRequest wrap() {
    return parse(key(), version, encode(request));
  }

  /** Kafka's wrapper of a request, which evens out the differences between its versions. */
  public static AbstractRequest parse(ApiKeys key, short version, ByteString bytes) {
    var reader = new ByteBufferAccessor(ByteBuffer.wrap(bytes.toByteArray()));
    return AbstractRequest.parseRequest(key, version, reader).request;
  }
}
