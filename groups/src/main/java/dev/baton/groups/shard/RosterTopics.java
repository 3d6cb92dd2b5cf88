package dev.baton.groups.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.proto.RosterKey;
import dev.baton.groups.proto.RosterMember;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * The long lists of topics in one group's roster. A consumer's metadata for each of its protocols
 * begins with the same list, and so does every other member's, so each is logged only once.
 */
final class RosterTopics {
  /** A shorter list is not worth a key. */
  private static final int MIN_BYTES = 256;

  private final String group;
  private final ShardBudget budget;

  /** By their hashes. */
  private final Map<Long, ByteString> lists = new HashMap<>(0);

  /** The lists that each logged member names, if any. */
  private final Map<String, List<Long>> named = new HashMap<>(0);

  RosterTopics(String group, ShardBudget budget) {
    this.budget = budget;
    this.group = group;
  }

  void load(long hash, ByteString list) {
    lists.put(hash, list);
  }

  boolean isEmpty() {
    return lists.isEmpty();
  }

  /** Notes a member that is logged, or was loaded. Its lists must be known. */
  void note(String id, RosterMember member) {
    forget(id);
    List<Long> hashes =
        member.getProtocolsList().stream()
            .filter(RosterMember.Protocol::hasTopics)
            .map(RosterMember.Protocol::getTopics)
            .toList();
    if (!hashes.isEmpty()) {
      named.put(id, hashes);
      budget.addCopies(bytesOf(hashes));
    }
  }

  void forget(String id) {
    List<Long> hashes = named.remove(id);
    if (hashes != null) {
      budget.addCopies(-bytesOf(hashes));
    }
  }

  private long bytesOf(List<Long> hashes) {
    return hashes.stream().mapToLong(it -> lists.getOrDefault(it, ByteString.EMPTY).size()).sum();
  }

  /** Adds a pair for a list that is new, which must be logged before the protocol. */
  RosterMember.Protocol.Builder shorten(byte[] metadata, List<KeyedWrite.Pair> pairs) {
    var protocol = RosterMember.Protocol.newBuilder();
    int length = lengthOfList(metadata);
    if (length < MIN_BYTES) {
      return protocol.setMetadata(UnsafeByteOperations.unsafeWrap(metadata));
    }
    long hash = Hashing.xxh3_64().hashBytesToLong(metadata, 0, length);
    if (!lists.containsKey(hash)) {
      ByteString list = ByteString.copyFrom(metadata, 0, length);
      lists.put(hash, list);
      pairs.add(pairOf(hash).setValue(list).build());
    }
    return protocol
        .setTopics(hash)
        .setMetadata(UnsafeByteOperations.unsafeWrap(metadata, length, metadata.length - length));
  }

  byte[] metadataOf(RosterMember.Protocol protocol) {
    ByteString list = protocol.hasTopics() ? lists.get(protocol.getTopics()) : null;
    return (list == null ? ByteString.EMPTY : list).concat(protocol.getMetadata()).toByteArray();
  }

  /** Adds the removal of each list that no member names. */
  void dropUnnamed(List<KeyedWrite.Pair> pairs) {
    var unnamed = new HashSet<>(lists.keySet());
    named.values().forEach(hashes -> hashes.forEach(unnamed::remove));
    for (long hash : unnamed) {
      lists.remove(hash);
      pairs.add(pairOf(hash).build());
    }
  }

  /** With the version before it. For another protocol's metadata, any length in bounds will do. */
  private static int lengthOfList(byte[] metadata) {
    var bytes = ByteBuffer.wrap(metadata);
    int end = Short.BYTES + Integer.BYTES;
    int left = end <= metadata.length ? bytes.getInt(Short.BYTES) : 0;
    for (; left > 0 && end + Short.BYTES <= metadata.length; left--) {
      end += Short.BYTES + Short.toUnsignedInt(bytes.getShort(end));
    }
    return end <= metadata.length ? end : 0;
  }

  private KeyedWrite.Pair.Builder pairOf(long hash) {
    var key = RosterKey.newBuilder().setGroup(group).setTopics(hash).build();
    return KeyedWrite.Pair.newBuilder()
        .setKey(ShardLog.ROSTER_TOPICS_PREFIX.concat(key.toByteString()));
  }
}
