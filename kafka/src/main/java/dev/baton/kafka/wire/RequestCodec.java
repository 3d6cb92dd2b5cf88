package dev.baton.kafka.wire;

import static java.util.Objects.requireNonNull;

import dev.baton.groups.request.ClientCall;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.utils.Utils;

/** Turns bytes into requests, and responses into bytes. */
final class RequestCodec {
  /** A request, which may still refer to the bytes that it came from. */
  record Parsed(Header header, Object body, Api api, int fields) {
    /** Whether its sender will not repeat it, even with no answer. */
    boolean isSentOnce() {
      return body instanceof Api.MaybeSentOnce own
          ? own.isSentOnce()
          : body instanceof ApiMessage generated && ClientCall.isLeave(generated);
    }
  }

  /** Every frame starts with its size, not counting these bytes. */
  static final int PREFIX_BYTES = Integer.BYTES;

  /** The size and the API's key, which is enough to know whether there is room for a request. */
  static final int HEAD_BYTES = PREFIX_BYTES + Short.BYTES;

  /** The correlation id, and no tagged fields. */
  private static final int MAX_RESPONSE_HEADER_BYTES = Integer.BYTES + 1;

  /** Stands for the header that a bare token and its answer do not have. */
  private static final Header BARE_TOKEN = new Header(ApiKeys.SASL_AUTHENTICATE, (short) 0, 0, "");

  private RequestCodec() {}

  /** Throws if the request is malformed, or is of a kind or version that was not advertised. */
  static Parsed parse(
      ByteBuffer frame, Map<ApiKeys, Api> apis, ConnectionPhase phase, String lastClientId) {
    if (phase == ConnectionPhase.BARE_TOKENS) {
      var token = new SaslAuthenticateRequestData().setAuthBytes(Utils.toArray(frame));
      return new Parsed(BARE_TOKEN, token, requireNonNull(apis.get(ApiKeys.SASL_AUTHENTICATE)), 1);
    }
    ApiKeys key = ApiKeys.forId(frame.getShort());
    short version = frame.getShort();
    var reader = RequestReader.of(frame, key, isFlexible(key, version));
    var header = new Header(key, version, reader.readInt(), reader.readClientId(lastClientId));
    reader.endStruct();
    if (phase != ConnectionPhase.OPEN && !ConnectionPhase.LOGIN_APIS.contains(key)) {
      throw new InvalidRequestException(key.name + " came before a SASL login");
    }
    Api api = apis.get(key);
    if (api != null && api.speaks(version)) {
      Object body = api.parser().parse(reader, version);
      return new Parsed(header, body, api, reader.fields());
    }
    if (api != null && key == ApiKeys.API_VERSIONS) {
      var oldest = new Header(key, (short) 0, header.correlationId(), header.clientId());
      return new Parsed(oldest, key.messageType.newRequest(), askForOlderVersion(api), 1);
    }
    throw new InvalidRequestException(key.name + " v" + version + " is not supported");
  }

  private static boolean isFlexible(ApiKeys key, short version) {
    return key.requestHeaderVersion(version) >= 2;
  }

  @SuppressWarnings("ReferenceEquality") // A client could send an equal header.
  private static boolean isBareToken(Header request) {
    return request == BARE_TOKEN;
  }

  static Response layOut(Header request, Object answer) {
    if (answer instanceof Response own) {
      return own;
    }
    return isBareToken(request)
        ? new BareToken(((SaslAuthenticateResponseData) answer).authBytes())
        : Generated.of((ApiMessage) answer, request.version());
  }

  static int maxBytes(Response response) {
    return PREFIX_BYTES + MAX_RESPONSE_HEADER_BYTES + response.maxBytes();
  }

  /** Adds a frame to the buffer, which must have room for {@link #maxBytes}. */
  static void encode(Header request, Response response, ByteBuffer bytes) {
    ApiKeys key = request.apiKey();
    short version = request.version();
    int start = bytes.position();
    var out = ResponseWriter.of(bytes.position(start + PREFIX_BYTES), isFlexible(key, version));
    if (!isBareToken(request)) {
      out.writeInt(request.correlationId());
      // ApiVersions has the old header in every version, so that any client can read it.
      if (key.responseHeaderVersion(version) > 0) {
        out.endStruct();
      }
    }
    response.writeTo(out, version);
    bytes.putInt(start, bytes.position() - start - PREFIX_BYTES);
  }

  /** The same, but for the frame's first bytes, which have been sent as zeros. */
  static void encodeRest(Header request, Response response, int sentBytes, ByteBuffer bytes) {
    int start = bytes.position();
    encode(request, response, bytes);
    if (Integer.numberOfLeadingZeros(bytes.getInt(start)) < sentBytes * Byte.SIZE) {
      bytes.position(start);
      throw new IllegalStateException("it is too large for the zeros that were sent ahead");
    }
    int end = bytes.position() - sentBytes;
    bytes.put(start, bytes, start + sentBytes, end - start).position(end);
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

  @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor changed.
  private record BareToken(byte[] token) implements Response {
    @Override
    public int maxBytes() {
      return token.length;
    }

    @Override
    public void writeTo(ResponseWriter out, short version) {
      out.writeByteArray(token);
    }
  }

  /** A response in Kafka's own class. */
  private record Generated(ApiMessage message, ObjectSerializationCache sizes, int maxBytes)
      implements Response {
    static Generated of(ApiMessage message, short version) {
      var sizes = new ObjectSerializationCache();
      return new Generated(message, sizes, message.size(sizes, version));
    }

    @Override
    public void writeTo(ResponseWriter out, short version) {
      message.write(out, sizes, version);
    }
  }
}
