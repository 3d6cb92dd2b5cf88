package dev.baton.core.call;

import dev.baton.core.leg.Host;
import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The nodes that may still have plain batches of a producer which now writes here.
 *
 * <p>Its first batch waits until such a node confirms that it has none, even through a stall of
 * that node. If the producer writes without a confirmation, the node is <em>fenced</em>: until it
 * does confirm, all that it forwards for that producer is refused, as a deposed Kafka leader's is.
 *
 * <p>Nothing in a plain batch names its producer, and every Java process calls its first one {@code
 * producer-1}. A fence goes by that id all the same, since behind SNAT or proxies each node sees
 * the producer at another address.
 */
final class FormerLeaders {
  static final Reply OVERTAKEN =
      Replies.of(Status.NOT_YET, "later batches may have been stored while this one was held up");

  /** A node that never comes back never confirms. */
  private static final int MAX_FENCES = 10_000;

  /**
   * By then every producer has left a silent node, and further fences would only crowd theirs out.
   */
  private static final long LAST_TIMEOUT_MS = 600_000;

  /** Longer than a confirmation takes where there is no backlog. */
  private static final long BACKLOG_AFTER_MS = 1_000;

  private record Key(int node, PartitionId partition, int writer) {}

  private final Host host;
  private final NumberedCalls numbered;
  private final SequencedSet<Key> fenced = new LinkedHashSet<>();
  private final Set<Key> beingLifted = new HashSet<>();
  private final Map<PartitionId, Set<Wait>> waits = new HashMap<>();
  private final Set<Integer> silent = new LinkedHashSet<>();

  FormerLeaders(Host host, NumberedCalls numbered) {
    this.host = host;
    this.numbered = numbered;
  }

  /** Runs {@code done} once the node has confirmed, or is fenced. */
  void await(PartitionId partition, AwaitEarlierWrites question, Runnable done) {
    int node = question.node();
    var wait = new Wait(new Key(node, partition, question.writer()), done);
    waits.computeIfAbsent(partition, _ -> new HashSet<>()).add(wait);
    long leftMs = numbered.patienceMs(node, partition) - host.directory().downForMs(node);
    if (leftMs > 0) {
      wait.limit = host.scheduler().after(leftMs, wait::endUnlessUp);
      ask(partition, question, reply -> wait.end(Replies.isOk(reply)));
    } else {
      host.scheduler().soon(() -> wait.end(false));
    }
  }

  boolean hasBacklog(int node, PartitionId partition) {
    Set<Wait> open = waits.get(partition);
    long askedByMs = host.scheduler().nowMs() - BACKLOG_AFTER_MS;
    return open != null
        && open.stream().anyMatch(wait -> wait.key.node() == node && wait.sinceMs <= askedByMs);
  }

  /** A producer that leaves a silent node at its own timeout comes too late to be awaited. */
  void onOwnBatch(PartitionId partition, Request batch) {
    silent.removeIf(node -> host.directory().downForMs(node) > LAST_TIMEOUT_MS);
    for (int node : silent) {
      if (host.directory().downForMs(node) >= NodeDirectory.STALL_MS) {
        fence(keyOf(node, partition, batch));
      }
    }
  }

  boolean isFenced(int node, PartitionId partition, Request batch) {
    return !fenced.isEmpty() && fenced.contains(keyOf(node, partition, batch));
  }

  private static Key keyOf(int node, PartitionId partition, Request signed) {
    return new Key(node, partition, signed.getWriter());
  }

  void onReset(int node) {
    if (host.directory().isUp(node)) {
      silent.remove(node);
      List.copyOf(fenced).stream().filter(key -> key.node() == node).forEach(this::lift);
    } else if (host.peers().isSilent(node)) {
      silent.add(node);
    }
  }

  private void fence(Key key) {
    if (fenced.add(key)) {
      if (fenced.size() > MAX_FENCES) {
        fenced.removeFirst();
      }
      lift(key);
    }
  }

  private void lift(Key key) {
    if (!host.directory().isUp(key.node()) || !beingLifted.add(key)) {
      return;
    }
    ask(
        key.partition(),
        new AwaitEarlierWrites(key.node(), key.writer()),
        reply -> {
          beingLifted.remove(key);
          if (Replies.isOk(reply)) {
            fenced.remove(key);
          }
        });
  }

  private void ask(PartitionId partition, AwaitEarlierWrites question, Consumer<Reply> done) {
    var call = Call.newBuilder().setRequest(question.toRequest());
    numbered.send(question.node(), partition.packed(), call, done);
  }

  private final class Wait {
    final Key key;
    final Runnable done;
    final long sinceMs = host.scheduler().nowMs();
    Scheduler.Timer limit = () -> {};
    boolean over;

    Wait(Key key, Runnable done) {
      this.key = key;
      this.done = done;
    }

    /** A node that is up is reading its backlog. Should it go down, the question is given up. */
    void endUnlessUp() {
      if (host.directory().isUp(key.node())) {
        limit = host.scheduler().after(UnsequencedWrites.LONGEST_BACKLOG_MS, () -> end(false));
      } else {
        end(false);
      }
    }

    void end(boolean confirmed) {
      if (!over) {
        over = true;
        waits.computeIfPresent(
            key.partition(), (_, open) -> open.remove(this) && open.isEmpty() ? null : open);
        limit.cancel();
        if (!confirmed) {
          fence(key);
        }
        done.run();
      }
    }
  }
}
