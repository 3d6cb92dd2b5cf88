package dev.baton.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** Turns bytes into requests, and responses into bytes. */
final class Frames {
  /** A request, which may still refer to the bytes that it came from. */
  record Parsed(RequestHeader header, ApiMessage body, Api api) {
    boolean wantsAnswer() {
      return !(body instanceof ProduceRequestData produce && produce.acks() == 0);
    }
  }

  /** Every frame starts with its size, not counting these bytes. */
  static final int PREFIX_BYTES = Integer.BYTES;

  private Frames() {}

  /** Throws if the request is malformed, or is of a kind or version that was not advertised. */
  static Parsed parse(ByteBuffer frame, Map<ApiKeys, Api> apis) {
    RequestHeader header = RequestHeader.parse(frame);
    ApiKeys key = header.apiKey();
    Api api = apis.get(key);
    if (api != null && api.speaks(header.apiVersion())) {
      ApiMessage body = key.messageType.newRequest();
      body.read(new ByteBufferAccessor(frame), header.apiVersion());
      return new Parsed(header, body, api);
    }
    if (api != null && key == ApiKeys.API_VERSIONS) {
      var oldest = new RequestHeader(key, (short) 0, header.clientId(), header.correlationId());
      return new Parsed(oldest, key.messageType.newRequest(), askForOlderVersion(api));
    }
    throw new InvalidRequestException(key.name + " v" + header.apiVersion() + " is not supported");
  }

  static ByteBuf encode(RequestHeader request, ApiMessage response, ByteBufAllocator allocator) {
    ResponseHeader header = request.toResponseHeader();
    var sizes = new ObjectSerializationCache();
    int size =
        header.data().size(sizes, header.headerVersion())
            + response.size(sizes, request.apiVersion());
    ByteBuf frame = allocator.ioBuffer(PREFIX_BYTES + size);
    try {
      var writer = new Writer(frame.nioBuffer(0, PREFIX_BYTES + size));
      writer.writeInt(size);
      header.data().write(writer, sizes, header.headerVersion());
      response.write(writer, sizes, request.apiVersion());
      return frame.writerIndex(PREFIX_BYTES + size);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }

  /** A client opens with its newest ApiVersions, and expects a refusal in the oldest layout. */
  private static Api askForOlderVersion(Api api) {
    var refusal = new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
    refusal
        .apiKeys()
        .add(
            new ApiVersionsResponseData.ApiVersion()
                .setApiKey(ApiKeys.API_VERSIONS.id)
                .setMinVersion(api.minVersion())
                .setMaxVersion(api.maxVersion()));
    return Api.of(0, 0, ApiMessage.class, (exchange, _) -> exchange.answer(refusal));
  }

  private static final class Writer extends ByteBufferAccessor {
    Writer(ByteBuffer out) {
      super(out);
    }

    @Override
    public void writeRecords(BaseRecords records) {
      if (records instanceof OutgoingRecords outgoing) {
        outgoing.writeTo(buffer());
      } else {
        super.writeRecords(records);
      }
    }
  }
}
