package dev.baton.core.history;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Frees the records that a lost journal has left behind: those that are set aside, and those for
 * which the store has no replica.
 *
 * <p>They may be the last copy, and a node with a new journal begins with first routes and empty
 * states. So it lets go only once it has caught up with what the partition's leader says now. What
 * may be another realm's, or what a recovery has given up, is left to the operator.
 */
public final class Leftovers {
  private static final long SWEEP_MS = 1_000;
  private static final int MAX_QUESTIONS_A_SWEEP = 200;

  private record Leftover(RecordStore store, PartitionId key) {}

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final DataFolder folder;
  private final Map<PartitionId, Reply> answers = new HashMap<>();
  private final Set<PartitionId> asked = new HashSet<>();
  private final List<RecordStore> unproved = new ArrayList<>();
  private List<Leftover> left = new ArrayList<>();

  public Leftovers(Host host, Replicas replicas, Calls calls, DataFolder folder) {
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
    this.folder = folder;
  }

  public void start() {
    long realmId = host.directory().nodeState().getRealmId();
    if (realmId == 0) {
      host.scheduler().after(SWEEP_MS / 10, this::start);
      return;
    }
    folder.enterRealm(realmId);
    for (DataFolder.SetAside aside : folder.setAside()) {
      if (aside.realmId() == realmId || aside.realmId() == 0) {
        unproved.add(aside.store());
      } else {
        host.observer().warn("records that are set aside are another realm's, so they stay");
      }
    }
    host.store().partitions().stream()
        .filter(key -> replicas.state(key.owner()) == null)
        .forEach(key -> left.add(new Leftover(host.store(), key)));
    sweep();
  }

  /** A store that an earlier release wrote names no realm until one of its chunks is proved. */
  private void takeOnProved() {
    for (DataFolder.SetAside aside : folder.setAside()) {
      if (aside.realmId() != 0 && unproved.remove(aside.store())) {
        aside.store().partitions().forEach(key -> left.add(new Leftover(aside.store(), key)));
      }
    }
  }

  /** Those that must wait go last, so that all get their turn to ask. */
  private void sweep() {
    takeOnProved();
    var unasked = new ArrayList<Leftover>();
    var waiting = new ArrayList<Leftover>();
    int questions = 0;
    for (Leftover leftover : left) {
      PartitionId partition = leftover.key().owner();
      if (settle(leftover)) {
        continue;
      }
      if (answers.containsKey(partition) || asked.contains(partition)) {
        waiting.add(leftover);
      } else if (questions++ < MAX_QUESTIONS_A_SWEEP) {
        ask(partition);
        waiting.add(leftover);
      } else {
        unasked.add(leftover);
      }
    }
    unasked.addAll(waiting);
    left = unasked;
    if (left.isEmpty() && unproved.isEmpty()) {
      answers.clear();
    } else {
      host.scheduler().after(SWEEP_MS, this::sweep);
    }
  }

  private void ask(PartitionId partition) {
    asked.add(partition);
    calls.call(
        partition,
        Requests.BARRIER,
        reply -> {
          asked.remove(partition);
          if (Replies.isOk(reply) && reply.hasRouteVersion()) {
            answers.put(partition, reply);
          }
        });
  }

  /** Returns whether there is nothing more to do about it. */
  private boolean settle(Leftover leftover) {
    PartitionId key = leftover.key();
    RecordStore store = leftover.store();
    Runnable removal = () -> store.remove(key, 0, Long.MAX_VALUE);
    if (store.firstHeld(key, 0) == Long.MAX_VALUE
        || (store.equals(host.store()) && replicas.state(key.owner()) != null)) {
      return true;
    }
    Reply answer = answers.get(key.owner());
    if (host.routes().isPurged(key) || (answer != null && hasLeft(key.owner(), answer))) {
      removal.run();
      return true;
    }
    Replica replica = replicas.get(key.owner());
    if (answer == null || replica == null || replica.state().index() < answer.getIndex()) {
      return false;
    }
    DataContent data = replica.state().data();
    if ((key.isCleaned() || data.cleaned().exists()) && Holes.inRecords(host.store(), data)) {
      return false;
    }
    History history =
        replica.state().content().histories().stream()
            .filter(it -> it.key().equals(key))
            .findAny()
            .orElse(null);
    if (history != null
        && !(key.isCleaned() ? replica.state().data().records() : history).gaps().isEmpty()) {
      return false;
    }
    if (history != null
        && history.chunks().stream()
            .anyMatch(
                it -> host.store().firstMissing(key, it.getFirstOffset()) < it.getEndOffset())) {
      store.remove(key, 0, history.retainedFrom());
      return false;
    }
    host.store().flush(List.of(key), removal);
    return true;
  }

  private boolean hasLeft(PartitionId partition, Reply answer) {
    Route route = host.routes().get(partition);
    return route != null
        && route.getVersion() >= answer.getRouteVersion()
        && !Routes.names(route, host.node())
        && !route.getUnreleased()
        && !route.getRecovered()
        && replicas.state(partition) == null;
  }
}
