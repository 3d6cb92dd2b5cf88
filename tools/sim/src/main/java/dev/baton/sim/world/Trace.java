package dev.baton.sim.world;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What happened in a run: always as a hash and as counts, and on request as a readable log. */
public final class Trace {
  private static final Pattern PADDING = Pattern.compile("\\.{4,}");

  /**
   * Which lines to print. An empty set lets all through. Faults and phases are always shown.
   *
   * @param partitions names as {@link PartitionId#toString} gives them
   * @param heartbeats whether to show envelopes that carry no message
   */
  public record Log(
      Consumer<String> out,
      Set<Integer> nodes,
      Set<String> partitions,
      boolean envelopes,
      boolean heartbeats) {

    private boolean showsNode(int node) {
      return nodes.isEmpty() || nodes.contains(node);
    }

    private boolean showsPartition(@Nullable PartitionId partition) {
      return partition == null || partitions.isEmpty() || partitions.contains(partition.toString());
    }
  }

  private final Timeline timeline;
  private final @Nullable Log log;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private long hash;

  Trace(Timeline timeline, @Nullable Log log) {
    this.timeline = timeline;
    this.log = log;
  }

  /** A message on one line. */
  public static String text(MessageOrBuilder message) {
    String line = TextFormat.printer().emittingSingleLine(true).printToString(message).strip();
    return PADDING.matcher(line).replaceAll("...");
  }

  public long hash() {
    return hash;
  }

  public SortedMap<String, Long> counts() {
    return counts;
  }

  public void count(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  /** A fault, or a turn in the run. */
  public void headline(String text) {
    mix(text.hashCode());
    if (log != null) {
      print(log, "**", text);
    }
  }

  public void note(int node, @Nullable PartitionId partition, Supplier<String> text) {
    timeline.countStep();
    mix(node + (partition == null ? 0 : partition.packed() * 31));
    if (log != null && log.showsNode(node) && log.showsPartition(partition)) {
      print(log, "n" + node, (partition == null ? "" : partition + " ") + text.get());
    }
  }

  /** An envelope, at the moment when its fate is settled. */
  void envelope(int to, Envelope envelope, String fate) {
    int from = envelope.getFrom().getNode();
    mix(from * 1000L + to);
    for (int i = 0; i < envelope.getMessagesCount(); i++) {
      PeerMessage message = envelope.getMessages(i);
      mix(message.getPartition() * 31 + message.getKindCase().getNumber());
    }
    if (log == null || !log.envelopes || !(log.showsNode(from) || log.showsNode(to))) {
      return;
    }
    String wire = "n" + from + ">n" + to;
    if (log.heartbeats) {
      print(log, wire, fate + text(envelope.toBuilder().clearMessages()));
    }
    for (PeerMessage message : Wires.messagesIn(envelope)) {
      PartitionId partition = PartitionId.unpack(message.getPartition());
      if (log.showsPartition(partition)) {
        print(log, wire, fate + partition + " " + text(message.toBuilder().clearPartition()));
      }
    }
  }

  private void mix(long value) {
    hash = Long.rotateLeft(hash ^ value, 23) * 0x9E3779B97F4A7C15L + timeline.nowMicros();
  }

  private void print(Log log, String who, String text) {
    double seconds = timeline.nowMicros() / 1e6;
    log.out.accept(String.format(Locale.ROOT, "%10.6f %-8s %s", seconds, who, text));
  }
}
