package dev.baton.kafka.wire;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.baton.groups.request.ClientCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** Turns bytes into requests, and responses into bytes. */
final class Frames {
  /** A request, which may still refer to the bytes that it came from. */
  record Parsed(RequestHeader header, ApiMessage body, Api api, int fields) {
    /** Whether its sender will not repeat it, even with no answer. */
    boolean isSentOnce() {
      return (body instanceof ProduceRequestData produce && produce.acks() == 0)
          || ClientCall.isFarewell(body);
    }
  }

  /** Every frame starts with its size, not counting these bytes. */
  static final int PREFIX_BYTES = Integer.BYTES;

  /** The size and the API's key, which is enough to know whether there is room for a request. */
  static final int HEAD_BYTES = PREFIX_BYTES + Short.BYTES;

  /** Stands for the header that a bare token and its answer do not have. */
  private static final RequestHeader BARE_TOKEN =
      new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0);

  private Frames() {}

  /** Throws if the request is malformed, or is of a kind or version that was not advertised. */
  static Parsed parse(ByteBuffer frame, Map<ApiKeys, Api> apis, Phase phase) {
    if (phase == Phase.BARE_TOKENS) {
      var token = new SaslAuthenticateRequestData().setAuthBytes(Utils.toArray(frame));
      return new Parsed(BARE_TOKEN, token, requireNonNull(apis.get(ApiKeys.SASL_AUTHENTICATE)), 1);
    }
    ApiKeys key = ApiKeys.forId(frame.getShort(frame.position()));
    var reader = new CountingReader(frame, key);
    RequestHeader header = readHeader(reader, key);
    if (phase == Phase.LOGGING_IN && !Phase.LOGIN_APIS.contains(key)) {
      throw new InvalidRequestException(key.name + " came before a SASL login");
    }
    Api api = apis.get(key);
    if (api != null && api.speaks(header.apiVersion())) {
      ApiMessage body = key.messageType.newRequest();
      body.read(reader, header.apiVersion());
      return new Parsed(header, body, api, reader.fields());
    }
    if (api != null && key == ApiKeys.API_VERSIONS) {
      var oldest = new RequestHeader(key, (short) 0, header.clientId(), header.correlationId());
      return new Parsed(oldest, key.messageType.newRequest(), askForOlderVersion(api), 1);
    }
    throw new InvalidRequestException(key.name + " v" + header.apiVersion() + " is not supported");
  }

  /** As {@link RequestHeader#parse}, but a header's tagged fields count against the limit too. */
  private static RequestHeader readHeader(CountingReader reader, ApiKeys key) {
    ByteBuffer frame = reader.buffer();
    short version = key.requestHeaderVersion(frame.getShort(frame.position() + Short.BYTES));
    var header = new RequestHeaderData(reader, version);
    return new RequestHeader(
        header.setClientId(requireNonNullElse(header.clientId(), "")), version);
  }

  @SuppressWarnings("ReferenceEquality") // A client could send an equal header.
  static ByteBuf encode(RequestHeader request, ApiMessage response, ByteBufAllocator allocator) {
    if (request == BARE_TOKEN) {
      byte[] token = ((SaslAuthenticateResponseData) response).authBytes();
      return allocator.ioBuffer().writeInt(token.length).writeBytes(token);
    }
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
