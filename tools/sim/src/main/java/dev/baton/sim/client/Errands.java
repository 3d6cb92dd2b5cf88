package dev.baton.sim.client;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Trim;
import dev.baton.sim.check.Checks;
import dev.baton.sim.check.Sent;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Single requests to a partition, each with its check. None is retried here. */
public final class Errands {
  private final Clients clients;
  private final Checks checks;

  public Errands(Clients clients) {
    this.clients = clients;
    checks = clients.checks();
  }

  /** Asks for the start and end offsets. */
  public void barrier(Connection through, PartitionId partition, Consumer<Optional<Reply>> next) {
    long knownEnd = checks.ends.known(partition);
    through.call(
        partition,
        new About(partition, "barrier", "after " + knownEnd),
        Requests.BARRIER,
        reply -> {
          if (Replies.isOk(reply)) {
            checks.ends.confirmed(partition, knownEnd, reply.getOffset());
            checks.startsAt(partition, reply.getStartOffset());
          } else {
            checks.errors.refused(partition, reply.getStatus(), "a barrier");
          }
        },
        next);
  }

  /** The offset must not lie beyond an end that some client has been shown. */
  public void read(
      Connection through,
      PartitionId partition,
      long offset,
      int maxBytes,
      Consumer<Optional<Reading>> next) {
    through.<Reading>ask(
        new About(partition, "read", offset),
        (server, done) -> {
          Broker broker = server.broker();
          through.ifKnown(
              partition,
              () -> broker.read(partition, offset, maxBytes, done),
              status -> done.accept(new Reading(status, List.of(), 0, 0)));
        },
        reading -> checks.read(partition, offset, reading),
        next);
  }

  /** Asks for the first batch at or after a time. */
  public void lookUp(
      Connection through, PartitionId partition, long timestamp, Consumer<Optional<Reading>> next) {
    long knownEnd = checks.ends.known(partition);
    through.<Reading>ask(
        new About(partition, "look up", timestamp),
        (server, done) ->
            through.ifKnown(
                partition,
                () ->
                    server
                        .broker()
                        .readByTime(partition, 0, timestamp, ReadMemory.unlimited(), done),
                status -> done.accept(new Reading(status, List.of(), 0, 0))),
        reading -> {
          if (!reading.batches().isEmpty()) {
            clients.realm().trace().count("client: batches found by time");
          }
          checks.lookedUp(partition, timestamp, knownEnd, reading);
        },
        next);
  }

  /** Sends one batch without idempotence, once. */
  public void writeOnce(
      Connection through,
      PartitionId partition,
      boolean schedules,
      Consumer<Optional<Reply>> next) {
    var batches = new Batches(clients, partition, false);
    Batches.Parcel parcel = schedules ? batches.withRandomDelays() : batches.plain();
    Sent batch = parcel.batch();
    through.call(
        partition,
        new About(partition, "write once", batch),
        Requests.write(Entry.newBuilder().setRecords(parcel.records())),
        reply -> {
          Status status = reply.getStatus();
          if (status == Status.OK) {
            checks.acknowledged(batch, parcel.scheduled(), reply.getOffset());
            return;
          }
          checks.errors.refused(partition, status, batch);
          if (Replies.hadNoEffect(reply)) {
            checks.refused(batch);
            parcel.scheduled().forEach(timed -> checks.refused(timed.message()));
          }
        },
        next);
  }

  /**
   * Sends a new idempotent producer's first batch by a slow way, and meanwhile has it refused
   * through another node, as a port does that finds its retry too large.
   */
  void writeAndGiveUp(Connection through, PartitionId partition, Consumer<Optional<Reply>> next) {
    OptionalLong id =
        through.server().isAlive()
            ? through.server().broker().nextProducerId()
            : OptionalLong.empty();
    if (id.isEmpty()) {
      next.accept(Optional.empty());
      return;
    }
    Batches.Parcel parcel = new Batches(clients, partition, false).plain();
    Records records = parcel.records().setProducerId(id.getAsLong()).build();
    clients.connect(
        slow -> {
          slow.stall(clients.dice().spread(1, 2_000));
          slow.call(
              partition,
              new About(partition, "write and give up", parcel.batch()),
              Requests.write(Entry.newBuilder().setRecords(records)),
              _ -> {},
              _ -> {});
        });
    through.call(
        partition,
        new About(partition, "refuse", parcel.batch()),
        Request.newBuilder().setFindRetry(Requests.headerOf(records)).build(),
        reply -> {
          if (reply.getRefusedAtIndex() > 0) {
            clients.realm().trace().count("client: batches refused for good");
            checks.refused(parcel.batch());
          }
        },
        next);
  }

  public void trim(
      Connection through, PartitionId partition, long before, Consumer<Optional<Reply>> next) {
    checks.retention.trimAsked(partition, before);
    through.call(
        partition,
        new About(partition, "trim", before),
        Requests.write(Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(before))),
        reply -> {
          if (!Replies.isOk(reply)) {
            checks.errors.refused(partition, reply.getStatus(), "a trim to " + before);
          }
        },
        next);
  }
}
