package dev.baton.core.codec;

import dev.baton.core.proto.Append;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Append}, whose schema explains the fields. One instance serves many messages, so it and
 * its entries are good only during the call that they are passed to.
 */
public final class AppendMessage extends ReplicaMessage {
  /** Views beyond this number are not kept for later messages. */
  private static final int MAX_KEPT_VIEWS = 1_024;

  public long term;
  public long previousIndex;
  public long previousLeg;
  public long previousTerm;
  public final List<EncodedEntry> entries = new ArrayList<>();
  public long commitIndex;
  public @Nullable Snapshot snapshot;
  public long round;
  public long settledIndex;

  /** Never changed in place, so it may be kept. */
  public List<Integer> relayTo = List.of();

  public boolean historyWhole;
  public boolean quiet;

  private final RecordsView records = new RecordsView();
  private final List<EncodedEntry> views = new ArrayList<>();

  public long lastIndex() {
    return previousIndex + entries.size();
  }

  public AppendMessage clear() {
    term = 0;
    previousIndex = 0;
    previousLeg = 0;
    previousTerm = 0;
    // A view that later messages do not reach would keep its array, which may be of any size.
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).invalidate();
    }
    entries.clear();
    commitIndex = 0;
    snapshot = null;
    round = 0;
    settledIndex = 0;
    relayTo = List.of();
    historyWhole = false;
    quiet = false;
    return this;
  }

  @Override
  int kind() {
    return PeerMessage.APPEND_FIELD_NUMBER;
  }

  @Override
  void writeBody(ProtoWriter out) {
    out.number(Append.TERM_FIELD_NUMBER, term);
    out.number(Append.PREVIOUS_INDEX_FIELD_NUMBER, previousIndex);
    out.number(Append.PREVIOUS_LEG_FIELD_NUMBER, previousLeg);
    out.number(Append.PREVIOUS_TERM_FIELD_NUMBER, previousTerm);
    for (int i = 0; i < entries.size(); i++) {
      entries.get(i).writeTo(Append.ENTRIES_FIELD_NUMBER, out);
    }
    out.number(Append.COMMIT_INDEX_FIELD_NUMBER, commitIndex);
    if (snapshot != null) {
      out.message(Append.SNAPSHOT_FIELD_NUMBER, snapshot);
    }
    out.number(Append.ROUND_FIELD_NUMBER, round);
    out.number(Append.SETTLED_INDEX_FIELD_NUMBER, settledIndex);
    for (int i = 0; i < relayTo.size(); i++) {
      out.optionalNumber(Append.RELAY_TO_FIELD_NUMBER, relayTo.get(i));
    }
    out.flag(Append.HISTORY_WHOLE_FIELD_NUMBER, historyWhole);
    out.flag(Append.QUIET_FIELD_NUMBER, quiet);
  }

  void read(ProtoReader in) {
    clear();
    while (in.next()) {
      switch (in.field()) {
        case Append.TERM_FIELD_NUMBER -> term = in.number();
        case Append.PREVIOUS_INDEX_FIELD_NUMBER -> previousIndex = in.number();
        case Append.PREVIOUS_LEG_FIELD_NUMBER -> previousLeg = in.number();
        case Append.PREVIOUS_TERM_FIELD_NUMBER -> previousTerm = in.number();
        case Append.ENTRIES_FIELD_NUMBER ->
            entries.add(nextView().wrap(in.array(), in.offset(), in.length()));
        case Append.COMMIT_INDEX_FIELD_NUMBER -> commitIndex = in.number();
        case Append.SNAPSHOT_FIELD_NUMBER -> snapshot = in.message(Snapshot.parser());
        case Append.ROUND_FIELD_NUMBER -> round = in.number();
        case Append.SETTLED_INDEX_FIELD_NUMBER -> settledIndex = in.number();
        case Append.RELAY_TO_FIELD_NUMBER -> relayTo = in.appendTo(relayTo);
        case Append.HISTORY_WHOLE_FIELD_NUMBER -> historyWhole = in.flag();
        case Append.QUIET_FIELD_NUMBER -> quiet = in.flag();
        default -> {}
      }
    }
  }

  /** For a message that is only sent, and so never looks inside its entries. */
  void addEntry(byte[] bytes, int offset, int length) {
    entries.add(nextView().pointAt(bytes, offset, length));
  }

  private EncodedEntry nextView() {
    if (entries.size() < views.size()) {
      return views.get(entries.size());
    }
    var view = new EncodedEntry(records);
    if (views.size() < MAX_KEPT_VIEWS) {
      views.add(view);
    }
    return view;
  }
}
