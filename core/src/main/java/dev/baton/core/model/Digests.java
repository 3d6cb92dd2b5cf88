package dev.baton.core.model;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import java.util.List;
import java.util.zip.CRC32C;

/** Fingerprints of history that do not depend on a store format. */
public final class Digests {
  private Digests() {}

  public static int checksum(ByteString payload) {
    return ChecksumOutput.of(payload);
  }

  public static int checksum(byte[] payload, int length) {
    return checksum(payload, 0, length);
  }

  public static int checksum(byte[] bytes, int from, int length) {
    var crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  /** The batches before the first one whose payload is not what its producer sent. */
  public static List<Batch> intactPrefix(List<Batch> batches) {
    return batches.stream().takeWhile(Digests::isIntact).toList();
  }

  public static boolean isIntact(Batch batch) {
    return checksum(batch.getPayload()) == batch.getChecksum();
  }

  /** A batch's share of its chunk's digest. Shares are added, so their order does not matter. */
  public static long of(Batch batch, int checksum) {
    return of(
        batch.getBaseOffset(),
        batch.getCount(),
        batch.getLeaderEpoch(),
        batch.getMaxTimestamp(),
        checksum);
  }

  public static long of(
      long baseOffset, int count, int leaderEpoch, long maxTimestamp, int checksum) {
    long digest = mix(baseOffset);
    digest = mix(digest + ((long) count << 32 | leaderEpoch));
    digest = mix(digest + maxTimestamp);
    return mix(digest + checksum);
  }

  /** The finaliser of SplitMix64. Digests are stored, so it must never change. */
  private static long mix(long value) {
    long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
    return mixed ^ mixed >>> 31;
  }
}
