package dev.baton.adopt.importer;

import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps one request of a kind under way on each connection to a broker, with all the questions that
 * came meanwhile. A broker serves a connection's requests one by one, and writes wait for these.
 */
final class SharedRequests<Q, A> {
  /** Gives one answer for each question, in their order. */
  interface Sender<Q, A> {
    void send(int broker, List<Q> questions, Consumer<List<A>> done);
  }

  private record Waiter<Q, A>(Q question, Consumer<A> done) {}

  private final class Line {
    final BitSet busy = new BitSet();
    List<Waiter<Q, A>> waiting = new ArrayList<>();
  }

  private final Scheduler scheduler;
  private final Function<Q, TopicPartition> subject;
  private final ToDoubleFunction<Q> share;
  private final List<Sender<Q, A>> connections;
  private final Map<Integer, Line> lines = new HashMap<>();

  SharedRequests(Scheduler scheduler, Function<Q, TopicPartition> subject, Sender<Q, A> sender) {
    this(scheduler, subject, _ -> 0, List.of(sender));
  }

  /** A request takes no more questions once their shares add up to one. */
  SharedRequests(
      Scheduler scheduler,
      Function<Q, TopicPartition> subject,
      ToDoubleFunction<Q> share,
      List<Sender<Q, A>> connections) {
    this.scheduler = scheduler;
    this.subject = subject;
    this.share = share;
    this.connections = connections;
  }

  void ask(int broker, Q question, Consumer<A> done) {
    Line line = lines.computeIfAbsent(broker, _ -> new Line());
    if (line.waiting.isEmpty()) {
      scheduler.soon(() -> sendAll(broker, line));
    }
    line.waiting.add(new Waiter<>(question, done));
  }

  private void sendAll(int broker, Line line) {
    while (!line.waiting.isEmpty() && line.busy.cardinality() < connections.size()) {
      send(broker, line, line.busy.nextClearBit(0));
    }
  }

  /** A request names a partition once, or one question could get the answer to another. */
  private void send(int broker, Line line, int connection) {
    var named = new HashSet<TopicPartition>();
    var sent = new ArrayList<Waiter<Q, A>>();
    var left = new ArrayList<Waiter<Q, A>>();
    double filled = 0;
    for (Waiter<Q, A> it : line.waiting) {
      boolean fits = filled < 1 && named.add(subject.apply(it.question()));
      (fits ? sent : left).add(it);
      filled += fits ? share.applyAsDouble(it.question()) : 0;
    }
    line.waiting = left;
    line.busy.set(connection);
    connections
        .get(connection)
        .send(
            broker,
            sent.stream().map(Waiter::question).toList(),
            answers -> {
              for (int i = 0; i < sent.size(); i++) {
                sent.get(i).done().accept(answers.get(i));
              }
              line.busy.clear(connection);
              // Those that were just answered may ask again, and should not miss the next request.
              scheduler.soon(() -> sendAll(broker, line));
            });
  }
}
