package dev.baton.sim.client;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.Moment;
import dev.baton.groups.routing.GroupClient;
import dev.baton.sim.check.AnsweredOnce.Ticket;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Timeline;
import dev.baton.sim.world.Trace;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A client's connection to one process. Requests arrive in order. A client that stops waiting does
 * not stop its request, which may lie unread at a paused node, or be stuck on its way there, and be
 * carried out much later.
 */
public final class Connection {
  /** The server's side of a request. */
  public interface Call<T> {
    void run(Incarnation server, Consumer<T> done);
  }

  private static final int MAX_STALL_MS = 8_000;

  private final Clients clients;
  private final Timeline timeline;
  private final Incarnation server;
  private final long delayMicros;
  private final int timeoutMs;
  private final GroupClient identity;
  private long stalledUntilMicros;

  Connection(Clients clients, Incarnation server, int timeoutMs) {
    this.clients = clients;
    this.server = server;
    this.timeoutMs = timeoutMs;
    timeline = clients.realm().timeline();
    delayMicros = clients.dice().spread(20, 3_000);
    identity =
        new GroupClient(
            clients.dice().nextLong(),
            "sim",
            "",
            clients.dice().nextBoolean() ? GroupClient.Kind.JAVA : GroupClient.Kind.AWAITS_ANSWERS,
            new Moment(server.nowMs(), timeline.nowMicros()),
            server.machine().wallClockMs());
  }

  GroupClient identity() {
    return identity;
  }

  Incarnation server() {
    return server;
  }

  /** What is sent from now on arrives only after this time, though the client may have left. */
  public void stall(long forMs) {
    stalledUntilMicros = Math.max(stalledUntilMicros, timeline.nowMicros() + forMs * 1_000);
  }

  /**
   * Sends a request.
   *
   * @param check sees the answer as the server gives it, even if the client never will
   * @param next runs once: with the answer, or without one if the client gave up
   */
  public <T> void ask(Object request, Call<T> call, Consumer<T> check, Consumer<Optional<T>> next) {
    var exchange = new Exchange<>(clients.checks().answers.asked(server, request), check, next);
    if (request instanceof About about && about.partition() != null && clients.stallsRequest()) {
      clients.realm().trace().count("client: requests stuck on their way");
      stall(clients.dice().spread(50, MAX_STALL_MS));
    }
    long wayMicros = Math.max(delayMicros, stalledUntilMicros - timeline.nowMicros());
    timeline.afterMicros(wayMicros, () -> server.admit(() -> call.run(server, exchange::answer)));
    timeline.afterMs(server.isAlive() ? timeoutMs : 1, () -> exchange.finish(Optional.empty()));
  }

  /** Sends a request to a partition's leader, through this node. */
  public void call(
      PartitionId partition,
      Object name,
      Request request,
      Consumer<Reply> check,
      Consumer<Optional<Reply>> next) {
    ask(
        name,
        (_, done) ->
            ifKnown(
                partition,
                () -> server.broker().call(partition, request, done),
                status -> done.accept(Replies.of(status))),
        check,
        next);
  }

  /** As the Kafka listener does, refuses a partition that the catalog lacks only once confirmed. */
  void ifKnown(PartitionId partition, Runnable serve, Consumer<Status> refuse) {
    Broker broker = server.broker();
    if (isShown(broker, partition)) {
      Route route = broker.route(partition);
      clients.checks().epochs.published(server.member(), partition, route);
      serve.run();
      return;
    }
    broker
        .topics()
        .confirm(
            reply -> {
              boolean absent = Replies.isOk(reply) && !isShown(broker, partition);
              refuse.accept(absent ? Status.NOT_FOUND : Status.NO_LEADER);
            });
  }

  private static boolean isShown(Broker broker, PartitionId partition) {
    Topic topic = broker.catalog().topic(partition.topic());
    return topic != null && partition.index() < topic.getFirstLegsCount();
  }

  private final class Exchange<T> {
    private final Ticket ticket;
    private final Consumer<T> check;
    private final Consumer<Optional<T>> next;
    private boolean finished;

    Exchange(Ticket ticket, Consumer<T> check, Consumer<Optional<T>> next) {
      this.ticket = ticket;
      this.check = check;
      this.next = next;
    }

    /** Leaves the node's own call stack first, so that no check or client runs inside it. */
    void answer(T answer) {
      timeline.afterMicros(0, () -> judge(answer));
      if (!clients.losesReply()) {
        timeline.afterMicros(delayMicros, () -> finish(Optional.of(answer)));
      }
    }

    private void judge(T answer) {
      Object request = ticket.request();
      PartitionId partition = request instanceof About about ? about.partition() : null;
      clients.realm().trace().note(server.id(), partition, () -> request + " => " + text(answer));
      clients.checks().answers.answered(ticket);
      check.accept(answer);
    }

    void finish(Optional<T> answer) {
      if (!finished) {
        finished = true;
        next.accept(answer);
      }
    }
  }

  private static String text(Object answer) {
    return switch (answer) {
      case Reply reply -> reply.getStatus() + " " + Trace.text(reply.toBuilder().clearStatus());
      case Broker.Reading reading ->
          "%s, batches at %s of %d..%d"
              .formatted(
                  reading.status(),
                  reading.batches().stream().map(batch -> batch.getBaseOffset()).toList(),
                  reading.startOffset(),
                  reading.endOffset());
      default -> answer.toString();
    };
  }
}
