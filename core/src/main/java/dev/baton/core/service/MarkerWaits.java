package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.TransactionTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds the requests of a producer's next transaction until the marker of its last is in the log.
 * EndTxn is answered before the markers are sent, so they often race, and a client that is refused
 * backs off for far longer than a marker takes.
 */
final class MarkerWaits {
  private static final int MAX_HELD_PER_PRODUCER = 16;

  /** By then no marker may be coming: a coordinator can die between a Begin and its enrolment. */
  private static final long ASK_AFTER_MS = 200;

  private record Held(Runnable retry, Consumer<Reply> done) {}

  private record Line(List<Held> requests, Scheduler.Timer question, Scheduler.Timer timeout) {}

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final OpenTransactions open;
  private final Map<Long, Line> byProducer = new LinkedHashMap<>();

  /** Their markers are in the log, and not yet in the state. */
  private final Set<Transaction> ending = new HashSet<>();

  MarkerWaits(Host host, Replica replica, Leadership term, OpenTransactions open) {
    this.open = open;
    this.host = host;
    this.replica = replica;
    this.term = term;
    // An ended term refuses each of them, which sends it on to the next leader.
    term.whenEnded(() -> List.copyOf(byProducer.keySet()).forEach(this::release));
  }

  /** Returns false if a request that opens this transaction can be appended now. */
  boolean holds(Transaction next, Runnable retry, Consumer<Reply> done) {
    TransactionTable table = replica.state().data().transactions();
    long producer = next.getProducerId();
    if (!term.takesWrites()
        || !table.awaitsMarker(next)
        || ending.contains(table.openOf(producer))) {
      return false;
    }
    Line line =
        byProducer.computeIfAbsent(
            producer,
            _ ->
                new Line(
                    new ArrayList<>(),
                    host.scheduler().after(ASK_AFTER_MS, () -> open.askAbout(producer)),
                    host.scheduler().after(Calls.MAX_HOLD_MS, () -> giveUp(producer))));
    if (line.requests().size() == MAX_HELD_PER_PRODUCER) {
      done.accept(TransactionTable.AWAITS_MARKER);
    } else {
      host.observer().on(Observer.Event.AWAITED_MARKER, replica.id());
      line.requests().add(new Held(retry, done));
    }
    return true;
  }

  /** What was held follows the marker into the log at once, and so shares its sync. */
  void onProposed(Transaction marked) {
    ending.add(marked);
    release(marked.getProducerId());
  }

  void onFolded(Transaction marked) {
    ending.remove(marked);
    release(marked.getProducerId());
  }

  private void release(long producer) {
    take(producer).forEach(held -> held.retry().run());
  }

  private void giveUp(long producer) {
    take(producer).forEach(held -> held.done().accept(TransactionTable.AWAITS_MARKER));
  }

  private List<Held> take(long producer) {
    Line line = byProducer.remove(producer);
    if (line == null) {
      return List.of();
    }
    line.question().cancel();
    line.timeout().cancel();
    return line.requests();
  }
}
