package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The groups' committed offsets on one partition, and the fences against old coordinators. */
public final class CommitTable {
  private static final Comparator<Token> TOKEN_ORDER =
      Comparator.comparingInt(Token::getShardEpoch).thenComparingLong(Token::getCounter);

  /** Bounds the snapshot. A commit without metadata takes about 70 bytes. */
  private static final long MAX_BYTES = 64 << 20;

  /** What the objects of a commit take on top of that. */
  private static final int OVERHEAD_BYTES = 200;

  private final Map<String, Commit> byGroup = new LinkedHashMap<>();
  private final Map<Integer, Integer> fenceByShard = new TreeMap<>();
  private long bytes;

  CommitTable(List<Commit> commits, List<Fence> fences) {
    commits.forEach(this::put);
    fences.forEach(fence -> fenceByShard.put(fence.getShard(), fence.getShardEpoch()));
  }

  public @Nullable Commit of(String group) {
    return byGroup.get(group);
  }

  public Collection<Commit> all() {
    return Collections.unmodifiableCollection(byGroup.values());
  }

  /** By group, without those whose offset was deleted. */
  public Map<String, Long> offsets() {
    var offsets = new LinkedHashMap<String, Long>();
    all().stream()
        .filter(Commit::hasOffset)
        .forEach(commit -> offsets.put(commit.getGroup(), commit.getOffset()));
    return offsets;
  }

  public long heapBytes() {
    return bytes + (long) byGroup.size() * OVERHEAD_BYTES;
  }

  /** About how much more heap the commit would take than the one that it replaces. */
  public long growthBy(Commit commit) {
    Commit stored = byGroup.get(commit.getGroup());
    if (stored != null) {
      return (long) commit.getMetadata().length() - stored.getMetadata().length();
    }
    return commit.getDrop() ? 0 : (long) commit.getSerializedSize() + OVERHEAD_BYTES;
  }

  /** The lowest epoch of the shard that may still commit. */
  public int fence(int shard) {
    return fenceByShard.getOrDefault(shard, 0);
  }

  Reply commit(Commit commit) {
    if (commit.getDrop()) {
      return drop(commit.getGroup(), commit.getGroupCreation());
    }
    Token token = commit.getToken();
    Commit stored = byGroup.get(commit.getGroup());
    int order = stored == null ? 1 : TOKEN_ORDER.compare(token, stored.getToken());
    if (order <= 0) {
      return order == 0 ? Replies.OK : Replies.of(Status.SUPERSEDED);
    }
    if (token.getShardEpoch() < fence(token.getShard())) {
      return Replies.of(Status.FENCED);
    }
    if (stored != null && commit.getForbidRewind() && rewinds(commit, stored)) {
      return Replies.of(Status.REWIND);
    }
    if (bytes > MAX_BYTES
        && (stored == null || commit.getMetadata().length() > stored.getMetadata().length())) {
      return Replies.refused(
          "the partition's committed offsets have reached their limit of 64 MiB");
    }
    fenceByShard.put(token.getShard(), token.getShardEpoch());
    put(commit);
    return Replies.OK;
  }

  /** Needs no token: the creation id is void, so a late commit under it could only waste room. */
  private Reply drop(String group, long creation) {
    Commit stored = byGroup.get(group);
    if (stored != null && stored.getGroupCreation() == creation) {
      byGroup.remove(group);
      bytes -= stored.getSerializedSize();
    }
    return Replies.OK;
  }

  Reply raise(Fence fence) {
    fenceByShard.merge(fence.getShard(), fence.getShardEpoch(), Math::max);
    return Replies.OK;
  }

  void writeTo(DataState.Builder state) {
    state.addAllCommits(byGroup.values());
    fenceByShard.forEach(
        (shard, epoch) -> state.addFences(Fence.newBuilder().setShard(shard).setShardEpoch(epoch)));
  }

  private void put(Commit commit) {
    Commit replaced = byGroup.put(commit.getGroup(), commit);
    bytes += commit.getSerializedSize() - (replaced == null ? 0 : replaced.getSerializedSize());
  }

  private static boolean rewinds(Commit commit, Commit stored) {
    return commit.getCommitter() != 0
        && commit.getCommitter() == stored.getCommitter()
        && commit.getGroupCreation() == stored.getGroupCreation()
        && commit.hasOffset()
        && commit.getOffset() < stored.getOffset();
  }
}
