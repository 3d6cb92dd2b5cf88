package dev.baton.bench.light;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/** A request that is written, and whose answer is read, by Kafka's generated classes. */
final class GeneratedRequest<R extends ApiMessage> implements Connection.Request {
  private final ObjectSerializationCache sizes = new ObjectSerializationCache();
  private final ApiMessage body;
  private final ApiKeys api;
  private final int bytes;
  private final Class<R> type;
  private final Consumer<@Nullable R> answered;

  GeneratedRequest(ApiMessage body, Class<R> type, Consumer<@Nullable R> answered) {
    this.body = body;
    this.type = type;
    this.answered = answered;
    api = ApiKeys.forId(body.apiKey());
    bytes = body.size(sizes, Stock.version(api));
  }

  @Override
  public ApiKeys api() {
    return api;
  }

  @Override
  public int maxBytes() {
    return bytes;
  }

  @Override
  public void write(ByteBuffer out) {
    body.write(new ByteBufferAccessor(out), sizes, Stock.version(api));
  }

  @Override
  public void answered(@Nullable ByteBuffer frame) {
    if (frame == null) {
      answered.accept(null);
      return;
    }
    ApiMessage answer = api.messageType.newResponse();
    answer.read(new ByteBufferAccessor(frame), Stock.version(api));
    answered.accept(type.cast(answer));
  }
}
