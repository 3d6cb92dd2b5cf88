package dev.baton.control.operator;

import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.MoveCounts;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.NodeCount;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** What the status of a move from Kafka needs beyond the routes. One serves one status. */
final class KafkaWatch {
  private final Host host;
  private final CatalogContent catalog;
  private final AdoptedKafka kafka;
  private final NodeAdopter adopter;
  private final MoveScope scope;
  private final Map<Integer, NodeCount> counts;
  private int moved;
  private int unmoved;
  private long movedBytes;
  private long unmovedBytes;

  KafkaWatch(
      Host host,
      CatalogContent catalog,
      NodeAdopter adopter,
      MoveScope scope,
      Map<Integer, NodeCount> counts) {
    this.host = host;
    this.catalog = catalog;
    this.kafka = catalog.adoptedKafka();
    this.adopter = adopter;
    this.scope = scope;
    this.counts = counts;
  }

  boolean isFromKafka() {
    return Adoptions.isNamedBy(kafka, scope.move().getFrom());
  }

  /** A leader that cannot reach Kafka copies nothing, whatever this node sees. */
  Function<PartitionId, Optional<String>> obstacles() {
    Function<PartitionId, Optional<String>> seenHere = adopter.obstacles();
    return partition ->
        Optional.ofNullable(host.routes().get(partition))
            .map(Route::getLeader)
            .flatMap(
                leader ->
                    Optional.ofNullable(counts.get(leader))
                        .map(it -> it.getKafka().getConnection())
                        .filter(it -> !it.isEmpty())
                        .map(it -> "node " + leader + ": " + it))
            .or(() -> notedByEnvoy(partition))
            .or(() -> seenHere.apply(partition));
  }

  private Optional<String> notedByEnvoy(PartitionId partition) {
    String topic =
        Optional.ofNullable(catalog.topics().get(partition.topic())).map(Topic::getName).orElse("");
    return counts.values().stream()
        .map(NodeCount::getKafka)
        .map(it -> it.getTopicsOrDefault(topic, it.getObjection()))
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  /** Takes each partition that the move selects. */
  void add(Survey.Item item) {
    if (isFromKafka() && !kafka.getRetired() && !scope.wasGoneBefore(item)) {
      long bytes =
          adopter.side().map(it -> it.bytesOf(item.id())).orElse(0L)
              * item.route().getLeg().getMembersCount();
      if (scope.isOnSource(item)) {
        unmoved++;
        unmovedBytes += bytes;
      } else {
        moved++;
        movedBytes += bytes;
      }
    }
  }

  /** Leaders count what they store of the partitions that are yet to move, which is their copy. */
  private long bytesLeft() {
    return Math.max(
        0,
        unmovedBytes - counts.values().stream().mapToLong(NodeCount::getUnsentReplicaBytes).sum());
  }

  /** The rates are means since the wave began. */
  MoveStatus.Progress progress(boolean advancing) {
    long seconds =
        Math.max(1, (host.scheduler().wallClockMs() - scope.move().getStartedMs()) / 1000);
    long left = bytesLeft();
    long copied = movedBytes + unmovedBytes - left;
    long rate = left == 0 ? 0 : copied / seconds;
    long secondsLeft =
        Math.ceilDiv(left, Math.max(rate, 1))
            + Math.ceilDiv(unmoved + groupsLeft(), Adoptions.cutsPerSecond(scope.move()));
    return new MoveStatus.Progress(
        unmoved == 0 ? 0 : moved / seconds,
        rate,
        copied,
        left,
        advancing && (left == 0 || rate > 0) ? secondsLeft : -1,
        null,
        null);
  }

  /**
   * The partitions of {@code __consumer_offsets} that the move has yet to take. They count as one
   * until the catalog has their number.
   */
  int groupsLeft() {
    if (Adoptions.isAsClient(kafka) && Adoptions.isLeaving(scope.move())) {
      return Adoptions.hasLeft(kafka, scope.move()) ? 0 : 1;
    }
    return Adoptions.takesGroups(scope.move()) && Adoptions.hasGroupsOnKafka(kafka)
        ? Math.max(kafka.getGroupPartitions(), 1) - groupsTaken()
        : 0;
  }

  int groupsTaken() {
    return Adoptions.takesGroups(scope.move()) ? kafka.getImportedGroupPartitionsCount() : 0;
  }

  MoveCounts withGroups(MoveCounts others) {
    return new MoveCounts(
        others.users(), others.internal() + groupsLeft() + groupsTaken(), others.alreadyThere());
  }

  Stream<MoveStatus.Stuck> stuckGroups(long sinceMs) {
    return counts.values().stream()
        .map(it -> it.getKafka().getGroups())
        .filter(it -> !it.isEmpty() && groupsLeft() > 0)
        .map(
            cause ->
                new MoveStatus.Stuck(
                    "shadowing",
                    cause,
                    "see to that, and the groups move by themselves",
                    sinceMs,
                    1,
                    List.of("__consumer_offsets")));
  }

  Optional<MoveStatus.OnKafka> onKafka() {
    if (!Adoptions.isAsClient(kafka) || !scope.move().getWithKafka()) {
      return Optional.empty();
    }
    List<String> groups =
        counts.values().stream()
            .flatMap(it -> it.getKafka().getGroupsWithMembersList().stream())
            .distinct()
            .toList();
    return Optional.of(
        new MoveStatus.OnKafka(
            FrontReview.of(catalog, host.routes()).withDirectWriters(),
            kafka.getRetired() ? List.of() : groups));
  }

  Optional<String> laggingStandbys() {
    if (Adoptions.isAsClient(kafka)) {
      return FrontReview.of(catalog, host.routes()).obstacleToReturn();
    }
    return counts.values().stream()
        .map(it -> it.getKafka().getStandbys())
        .filter(it -> !it.isEmpty())
        .findFirst();
  }
}
