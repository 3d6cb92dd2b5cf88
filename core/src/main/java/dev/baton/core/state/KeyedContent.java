package dev.baton.core.state;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The state of a group shard: the last value of each key, in order of last write. */
public final class KeyedContent implements Content {
  private final SequencedMap<ByteString, ByteString> values = new LinkedHashMap<>();

  KeyedContent(KeyedWrite state) {
    write(state);
  }

  public SequencedMap<ByteString, ByteString> values() {
    return Collections.unmodifiableSequencedMap(values);
  }

  Reply write(KeyedWrite write) {
    for (KeyedWrite.Pair pair : write.getPairsList()) {
      if (pair.hasValue()) {
        values.putLast(pair.getKey(), pair.getValue());
      } else {
        values.remove(pair.getKey());
      }
    }
    return Replies.OK;
  }

  @Override
  public void writeTo(Snapshot.Builder snapshot) {
    var state = KeyedWrite.newBuilder();
    values.forEach(
        (key, value) -> state.addPairs(KeyedWrite.Pair.newBuilder().setKey(key).setValue(value)));
    snapshot.setKeyed(state);
  }
}
