package dev.baton.core.port;

import dev.baton.core.proto.TransferRequest;

/**
 * How fast a host sends the answer to one of {@link Transfers}' fetches. Sent at once, a batch of a
 * megabyte fills a narrow link's buffer for half a second, and the producers' connections lose
 * packets.
 */
public final class AnswerPace {
  public static final int STEP_MS = 10;

  /** An answer keeps its buffer for ten seconds at most. */
  private static final int MAX_STEPS = 1_000;

  private final int bytes;
  private long bytesPerSecond;

  /** Over a scarce link every answer is paced, and otherwise only one that is too long. */
  public AnswerPace(TransferRequest request, int bytes) {
    this.bytes = bytes;
    boolean isPaced = request.getCompress() || bytes > 2L * request.getMaxBytes();
    bytesPerSecond = isPaced ? request.getBytesPerSecond() : 0;
  }

  /** See {@link Transfers#pace}. */
  public void change(long latest) {
    bytesPerSecond = bytesPerSecond > 0 ? latest : 0;
  }

  /** How much to send in the next {@link #STEP_MS}. */
  public int stepBytes() {
    return bytesPerSecond <= 0
        ? bytes
        : Math.clamp(bytesPerSecond / (1000 / STEP_MS), Math.ceilDiv(bytes, MAX_STEPS), bytes);
  }
}
