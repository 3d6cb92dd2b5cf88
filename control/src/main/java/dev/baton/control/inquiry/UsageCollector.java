package dev.baton.control.inquiry;

import dev.baton.core.api.Usage;
import dev.baton.core.api.Usage.Lag;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Works out this node's {@link Usage} from its replicas' state when someone asks, so no message
 * pays for it. Each commit is a step of its own, as one partition may have thousands of groups.
 */
public final class UsageCollector {
  /** Kafka allows 32,767 bytes. Groups whose names begin alike for this long count as one. */
  private static final int MAX_GROUP_CHARS = 255;

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;

  /** What each history had appended when it was last seen, whether this node led it or not. */
  private final Map<History, Long> seenBytes = new WeakHashMap<>();

  /** By topic, the growth of partitions that this node led when it saw that growth. */
  private final Map<Integer, Long> writtenBytes = new HashMap<>();

  public UsageCollector(Host host, Replicas replicas, CatalogCopy catalog) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
  }

  public void collect(Consumer<Usage> done) {
    writtenBytes.keySet().removeIf(topic -> catalog.topic(topic) == null);
    var pass = new Pass();
    Slices.run(
        host.scheduler(),
        replicas.all().stream().flatMap(pass::steps).iterator(),
        Runnable::run,
        () -> done.accept(new Usage(pass.led, pass.groups.values(), pass.topics.values())));
  }

  private final class Pass {
    final Map<String, Lag> groups = new LinkedHashMap<>();
    final Map<String, Lag> worstOfGroup = new HashMap<>();
    final Map<Integer, Usage.Topic> topics = new LinkedHashMap<>();
    int led;

    Stream<Runnable> steps(Replica replica) {
      return Stream.concat(Stream.of(() -> addBytes(replica)), lagSteps(replica));
    }

    private void addBytes(Replica replica) {
      Topic topic = catalog.topic(replica.id().topic());
      if (topic == null
          || replica.isDropped()
          || !(replica.state().content() instanceof DataContent data)) {
        return;
      }
      long appended = data.records().appendedBytes();
      long seen = Objects.requireNonNullElse(seenBytes.put(data.records(), appended), 0L);
      if (replica.leadership() != null) {
        led++;
        long written = writtenBytes.merge(topic.getNumber(), appended - seen, Long::sum);
        Usage.Topic others = topics.get(topic.getNumber());
        long bytes = NodeCounter.bytes(replica) + (others == null ? 0 : others.bytes());
        topics.put(topic.getNumber(), new Usage.Topic(topic.getName(), bytes, written));
      }
    }

    /** The steps may run in later turns, so they read nothing that changes. */
    private Stream<Runnable> lagSteps(Replica replica) {
      Topic topic = catalog.topic(replica.id().topic());
      if (topic == null
          || replica.isDropped()
          || replica.leadership() == null
          || !(replica.state().content() instanceof DataContent data)
          || data.commits().isEmpty()) {
        return Stream.empty();
      }
      var partition =
          new Partition(
              topic.getName() + "-" + replica.id().index(),
              data.startOffset(),
              data.endOffset(),
              new RetentionGauge(topic, data.chunks(), host.scheduler().wallClockMs()));
      return data.commits().all().stream()
          .filter(Commit::hasOffset)
          .map(commit -> () -> add(partition.lagOf(commit)));
    }

    private void add(Lag lag) {
      Lag worst = worstOfGroup.merge(lag.group(), lag, BinaryOperator.maxBy(Lag.WORST_LAST));
      groups.merge(
          lag.group(),
          lag,
          (others, _) ->
              new Lag(
                  lag.group(),
                  others.records() + lag.records(),
                  Math.max(others.retentionUsed(), lag.retentionUsed()),
                  worst.partition()));
    }
  }

  private record Partition(
      String name, long startOffset, long endOffset, RetentionGauge retention) {
    Lag lagOf(Commit commit) {
      String group = commit.getGroup();
      long offset = commit.getOffset();
      return new Lag(
          group.substring(0, Math.min(group.length(), MAX_GROUP_CHARS)),
          Math.max(0, endOffset - Math.max(offset, startOffset)),
          offset >= 0 && offset < startOffset ? 1 : retention.usedAt(offset),
          name);
    }
  }
}
