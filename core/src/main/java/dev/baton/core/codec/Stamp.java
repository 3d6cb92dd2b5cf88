package dev.baton.core.codec;

import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;

/** What a leader adds to a producer's {@link Records}, and to the {@link Entry} around them. */
public record Stamp(
    int featureLevel, long appendTimeMs, long closesChunk, int receivedBy, long elapsedMs) {
  /** Stands for an optional number that is not set. */
  public static final long ABSENT = -1;

  /** With the rest of an entry's own fields. */
  public static final int MAX_BYTES = 96;

  /** Of two fields with one number Protobuf keeps the later, so the batch is not rebuilt. */
  void writeEntry(ProtoWriter out, Records sent) {
    out.number(Entry.FEATURE_LEVEL_FIELD_NUMBER, featureLevel);
    int records = out.begin(Entry.RECORDS_FIELD_NUMBER);
    out.fieldsOf(sent);
    out.number(Records.APPEND_TIME_MS_FIELD_NUMBER, appendTimeMs);
    if (closesChunk != ABSENT) {
      out.optionalNumber(Records.CLOSES_CHUNK_FIELD_NUMBER, closesChunk);
    }
    out.number(Records.RECEIVED_BY_FIELD_NUMBER, receivedBy);
    if (elapsedMs != ABSENT) {
      out.optionalNumber(Records.ELAPSED_MS_FIELD_NUMBER, elapsedMs);
    }
    out.end(records);
  }
}
