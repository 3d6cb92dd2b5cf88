package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.DescribeQuorum;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.RecentChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Lets a change into the catalog once, in its turn, and if there is room. It starts once the term
 * is open, so the state shows all that the term inherited.
 *
 * <p>A change can lie at a paused node, while a repeat of it is acknowledged and then undone, or
 * while its sender gives up and does something else. So it names the version that its node had
 * seen, and is refused if its subject has changed since. That node sends it again, with a later
 * version, if the sender is still waiting. Changes with the same effect do not keep each other out.
 */
final class CatalogService implements Service {
  private static final int SHORT_CONFIG_CHARS = 100;

  private final Replica replica;
  private final Leadership term;
  private final LogService log;
  private final Host host;

  /** How many proposals that have yet to commit alter each subject, by their effects. */
  private final Map<Integer, Map<UUID, Integer>> proposed = new HashMap<>();

  /** The nodes whose removal has yet to commit, once for each proposal. */
  private final List<Integer> proposedRemovals = new ArrayList<>();

  private long proposedVersions;
  private long proposedBytes;
  private long proposedPartitions;

  CatalogService(Host host, Replica replica, Leadership term) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.log = new LogService(term);
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (BarrierRequest.of(request) instanceof DescribeQuorum) {
      log.handle(request, Replies.then(reply -> done.accept(withQuorum(reply)), done));
      return;
    }
    if (!request.getWrite().hasCatalogChange()) {
      log.handle(request, done);
      return;
    }
    CatalogChange change = request.getWrite().getCatalogChange();
    var catalog = (CatalogContent) replica.state().content();
    Reply first = catalog.recent().replyTo(change);
    long growth = growth(catalog, change);
    UUID effect = RecentChanges.effectOf(change);
    long heapBytes = leastHeapBytes();
    long maxBytes = HeapShare.CATALOG.limitOn(heapBytes);
    long maxPartitions = HeapShare.PARTITIONS.limitOn(heapBytes);
    long partitions = catalog.topics().partitions() + proposedPartitions + newPartitions(change);
    if (first != null) {
      done.accept(first.toBuilder().setIndex(replica.state().index()).build());
    } else if (change.hasSeenVersion() && isOvertaken(catalog.recent(), change, effect)) {
      // The sender's node waits until its copy has reached this index.
      done.accept(
          Replies.of(Status.NOT_YET, "another change of the same thing came first").toBuilder()
              .setOvertaken(true)
              .setIndex(term.lastIndex())
              .build());
    } else if (seatsRemovedNode(catalog, change)) {
      done.accept(Replies.of(Status.NOT_YET, "one of its nodes has just been decommissioned"));
    } else if (growth > 0 && catalog.bytes() + proposedBytes + growth > maxBytes) {
      done.accept(
          Replies.refused(
              "the realm's topics, users and ACLs may take %d MiB at most"
                  .formatted(maxBytes >> 20)));
    } else if (newPartitions(change) > 0 && partitions > maxPartitions) {
      done.accept(
          Replies.refused(
              "the nodes' heaps have room for %d partitions at most".formatted(maxPartitions)));
    } else if (newPartitions(change) > 0
        && partitions > MemoryPlan.whileStateIsFull(maxPartitions)
        && nodeWithFullState() != 0) {
      done.accept(
          Replies.refused(
              "the heap of node %d has no room for more partitions"
                  .formatted(nodeWithFullState())));
    } else {
      List<Integer> subjects = catalog.recent().altered(change);
      Request amended =
          change.hasAccess() && !isContested(subjects, effect)
              ? keepingSuccessors(catalog, request)
              : withCheckRenewed(catalog, request, effect);
      propose(amended, subjects, effect, growth, done);
    }
  }

  private Reply withQuorum(Reply confirmed) {
    Route route = replica.route();
    var quorum =
        Reply.Quorum.newBuilder().setLeader(host.node()).setLeaderEpoch(route.getLeaderEpoch());
    for (int node : Routes.nodes(route.getLeg())) {
      quorum.putSyncedIndexes(node, term.copies().syncedIndex(node));
    }
    return confirmed.toBuilder().setQuorum(quorum).build();
  }

  /** Of the nodes that are up, since each holds the catalog and every route. */
  private long leastHeapBytes() {
    long least = host.memory().heapBytes();
    for (NodeInfo node : host.directory().nodes()) {
      NodeState state = host.directory().nodeState(node.getId());
      if (state != null
          && state.getLargestBatch() > 0
          && state.getStage() != NodeState.Stage.RETIRED) {
        least = Math.min(least, BatchLimit.heapOf(state.getLargestBatch()));
      }
    }
    return least;
  }

  /** Or zero. Every node holds every route. */
  private int nodeWithFullState() {
    for (NodeInfo node : host.directory().nodes()) {
      NodeState state = host.directory().nodeState(node.getId());
      if (state != null && state.getStateIsFull() && state.getStage() != NodeState.Stage.RETIRED) {
        return node.getId();
      }
    }
    return 0;
  }

  /** First legs are chosen by the node that was asked, and a whole decommission can pass them. */
  private boolean seatsRemovedNode(CatalogContent catalog, CatalogChange change) {
    return Stream.concat(
            change.getCreateTopic().getFirstLegsList().stream(),
            change.getGrowTopic().getFirstLegsList().stream())
        .flatMap(leg -> leg.getMembersList().stream())
        .map(Member::getNode)
        .anyMatch(
            node ->
                catalog.maintenance().duty(node) == Duty.REMOVED
                    || proposedRemovals.contains(node));
  }

  private boolean isOvertaken(RecentChanges recent, CatalogChange change, UUID effect) {
    List<Integer> subjects = recent.undone(change);
    return recent.mayHaveChanged(subjects, effect, change.getSeenVersion())
        || isContested(subjects, effect);
  }

  /** Whether a proposal with another effect on one of the subjects has yet to commit. */
  private boolean isContested(List<Integer> subjects, UUID effect) {
    return subjects.stream()
        .flatMap(it -> proposed.getOrDefault(it, Map.of()).keySet().stream())
        .anyMatch(other -> !other.equals(effect));
  }

  /**
   * The fold voids a check after any change at all, so steady changes of topics would starve it.
   * One whose subjects have not changed holds for the version that it will be folded into too.
   */
  private Request withCheckRenewed(CatalogContent catalog, Request request, UUID effect) {
    CatalogChange change = request.getWrite().getCatalogChange();
    List<Integer> subjects = RecentChanges.checked(change);
    long checked =
        change.hasRetire()
            ? change.getRetire().getCheckedVersion()
            : change.getMaintenance().getCheckedVersion();
    if (subjects.isEmpty()
        || checked > catalog.version()
        || catalog.recent().mayHaveChanged(subjects, effect, checked)
        || isContested(subjects, effect)) {
      return request;
    }
    Request.Builder amended = request.toBuilder();
    CatalogChange.Builder renewed = amended.getWriteBuilder().getCatalogChangeBuilder();
    if (change.hasRetire()) {
      renewed.getRetireBuilder().setCheckedVersion(catalog.version() + proposedVersions);
    } else {
      renewed.getMaintenanceBuilder().setCheckedVersion(catalog.version() + proposedVersions);
    }
    return amended.build();
  }

  private static Request keepingSuccessors(CatalogContent catalog, Request request) {
    Request.Builder amended = request.toBuilder();
    CatalogChange.Builder change = amended.getWriteBuilder().getCatalogChangeBuilder();
    change.setAccess(catalog.access().keepingSuccessors(change.getAccess()));
    return amended.build();
  }

  private void propose(
      Request request, List<Integer> subjects, UUID effect, long growth, Consumer<Reply> done) {
    subjects.forEach(it -> countProposed(it, effect, 1));
    int partitions = newPartitions(request.getWrite().getCatalogChange());
    int versions = request.getWrite().getCatalogChange().hasAction() ? 0 : 1;
    MaintenanceChange.Assign assign =
        request.getWrite().getCatalogChange().getMaintenance().getAssign();
    List<Integer> removals = assign.getDuty() == Duty.REMOVED ? assign.getNodesList() : List.of();
    proposedRemovals.addAll(removals);
    proposedVersions += versions;
    proposedBytes += growth;
    proposedPartitions += partitions;
    log.handle(
        request,
        reply -> {
          subjects.forEach(it -> countProposed(it, effect, -1));
          removals.forEach(proposedRemovals::remove);
          proposedVersions -= versions;
          proposedBytes -= growth;
          proposedPartitions -= partitions;
          done.accept(reply);
        });
  }

  private void countProposed(int subject, UUID effect, int more) {
    Map<UUID, Integer> counts = proposed.computeIfAbsent(subject, _ -> new HashMap<>());
    counts.merge(effect, more, (n, m) -> n + m == 0 ? null : n + m);
    if (counts.isEmpty()) {
      proposed.remove(subject);
    }
  }

  private static int newPartitions(CatalogChange change) {
    return change.getCreateTopic().getFirstLegsCount() + change.getGrowTopic().getFirstLegsCount();
  }

  /** Lists of throttled replicas can be long, and any number of groups can be given a config. */
  private static boolean addsConfigs(CatalogContent catalog, CatalogChange change) {
    return change.getConfigureTopic().getSetMap().values().stream()
            .anyMatch(value -> value.length() > SHORT_CONFIG_CHARS)
        || change.getConfigureRealm().getSetMap().keySet().stream()
            .anyMatch(
                name ->
                    !RealmSettings.isRealmWide(name)
                        && !catalog.topics().realmConfigs().containsKey(name));
  }

  /** New passwords and most configs replace others, and a full catalog must still take them. */
  private static long growth(CatalogContent catalog, CatalogChange change) {
    AccessChange access = change.getAccess();
    boolean adds =
        change.hasCreateTopic()
            || change.hasGrowTopic()
            || addsConfigs(catalog, change)
            || access.getAddAclsCount() > 0
            || access.getUsersList().stream()
                .anyMatch(
                    user ->
                        user.getSetCredentialsCount() > 0
                            && catalog.access().user(user.getName()) == null);
    return adds ? change.getSerializedSize() : 0;
  }
}
