package dev.baton.groups.request;

/**
 * The room that one request's answer has. A few bytes can ask for all that a coordinator holds, so
 * it builds no more than this, and its caller may ask again once it has found more.
 */
public final class AnswerRoom {
  /** So that an answer from every shard does not need a large room just for that. */
  private static final int LEAST_PART_BYTES = 4 << 10;

  private final long bytes;
  private final int partBytes;
  private int parts = 1;
  private long usedBytes;
  private boolean exceeded;

  /** If one shard's part is limited to less than the whole, shards are asked one at a time. */
  public AnswerRoom(long bytes, int partBytes) {
    this.bytes = bytes;
    this.partBytes = partBytes;
  }

  /** Whether the answer has errors in place of what did not fit. */
  public boolean isExceeded() {
    return exceeded;
  }

  public void exceed() {
    exceeded = true;
  }

  public boolean isFilledInTurn() {
    return partBytes < bytes;
  }

  public void divideAmong(int parts) {
    this.parts = Math.max(1, parts);
  }

  public void use(long bytes) {
    usedBytes += bytes;
  }

  public int nextPartBytes() {
    return isFilledInTurn()
        ? Math.clamp(bytes - usedBytes, 1, partBytes)
        : Math.max(partBytes / parts, LEAST_PART_BYTES);
  }
}
