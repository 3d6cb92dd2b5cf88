package dev.baton.core.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.codec.CommitView;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The groups' committed offsets on one partition, and the fences against old coordinators. A commit
 * stays encoded, and overwrites the last in place, so it leaves the collector nothing to copy.
 */
public final class CommitTable {
  /** Bounds the snapshot. A commit without metadata takes about 70 bytes. */
  private static final long MAX_BYTES = 64 << 20;

  /** What the objects of a commit take on top of that. */
  private static final int OVERHEAD_BYTES = 200;

  private static final int MAX_PAGE_BYTES = 64 << 10;

  private static final int[] NO_FENCES = {};

  /** A group's last commit, and what the next is judged by. */
  private static final class Row {
    byte[] encoded = {};
    int groupStart;
    int groupLength;
    int metadataLength;
    int shardEpoch;
    long counter;
    long groupCreation;
    long committer;
    long offset;

    boolean isOfSameGroup(CommitView commit) {
      int from = commit.groupStart;
      return Arrays.equals(
          encoded,
          groupStart,
          groupStart + groupLength,
          commit.bytes(),
          from,
          from + commit.groupLength);
    }

    void overwrite(CommitView commit) {
      if (encoded.length != commit.length) {
        encoded = new byte[commit.length];
      }
      System.arraycopy(commit.bytes(), commit.start, encoded, 0, commit.length);
      groupLength = commit.groupLength;
      groupStart = groupLength == 0 ? 0 : commit.groupStart - commit.start;
      metadataLength = commit.metadataLength;
      shardEpoch = commit.shardEpoch;
      counter = commit.counter;
      groupCreation = commit.groupCreation;
      committer = commit.committer;
      offset = commit.offset;
    }

    Commit parse() {
      return CommitView.parse(encoded, 0, encoded.length);
    }
  }

  private final Map<ByteString, Row> byGroup = new LinkedHashMap<>();

  /** Most partitions have one group, which this finds without a walk through cold memory. */
  private @Nullable Row lastWritten;

  private int[] fenceByShard = NO_FENCES;
  private long bytes;

  CommitTable(List<Commit> commits, List<Fence> fences) {
    commits.forEach(commit -> put(null, CommitView.of(commit)));
    fences.forEach(this::raise);
  }

  public @Nullable Commit of(String group) {
    Row row = byGroup.get(ByteString.copyFromUtf8(group));
    return row == null ? null : row.parse();
  }

  public boolean isEmpty() {
    return byGroup.isEmpty();
  }

  /** A copy. */
  public List<Commit> all() {
    return byGroup.values().stream().map(Row::parse).toList();
  }

  /** See {@code Request.list_commits}. */
  public Reply list(Request.ListCommits page) {
    List<Commit> later =
        byGroup.values().stream()
            .map(Row::parse)
            .filter(it -> it.getToken().getShard() == page.getShard())
            .filter(
                it -> !page.hasAfterGroup() || it.getGroup().compareTo(page.getAfterGroup()) > 0)
            .sorted(Comparator.comparing(Commit::getGroup))
            .toList();
    var reply = Reply.newBuilder();
    long replyBytes = 0;
    for (int i = 0; i < later.size() && replyBytes < MAX_PAGE_BYTES; i++) {
      Commit commit = later.get(i).toBuilder().clearMetadata().build();
      reply.addCommits(commit);
      replyBytes += commit.getSerializedSize();
    }
    return reply.build();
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
    Row stored = byGroup.get(commit.getGroupBytes());
    if (stored != null) {
      return (long) commit.getMetadataBytes().size() - stored.metadataLength;
    }
    return commit.getDrop() ? 0 : (long) commit.getSerializedSize() + OVERHEAD_BYTES;
  }

  /** The lowest epoch of the shard that may still commit. */
  public int fence(int shard) {
    return shard < fenceByShard.length ? fenceByShard[shard] : 0;
  }

  /** Whether it takes no more groups once it has grown by so much. */
  public boolean isFull(long moreBytes) {
    return bytes + moreBytes > MAX_BYTES;
  }

  Reply commit(CommitView commit, int featureLevel) {
    Row stored =
        lastWritten != null && lastWritten.isOfSameGroup(commit)
            ? lastWritten
            : byGroup.get(groupOf(commit));
    if (commit.drop) {
      return drop(stored, commit);
    }
    int order = stored == null ? 1 : compareTokens(commit, stored);
    if (order <= 0) {
      return order == 0 ? Replies.OK : Replies.of(Status.SUPERSEDED);
    }
    if (commit.shardEpoch < fence(commit.shard) && !commit.decided) {
      return Replies.of(Status.FENCED);
    }
    if (stored != null && commit.forbidRewind && rewinds(commit, stored)) {
      return Replies.of(Status.REWIND);
    }
    boolean isOwed = commit.decided && featureLevel >= FeatureLevel.WHOLE_TRANSACTIONS;
    if (isFull(0) && !isOwed && (stored == null || hasMoreMetadata(commit, stored))) {
      return Replies.refused(
          "the partition's committed offsets have reached their limit of 64 MiB");
    }
    raise(commit.shard, commit.shardEpoch);
    put(stored, commit);
    return Replies.OK;
  }

  /** Needs no token: the creation id is void, so a late commit under it could only waste room. */
  private Reply drop(@Nullable Row stored, CommitView drop) {
    if (stored != null && stored.groupCreation == drop.groupCreation) {
      byGroup.remove(groupOf(drop));
      bytes -= stored.encoded.length;
      lastWritten = null;
    }
    return Replies.OK;
  }

  Reply raise(Fence fence) {
    raise(fence.getShard(), fence.getShardEpoch());
    return Replies.OK;
  }

  void writeTo(DataState.Builder state) {
    byGroup.values().forEach(row -> state.addCommits(row.parse()));
    writeFences(state);
  }

  /** Encodes as {@link #writeTo} would, but only points at the rows, which commits overwrite. */
  void lendTo(DataState.Builder state) {
    var rows = UnknownFieldSet.Field.newBuilder();
    byGroup
        .values()
        .forEach(row -> rows.addLengthDelimited(UnsafeByteOperations.unsafeWrap(row.encoded)));
    state.setUnknownFields(
        UnknownFieldSet.newBuilder()
            .addField(DataState.COMMITS_FIELD_NUMBER, rows.build())
            .build());
    writeFences(state);
  }

  private void writeFences(DataState.Builder state) {
    for (int shard = 0; shard < fenceByShard.length; shard++) {
      if (fenceByShard[shard] > 0) {
        state.addFences(Fence.newBuilder().setShard(shard).setShardEpoch(fenceByShard[shard]));
      }
    }
  }

  private void raise(int shard, int epoch) {
    if (epoch > fence(shard)) {
      fenceByShard = Arrays.copyOf(fenceByShard, PartitionId.GROUP_SHARDS);
      fenceByShard[shard] = epoch;
    }
  }

  private void put(@Nullable Row stored, CommitView commit) {
    Row row = stored == null ? new Row() : stored;
    if (stored == null) {
      byGroup.put(groupOf(commit), row);
    }
    bytes += commit.length - row.encoded.length;
    row.overwrite(commit);
    lastWritten = row;
  }

  private static ByteString groupOf(CommitView commit) {
    return ByteString.copyFrom(commit.bytes(), commit.groupStart, commit.groupLength);
  }

  private static int compareTokens(CommitView commit, Row stored) {
    return commit.shardEpoch == stored.shardEpoch
        ? Long.compare(commit.counter, stored.counter)
        : Integer.compare(commit.shardEpoch, stored.shardEpoch);
  }

  /** In characters, as every build must refuse the same commits. */
  private static boolean hasMoreMetadata(CommitView commit, Row stored) {
    String metadata = CommitView.parse(commit.bytes(), commit.start, commit.length).getMetadata();
    return metadata.length() > stored.parse().getMetadata().length();
  }

  private static boolean rewinds(CommitView commit, Row stored) {
    return commit.committer != 0
        && commit.committer == stored.committer
        && commit.groupCreation == stored.groupCreation
        && commit.hasOffset
        && commit.offset < stored.offset;
  }
}
