package dev.baton.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Lets tests in other packages hold hand-written layouts to Kafka's generated ones. */
public final class Layouts {
  private static final int CORRELATION_ID = 77;

  private Layouts() {}

  public static RequestReader reader(ApiMessage request, short version) {
    ApiKeys key = ApiKeys.forId(request.apiKey());
    var bytes = MessageUtil.toByteBufferAccessor(request, version).buffer();
    return RequestReader.of(bytes, key, key.requestHeaderVersion(version) >= 2);
  }

  /** With its header, as a client gets it. */
  public static byte[] written(ApiKeys key, short version, Response response) {
    var request = new Header(key, version, CORRELATION_ID, "");
    var frame = ByteBuffer.allocate(RequestCodec.maxBytes(response));
    RequestCodec.encode(request, response, frame);
    return Utils.toArray(frame.slice(RequestCodec.PREFIX_BYTES, frame.getInt(0)));
  }

  public static byte[] writtenByKafka(short version, ApiMessage response) {
    var request = new Header(ApiKeys.forId(response.apiKey()), version, CORRELATION_ID, "");
    var header = request.toKafka().toResponseHeader();
    return Utils.toArray(
        RequestUtils.serialize(header.data(), header.headerVersion(), response, version));
  }
}
