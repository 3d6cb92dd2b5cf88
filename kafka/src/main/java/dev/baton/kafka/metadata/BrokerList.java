package dev.baton.kafka.metadata;

import dev.baton.kafka.wire.Response;
import dev.baton.kafka.wire.ResponseWriter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/**
 * Brokers that many Metadata answers list. In a large realm they are most of such an answer, so
 * they are encoded once for each version. Any loop may use it.
 */
final class BrokerList {
  private static final MetadataResponseBrokerCollection NONE =
      new MetadataResponseBrokerCollection();

  /** How an answer begins, up to the end of its brokers, and how long that is without any. */
  private record Head(ByteBuffer bytes, int bytesIfEmpty) {}

  private final MetadataResponseBrokerCollection brokers;
  private final Map<Short, Head> heads = new ConcurrentHashMap<>();
  private @Nullable BrokerList bare;

  BrokerList(MetadataResponseBrokerCollection brokers) {
    this.brokers = brokers;
  }

  static MetadataResponseBrokerCollection withoutRacks(MetadataResponseBrokerCollection brokers) {
    var bare = brokers.duplicate();
    bare.forEach(node -> node.setRack(null));
    return bare;
  }

  synchronized BrokerList withoutRacks() {
    if (bare == null) {
      bare = new BrokerList(withoutRacks(brokers));
    }
    return bare;
  }

  MetadataResponseBrokerCollection brokers() {
    return brokers;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing them one by one would cost what this saves.
  boolean isListedIn(MetadataResponseData answer) {
    return answer.brokers() == brokers;
  }

  /** Lays out an answer that has these brokers and no throttle time. It takes the answer over. */
  Response layOut(MetadataResponseData answer, short version) {
    Head head = heads.computeIfAbsent(version, this::encode);
    var sizes = new ObjectSerializationCache();
    int added = head.bytes().remaining() - head.bytesIfEmpty();
    int bytes = added + answer.setBrokers(NONE).size(sizes, version);
    return new Response() {
      @Override
      public int maxBytes() {
        return bytes;
      }

      // The head overwrites the beginning of an answer that has no brokers.
      @Override
      public void writeTo(ResponseWriter out, short version) {
        int start = out.buffer().position();
        out.buffer().position(start + added);
        answer.write(out, sizes, version);
        out.buffer().put(start, head.bytes(), 0, head.bytes().remaining());
      }
    };
  }

  private Head encode(short version) {
    ByteBuffer with = bytesOf(brokers, version);
    int throttleBytes = version >= 3 ? Integer.BYTES : 0;
    int bytesIfEmpty = throttleBytes + (version >= 9 ? 1 : Integer.BYTES);
    int tailBytes = bytesOf(NONE, version).remaining() - bytesIfEmpty;
    return new Head(with.slice(0, with.remaining() - tailBytes), bytesIfEmpty);
  }

  private static ByteBuffer bytesOf(MetadataResponseBrokerCollection brokers, short version) {
    var answer = new MetadataResponseData().setBrokers(brokers);
    return MessageUtil.toByteBufferAccessor(answer, version).buffer();
  }
}
