package dev.baton.groups.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.Origin;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;

/** A client's request with its origin, and its form between nodes. */
public record ClientCall(Origin origin, short version, ApiMessage request) {
  public static final int FORMAT = 1;

  /**
   * Whether the request leaves a group. No client sends one twice, and while a lost one's session
   * lasts, its partitions go unread and the group's offsets cannot be reset.
   */
  public static boolean isFarewell(ApiMessage request) {
    return request instanceof LeaveGroupRequestData
        || (request instanceof ConsumerGroupHeartbeatRequestData beat && beat.memberEpoch() < 0);
  }

  public ApiKeys key() {
    return ApiKeys.forId(request.apiKey());
  }

  public ClientCall with(ApiMessage other) {
    return new ClientCall(origin, version, other);
  }

  /** The call as it is repeated at that time, by the clock of the node that received it. */
  public ClientCall repeatedAt(long nowMs) {
    Origin aged = origin.toBuilder().setWaitedMs(nowMs - origin.getReceivedAtMs()).build();
    return new ClientCall(aged, version, request);
  }

  public ByteString encode() {
    return GroupCall.newBuilder()
        .setFormat(FORMAT)
        .setApiKey(request.apiKey())
        .setApiVersion(version)
        .setRequest(encode(request))
        .setOrigin(origin)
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
    return parse(key(), version, encode(request)).getErrorResponse(error.exception()).data();
  }

  /** Kafka's wrapper of a request, which evens out the differences between its versions. */
  public static AbstractRequest parse(ApiKeys key, short version, ByteString bytes) {
    var reader = new ByteBufferAccessor(ByteBuffer.wrap(bytes.toByteArray()));
    return AbstractRequest.parseRequest(key, version, reader).request;
  }
}
