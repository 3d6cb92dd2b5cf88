package dev.baton.faults.trial;

import dev.baton.core.api.RealmStatus.ClusterStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.faults.rig.Node;
import dev.baton.faults.rig.Realm;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;

/** Whom a fault hits, as of the moment before. */
public enum Aim {
  ANY_NODE,
  SOURCE_LEADER,
  TARGET_LEADER,
  BOTH_LEADERS,
  SOURCE_CONTROLLER,
  TARGET_CONTROLLER,
  COORDINATOR,
  SOURCE_CLUSTER,
  TARGET_CLUSTER,
  BOTH_CLUSTERS;

  List<Node> pick(Trial trial) throws IOException, ExecutionException, InterruptedException {
    Realm realm = trial.realm;
    return switch (this) {
      case ANY_NODE -> List.of(realm.nodes().get(trial.random.nextInt(realm.nodes().size())));
      case SOURCE_LEADER -> List.of(busiest(trial, trial.source()));
      case TARGET_LEADER -> List.of(busiest(trial, trial.target()));
      case BOTH_LEADERS -> List.of(busiest(trial, trial.source()), busiest(trial, trial.target()));
      case SOURCE_CONTROLLER -> List.of(controller(trial, trial.source()));
      case TARGET_CONTROLLER -> List.of(controller(trial, trial.target()));
      case COORDINATOR -> List.of(coordinator(trial));
      case SOURCE_CLUSTER -> realm.cluster(trial.source());
      case TARGET_CLUSTER -> realm.cluster(trial.target());
      case BOTH_CLUSTERS -> realm.nodes();
    };
  }

  private static Node busiest(Trial trial, String cluster)
      throws IOException, InterruptedException {
    List<NodeStatus> nodes = status(trial, cluster).nodes();
    return trial.realm.node(
        nodes.stream().max(Comparator.comparingInt(NodeStatus::leads)).orElseThrow().id());
  }

  /** During an election, the node that leads most partitions stands in. */
  private static Node controller(Trial trial, String cluster)
      throws IOException, InterruptedException {
    int id = status(trial, cluster).controller();
    return id == 0 ? busiest(trial, cluster) : trial.realm.node(id);
  }

  private static Node coordinator(Trial trial) throws ExecutionException, InterruptedException {
    String bootstrap = Realm.bootstrap(trial.realm.awake());
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      var groups = List.copyOf(admin.listGroups().valid().get());
      if (groups.isEmpty()) {
        return trial.realm.awake().getFirst();
      }
      String group = groups.get(trial.random.nextInt(groups.size())).groupId();
      var described = admin.describeConsumerGroups(List.of(group)).all().get();
      return trial.realm.node(described.values().iterator().next().coordinator().id());
    }
  }

  private static ClusterStatus status(Trial trial, String cluster)
      throws IOException, InterruptedException {
    return trial.watch.ask(trial.watch::status).clusters().stream()
        .filter(each -> each.name().equals(cluster))
        .findAny()
        .orElseThrow();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
