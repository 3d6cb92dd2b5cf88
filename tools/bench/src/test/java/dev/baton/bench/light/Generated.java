package dev.baton.bench.light;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;

/** For tests that hold the hand-written codecs to Kafka's generated classes. */
final class Generated {
  private Generated() {}

  static ByteBuffer bytesOf(ApiMessage message) {
    short version = Stock.version(ApiKeys.forId(message.apiKey()));
    return MessageUtil.toByteBufferAccessor(message, version).buffer();
  }

  static <T> List<T> upTo(int most, RandomGenerator random, IntFunction<T> item) {
    return IntStream.range(0, random.nextInt(most + 1)).mapToObj(item).toList();
  }
}
