package dev.baton.core.call;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Answer;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls that run once and in order, however often their link is reset. A node that stalls for a
 * second loses its links, and without this, the outcome of each plain batch that it had forwarded.
 *
 * <p>The caller numbers them for each node, and after a reset sends all again that have no answer.
 * That node runs only the next in order, and keeps each answer until the caller has it.
 */
final class NumberedCalls {

  /** A node whose connection has closed has mostly ended. If not, it dials again at once. */
  private static final long REDIAL_MS = 500;

  private static final long CHECK_MS = 100;
  private static final int MAX_KEPT_ANSWERS = 20_000;
  private static final Reply UNKNOWN = Replies.of(Status.OUTCOME_UNKNOWN);

  private record Sent(PeerMessage message, Consumer<Reply> done) {}

  private static final class Outgoing {
    final NavigableMap<Long, Sent> unanswered = new TreeMap<>();

    /** The incarnation that may have run them. */
    @Nullable Member callee;

    long lastNumber;

    /** Counted in checks, so that a stall of this node is not taken for the other's. */
    long downMs;

    boolean checkDue;

    PartitionId oldestPartition() {
      return PartitionId.unpack(unanswered.firstEntry().getValue().message().getPartition());
    }
  }

  private static final class Incoming {
    /** Empty while the call runs. */
    final NavigableMap<Long, Optional<Reply>> answers = new TreeMap<>();

    long next;
  }

  private final Host host;
  private final Map<Integer, Outgoing> outgoing = new HashMap<>();
  private final Map<Member, Incoming> incoming = new HashMap<>();

  NumberedCalls(Host host) {
    this.host = host;
  }

  /** For how long the node's link may be down before its answers are given up. */
  long patienceMs(int node, PartitionId partition) {
    return host.peers().isHeard(node) || host.peers().isSilent(node) || mayRunOn(node, partition)
        ? NodeDirectory.STALL_MS
        : REDIAL_MS;
  }

  /**
   * A proxy closes a connection just as the end of a process does. So a close shows nothing while
   * another member reaches the node, or while all of its cluster is out of reach.
   */
  private boolean mayRunOn(int node, PartitionId partition) {
    NodeDirectory directory = host.directory();
    NodeInfo info = directory.info(node);
    if (info == null || !directory.isStalled(node)) {
      return false;
    }
    Route route = host.routes().get(partition);
    Collection<Integer> members = route == null ? List.of() : Routes.nodes(route.getLeg());
    boolean isReached =
        members.contains(node)
            && members.stream().anyMatch(it -> it != host.node() && directory.reaches(it, node));
    return isReached
        || directory.nodesOf(info.getCluster()).stream()
            .noneMatch(it -> it.getId() != host.node() && directory.isUp(it.getId()));
  }

  /** If the link is down, the call waits for it. */
  void send(int node, long partition, Call.Builder call, Consumer<Reply> done) {
    Outgoing out = outgoing.computeIfAbsent(node, _ -> new Outgoing());
    call.setNumber(++out.lastNumber);
    call.setFirstAwaited(out.unanswered.isEmpty() ? out.lastNumber : out.unanswered.firstKey());
    var message = PeerMessage.newBuilder().setPartition(partition).setCall(call).build();
    out.unanswered.put(out.lastNumber, new Sent(message, done));
    Member callee = host.directory().incarnation(node);
    if (callee == null) {
      checkLater(node, out);
    } else {
      out.callee = callee;
      host.peers().send(node, message);
    }
  }

  void onAnswer(Member from, Answer answer) {
    Outgoing out = outgoing.get(from.getNode());
    Sent sent = out == null ? null : out.unanswered.remove(answer.getNumber());
    if (sent != null) {
      sent.done().accept(answer.getReply());
    }
  }

  void onReset(int node) {
    Outgoing out = outgoing.get(node);
    if (out == null || out.unanswered.isEmpty()) {
      return;
    }
    Member callee = host.directory().incarnation(node);
    if (callee == null) {
      checkLater(node, out);
    } else if (out.callee != null && !out.callee.equals(callee)) {
      giveUp(out);
    } else {
      out.callee = callee;
      out.downMs = 0;
      long first = out.unanswered.firstKey();
      for (Sent sent : out.unanswered.values()) {
        PeerMessage.Builder again = sent.message().toBuilder();
        again.getCallBuilder().setFirstAwaited(first);
        host.peers().send(node, again.build());
      }
    }
  }

  /** Gives what takes the call's reply, or null if it is not to run now. */
  @Nullable Consumer<Reply> accept(Member from, Call call) {
    Incoming in = incoming.computeIfAbsent(from, _ -> new Incoming());
    in.answers.headMap(call.getFirstAwaited()).clear();
    in.next = Math.max(in.next, call.getFirstAwaited());
    long number = call.getNumber();
    if (number < in.next) {
      in.answers
          .getOrDefault(number, Optional.of(UNKNOWN))
          .ifPresent(it -> answer(from, number, it));
    }
    if (number != in.next) {
      // One that is ahead has overtaken a loss, and comes again after the reset.
      return null;
    }
    in.answers.put(in.next++, Optional.empty());
    if (in.answers.size() > MAX_KEPT_ANSWERS) {
      in.answers.pollFirstEntry();
    }
    return reply -> {
      in.answers.replace(number, Optional.of(reply));
      answer(from, number, reply);
    };
  }

  private void answer(Member to, long number, Reply reply) {
    var answer = Answer.newBuilder().setNumber(number).setReply(reply);
    host.peers().send(to, PeerMessage.newBuilder().setAnswer(answer).build());
  }

  private void checkLater(int node, Outgoing out) {
    if (!out.checkDue) {
      out.checkDue = true;
      host.scheduler().after(CHECK_MS, () -> check(node, out));
    }
  }

  private void check(int node, Outgoing out) {
    out.checkDue = false;
    out.downMs += CHECK_MS;
    if (out.unanswered.isEmpty() || host.directory().isUp(node)) {
      out.downMs = 0;
    } else if (out.downMs >= patienceMs(node, out.oldestPartition())) {
      giveUp(out);
    } else {
      checkLater(node, out);
    }
  }

  private static void giveUp(Outgoing out) {
    List<Sent> lost = List.copyOf(out.unanswered.values());
    out.unanswered.clear();
    out.callee = null;
    out.downMs = 0;
    lost.forEach(sent -> sent.done().accept(UNKNOWN));
  }
}
