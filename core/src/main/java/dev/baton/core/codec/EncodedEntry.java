package dev.baton.core.codec;

import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.proto.Entry;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Entry} as bytes. Its leader encodes it once, and the journal and the links copy those
 * bytes as they are. One from an {@link EntryPool} is good until that is next used, and one in an
 * {@link AppendMessage} for as long as that is.
 */
public final class EncodedEntry {
  /** Shared with the entries of the same pool or message, as one for each would always be cold. */
  private final RecordsView records;

  private byte @Nullable [] bytes;
  private int offset;
  private int length;
  private long leg;
  private long term;
  private int featureLevel;
  private int bodyOffset;
  private int bodyLength;

  /** The number of its field. Storing a reference here would cost a barrier. */
  private int body;

  EncodedEntry(RecordsView records) {
    this.records = records;
  }

  public static EncodedEntry of(Entry entry) {
    byte[] bytes = entry.toByteArray();
    return new EncodedEntry(new RecordsView()).wrap(bytes, 0, bytes.length);
  }

  public long leg() {
    return leg;
  }

  public long term() {
    return term;
  }

  public int featureLevel() {
    return featureLevel;
  }

  public Entry.BodyCase body() {
    return requireNonNull(Entry.BodyCase.forNumber(body));
  }

  public int size() {
    return length;
  }

  /** Good until this entry, or another from its pool, is next used. */
  public RecordsView records() {
    check(body == Entry.RECORDS_FIELD_NUMBER, "only an entry of records has them");
    return records.read(bytes(), bodyOffset, bodyLength);
  }

  /** Likewise. */
  public CommitView commit() {
    check(body == Entry.COMMIT_FIELD_NUMBER, "only the entry of a commit has one");
    return records.commit.read(bytes(), bodyOffset, bodyLength);
  }

  /** A copy, which may be kept. */
  public Entry parse() {
    return ProtoReader.parse(Entry.parser(), bytes(), offset, length);
  }

  /** Writes the entry as a field of another message. */
  public void writeTo(int field, ProtoWriter out) {
    out.bytes(field, bytes(), offset, length);
  }

  @Override
  public String toString() {
    return parse().toString();
  }

  /** Reads nothing, so the entry can only be copied. */
  EncodedEntry pointAt(byte[] source, int sourceOffset, int sourceLength) {
    bytes = source;
    offset = sourceOffset;
    length = sourceLength;
    leg = 0;
    term = 0;
    featureLevel = 0;
    body = 0;
    return this;
  }

  EncodedEntry wrap(byte[] source, int sourceOffset, int sourceLength) {
    pointAt(source, sourceOffset, sourceLength);
    for (ProtoReader in = records.in.open(source, offset, length); in.next(); ) {
      switch (in.field()) {
        case Entry.LEG_FIELD_NUMBER -> leg = in.number();
        case Entry.TERM_FIELD_NUMBER -> term = in.number();
        case Entry.FEATURE_LEVEL_FIELD_NUMBER -> featureLevel = (int) in.number();
        default -> {
          if (in.field() == Entry.RECORDS_FIELD_NUMBER
              || Entry.BodyCase.forNumber(in.field()) != null) {
            body = in.field();
            bodyOffset = in.offset();
            bodyLength = in.length();
          }
        }
      }
    }
    return this;
  }

  void copyTo(byte[] out, int at) {
    System.arraycopy(bytes(), offset, out, at, length);
  }

  /** From now on any use fails, where it would otherwise see another entry's bytes. */
  void invalidate() {
    bytes = null;
  }

  @SuppressWarnings("NullAway") // The check throws.
  private byte[] bytes() {
    check(bytes != null, "an entry is not used once it has been given back");
    return bytes;
  }
}
