package dev.baton.core.codec;

import dev.baton.core.model.Digests;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.UpstreamChange;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Holds payloads against the checksums that were taken at the producer's port. The links' checksums
 * cannot tell of bytes that went wrong in a node's memory.
 */
public final class Payloads {
  private Payloads() {}

  public static boolean areIntact(Records records) {
    return Digests.checksum(records.getPayload()) == records.getChecksum()
        && areIntact(records.getScheduledList())
        && (!records.hasPast()
            || Digests.checksum(records.getPast().getPayload()) == records.getPast().getChecksum());
  }

  public static boolean areIntact(UpstreamChange change) {
    return (change.hasProve() ? change.getProve().getTail() : change.getImport())
        .getBatchesList().stream()
            .allMatch(batch -> Digests.checksum(batch.getPayload()) == batch.getChecksum());
  }

  public static boolean areIntact(EncodedEntry entry) {
    return switch (entry.body()) {
      case RECORDS -> areIntact(entry.records());
      case DELIVER ->
          entry.parse().getDeliver().getMessagesList().stream()
              .map(Deliver.Message::getBatch)
              .allMatch(batch -> Digests.checksum(batch.getPayload()) == batch.getChecksum());
      case UPSTREAM -> areIntact(entry.parse().getUpstream());
      default -> true;
    };
  }

  private static boolean areIntact(RecordsView records) {
    var crc = new CRC32C();
    crc.update(records.bytes(), records.payloadOffset, records.payloadLength);
    return (int) crc.getValue() == records.checksum && areIntact(records.scheduled);
  }

  private static boolean areIntact(List<Scheduled> messages) {
    return messages.isEmpty()
        || messages.stream()
            .filter(Scheduled::hasChecksum)
            .allMatch(it -> Digests.checksum(it.getPayload()) == it.getChecksum());
  }
}
