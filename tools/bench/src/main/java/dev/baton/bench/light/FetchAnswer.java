package dev.baton.bench.light;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** An answer to version 18 of Fetch, read by hand. CodecTest holds it to Kafka's own reading. */
record FetchAnswer(Errors error, int sessionId, List<Part> parts, List<Node> endpoints) {
  /** The high watermark, the last stable offset and the log's start. */
  private static final int OFFSETS_BYTES = 3 * Long.BYTES;

  record Key(Uuid topicId, int partition) {}

  /** The records are a view of the answer's bytes. */
  record Part(Key key, Errors error, @Nullable ByteBuffer records, Wire.Hint hint) {}

  static FetchAnswer read(ByteBuffer in) {
    Wire.skip(in, Integer.BYTES); // The throttle time.
    Errors error = Wire.getError(in);
    int sessionId = in.getInt();
    List<Part> parts = new ArrayList<>(2);
    for (int topics = Wire.getLength(in); topics > 0; topics--) {
      Uuid topicId = Wire.getUuid(in);
      for (int partitions = Wire.getLength(in); partitions > 0; partitions--) {
        parts.add(readPart(in, topicId));
      }
      Wire.skipTags(in);
    }
    return new FetchAnswer(error, sessionId, parts, Wire.getEndpoints(in));
  }

  private static Part readPart(ByteBuffer in, Uuid topicId) {
    Key key = new Key(topicId, in.getInt());
    Errors error = Wire.getError(in);
    Wire.skip(in, OFFSETS_BYTES);
    for (int aborted = Wire.getLength(in); aborted > 0; aborted--) {
      Wire.skip(in, 2 * Long.BYTES);
      Wire.skipTags(in);
    }
    Wire.skip(in, Integer.BYTES); // The preferred replica.
    return new Part(key, error, Wire.getBytes(in), Wire.getHint(in, 1));
  }
}
