package dev.baton.kafka.wire;

import org.apache.kafka.common.protocol.types.Schema;

/** Overwrites the throttle time with which nearly every kind of answer begins. */
record ThrottledResponse(Response answer, int throttleMs) implements Response {
  static Response of(Header request, Response answer, int throttleMs) {
    if (throttleMs == 0) {
      return answer;
    }
    Schema schema = request.apiKey().messageType.responseSchemas()[request.version()];
    if (schema.get(0).def.name.equals("throttle_time_ms")) {
      return new ThrottledResponse(answer, throttleMs);
    }
    answer.addThrottleMs(throttleMs);
    return answer;
  }

  @Override
  public int maxBytes() {
    return answer.maxBytes();
  }

  @Override
  public void writeTo(ResponseWriter out, short version) {
    int start = out.buffer().position();
    answer.writeTo(out, version);
    out.buffer().putInt(start, throttleMs);
  }
}
