package dev.baton.core.state;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The state of a group shard: the last value of each key, in order of last write. */
public final class KeyedContent implements Content {
  /** What the objects of a pair take on top of its bytes. */
  private static final int OVERHEAD_BYTES = 150;

  private final SequencedMap<ByteString, ByteString> values = new LinkedHashMap<>();
  private long heapBytes;
  private long idBytes;
  private long committerBytes;

  KeyedContent(KeyedWrite state) {
    write(state);
  }

  public SequencedMap<ByteString, ByteString> values() {
    return Collections.unmodifiableSequencedMap(values);
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** The part of that which is not in {@link TransactionRows}. */
  public long groupBytes() {
    return heapBytes - idBytes - committerBytes;
  }

  public long transactionalIdBytes() {
    return idBytes;
  }

  Reply write(KeyedWrite write) {
    for (KeyedWrite.Pair pair : write.getPairsList()) {
      ByteString key = pair.getKey();
      ByteString replaced = values.remove(key);
      if (replaced != null) {
        count(key, -(OVERHEAD_BYTES + key.size() + replaced.size()));
      }
      if (pair.hasValue()) {
        values.put(key, pair.getValue());
        count(key, OVERHEAD_BYTES + key.size() + pair.getValue().size());
      }
    }
    return Replies.OK;
  }

  private void count(ByteString key, int bytes) {
    heapBytes += bytes;
    if (key.startsWith(TransactionRows.IDS_PREFIX)) {
      idBytes += bytes;
    } else if (key.startsWith(TransactionRows.COMMITTERS_PREFIX)) {
      committerBytes += bytes;
    }
  }

  @Override
  public void writeTo(Snapshot.Builder snapshot) {
    var state = KeyedWrite.newBuilder();
    values.forEach(
        (key, value) -> state.addPairs(KeyedWrite.Pair.newBuilder().setKey(key).setValue(value)));
    snapshot.setKeyed(state);
  }
}
