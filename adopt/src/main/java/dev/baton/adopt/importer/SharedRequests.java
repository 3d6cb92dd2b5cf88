package dev.baton.adopt.importer;

import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps one request of a kind under way to each broker, with all the questions that came meanwhile.
 * A broker serves a connection's requests one by one, and writes are closed while a cut waits.
 */
final class SharedRequests<Q, A> {
  /** Gives one answer for each question, in their order. */
  interface Sender<Q, A> {
    void send(int broker, List<Q> questions, Consumer<List<A>> done);
  }

  private record Waiter<Q, A>(Q question, Consumer<A> done) {}

  private final Scheduler scheduler;
  private final Function<Q, TopicPartition> subject;
  private final ToDoubleFunction<Q> share;
  private final Sender<Q, A> sender;

  /** A broker is here for as long as a request to it is due or under way. */
  private final Map<Integer, List<Waiter<Q, A>>> waiting = new HashMap<>();

  SharedRequests(Scheduler scheduler, Function<Q, TopicPartition> subject, Sender<Q, A> sender) {
    this(scheduler, subject, _ -> 0, sender);
  }

  /** A request takes no more once its questions' shares add up to one. */
  SharedRequests(
      Scheduler scheduler,
      Function<Q, TopicPartition> subject,
      ToDoubleFunction<Q> share,
      Sender<Q, A> sender) {
    this.share = share;
    this.subject = subject;
    this.scheduler = scheduler;
    this.sender = sender;
  }

  void ask(int broker, Q question, Consumer<A> done) {
    if (!waiting.containsKey(broker)) {
      scheduler.soon(() -> sendNext(broker));
    }
    waiting.computeIfAbsent(broker, _ -> new ArrayList<>()).add(new Waiter<>(question, done));
  }

  /** A request names a partition once, or one question could get the answer to another. */
  private void sendNext(int broker) {
    List<Waiter<Q, A>> all = waiting.remove(broker);
    if (all == null || all.isEmpty()) {
      return;
    }
    var named = new HashSet<TopicPartition>();
    var sent = new ArrayList<Waiter<Q, A>>();
    var left = new ArrayList<Waiter<Q, A>>();
    double filled = 0;
    for (Waiter<Q, A> it : all) {
      boolean fits = filled < 1 && named.add(subject.apply(it.question()));
      (fits ? sent : left).add(it);
      filled += fits ? share.applyAsDouble(it.question()) : 0;
    }
    waiting.put(broker, left);
    sender.send(
        broker,
        sent.stream().map(Waiter::question).toList(),
        answers -> {
          for (int i = 0; i < sent.size(); i++) {
            sent.get(i).done().accept(answers.get(i));
          }
          sendNext(broker);
        });
  }
}
