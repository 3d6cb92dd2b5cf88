package dev.baton.faults.trial;

import dev.baton.core.api.PartitionStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;

/** Finds the nodes behind an {@link Aim}, from the routes that the admin API showed last. */
final class Scout {
  private record Seat(String partition, String cluster) {}

  private final Trial trial;
  private final Map<Seat, Integer> latestLeaders = new HashMap<>();
  private List<String> busyShards = List.of();
  private List<PartitionStatus> view = List.of();

  Scout(Trial trial) {
    this.trial = trial;
  }

  /** Learns which shards have groups, so that a coordinator can be found without asking it. */
  void findGroups() throws ExecutionException, InterruptedException {
    String bootstrap = Realm.bootstrap(trial.realm.nodes());
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      busyShards =
          admin.listGroups().all().get().stream()
              .map(group -> PartitionId.shardOf(group.groupId()).toString())
              .toList();
    }
  }

  void look(List<Node> toAsk) throws IOException, InterruptedException {
    view = trial.watch.ask(() -> trial.realm.admin(toAsk).partitions());
    view.forEach(each -> latestLeaders.put(new Seat(each.name(), each.cluster()), each.leader()));
  }

  /** A partition that the move concerns, at random. */
  Optional<PartitionStatus> any(Predicate<PartitionStatus> wanted) {
    return oneOf(view.stream().filter(p -> !p.phase().isEmpty()).filter(wanted).toList());
  }

  /**
   * The leaders are those of the subject, and the coordinator's shard shares its phase if any does.
   */
  List<Node> find(Aim aim, PartitionStatus subject) {
    Realm realm = trial.realm;
    return switch (aim) {
      case ANY_NODE -> List.of(oneOf(realm.nodes()).orElseThrow());
      case SOURCE_LEADER -> List.of(leader(subject, trial.source()));
      case TARGET_LEADER -> List.of(leader(subject, trial.target()));
      case BOTH_LEADERS ->
          List.of(leader(subject, trial.source()), leader(subject, trial.target()));
      case SOURCE_CONTROLLER -> List.of(controller(trial.source()));
      case TARGET_CONTROLLER -> List.of(controller(trial.target()));
      case COORDINATOR -> List.of(coordinator(subject.phase()));
      case SOURCE_CLUSTER -> realm.cluster(trial.source());
      case TARGET_CLUSTER -> realm.cluster(trial.target());
      case BOTH_CLUSTERS -> realm.nodes();
    };
  }

  /** The node of a cluster that will lead the partition, leads it, or led it last. */
  private Node leader(PartitionStatus partition, String cluster) {
    List<Node> nodes = trial.realm.cluster(cluster);
    boolean arriving = !partition.cluster().equals(cluster) && !partition.planned().isEmpty();
    int id =
        arriving
            ? partition.planned().getFirst()
            : latestLeaders.getOrDefault(new Seat(partition.name(), cluster), 0);
    return nodes.stream()
        .filter(node -> node.id() == id)
        .findAny()
        .or(() -> oneOf(nodes))
        .orElseThrow();
  }

  private Node controller(String cluster) {
    String name = "control of " + cluster;
    return oneOf(view.stream().filter(partition -> partition.name().equals(name)).toList())
        .map(control -> leader(control, cluster))
        .orElse(trial.realm.cluster(cluster).getFirst());
  }

  private Node coordinator(String phase) {
    Predicate<PartitionStatus> busy = partition -> busyShards.contains(partition.name());
    PartitionStatus shard =
        any(busy.and(each -> each.phase().equals(phase))).or(() -> any(busy)).orElseThrow();
    return leader(shard, shard.cluster());
  }

  private <T> Optional<T> oneOf(List<T> choices) {
    return choices.isEmpty()
        ? Optional.empty()
        : Optional.of(choices.get(trial.random.nextInt(choices.size())));
  }
}
