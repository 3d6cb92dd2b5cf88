package dev.baton.core.codec;

import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Token;

/** What the fold needs of an encoded {@link Commit}, whose schema explains the fields. */
public final class CommitView {
  /** Where the whole commit lies in {@link #bytes}. */
  public int start;

  public int length;
  public int groupStart;
  public int groupLength;
  public long groupCreation;
  public int shard;
  public int shardEpoch;
  public long counter;
  public boolean hasOffset;
  public long offset;
  public int metadataLength;
  public long committer;
  public boolean forbidRewind;
  public boolean drop;
  public boolean decided;

  private final ProtoReader in = new ProtoReader();
  private final ProtoReader token = new ProtoReader();

  CommitView() {}

  public static CommitView of(Commit commit) {
    byte[] bytes = commit.toByteArray();
    return new CommitView().read(bytes, 0, bytes.length);
  }

  /** The result may be kept. */
  public static Commit parse(byte[] bytes, int start, int length) {
    return ProtoReader.parse(Commit.parser(), bytes, start, length);
  }

  public byte[] bytes() {
    return in.array();
  }

  CommitView read(byte[] bytes, int from, int size) {
    clear();
    start = from;
    length = size;
    for (in.open(bytes, from, size); in.next(); ) {
      switch (in.field()) {
        case Commit.GROUP_FIELD_NUMBER -> {
          groupStart = in.offset();
          groupLength = in.length();
        }
        case Commit.GROUP_CREATION_FIELD_NUMBER -> groupCreation = in.number();
        case Commit.TOKEN_FIELD_NUMBER -> readToken();
        case Commit.OFFSET_FIELD_NUMBER -> {
          hasOffset = true;
          offset = in.number();
        }
        case Commit.METADATA_FIELD_NUMBER -> metadataLength = in.length();
        case Commit.COMMITTER_FIELD_NUMBER -> committer = in.number();
        case Commit.FORBID_REWIND_FIELD_NUMBER -> forbidRewind = in.flag();
        case Commit.DROP_FIELD_NUMBER -> drop = in.flag();
        case Commit.DECIDED_FIELD_NUMBER -> decided = in.flag();
        default -> {}
      }
    }
    return this;
  }

  private void readToken() {
    for (token.open(in); token.next(); ) {
      switch (token.field()) {
        case Token.SHARD_FIELD_NUMBER -> shard = (int) token.number();
        case Token.SHARD_EPOCH_FIELD_NUMBER -> shardEpoch = (int) token.number();
        case Token.COUNTER_FIELD_NUMBER -> counter = token.number();
        default -> {}
      }
    }
  }

  private void clear() {
    groupStart = 0;
    groupLength = 0;
    groupCreation = 0;
    shard = 0;
    shardEpoch = 0;
    counter = 0;
    hasOffset = false;
    offset = 0;
    metadataLength = 0;
    committer = 0;
    forbidRewind = false;
    drop = false;
    decided = false;
  }
}
