package dev.baton.sim.client;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Violation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A consumer of one partition. It waits at the tip, and now and then seeks to any known offset. */
final class Reader {
  private static final int MAX_WAIT_MS = 300;

  /** A node may batch its wake-ups, but not for this long. */
  private static final int WAKE_UP_MS = 10;

  private final Clients clients;
  private final Errands errands;
  private final PartitionId partition;
  private long position;

  Reader(Clients clients, PartitionId partition) {
    this.clients = clients;
    this.partition = partition;
    errands = new Errands(clients);
  }

  /** One fetch. It reports whether the connection is worth keeping. */
  void fetch(Connection through, Consumer<Boolean> next) {
    Dice dice = clients.dice();
    if (dice.chance(0.1)) {
      long end = clients.checks().ends.known(partition);
      position = dice.nextBoolean() ? end : dice.nextLong(end + 1);
    }
    errands.read(
        through,
        partition,
        position,
        dice.spread(1, 20_000),
        answer -> {
          Status status = answer.map(Reading::status).orElse(Status.NO_LEADER);
          if (status == Status.OFFSET_OUT_OF_RANGE) {
            resetToEarliest(through, next);
          } else if (status != Status.OK) {
            next.accept(false);
          } else if (answer.orElseThrow().batches().isEmpty()) {
            waitAtTip(through, next);
          } else {
            Batch last = answer.orElseThrow().batches().getLast();
            position = last.getBaseOffset() + last.getCount();
            next.accept(true);
          }
        });
  }

  private void resetToEarliest(Connection through, Consumer<Boolean> next) {
    errands.barrier(
        through,
        partition,
        reply -> {
          reply.filter(Replies::isOk).ifPresent(bounds -> position = bounds.getStartOffset());
          next.accept(reply.isPresent());
        });
  }

  private void waitAtTip(Connection through, Consumer<Boolean> next) {
    through.<Boolean>ask(
        new About(partition, "wait", position),
        (server, done) -> new Wait(server.broker(), done).begin(),
        _ -> {},
        woken -> next.accept(woken.orElse(false)));
  }

  /** The server's side of a fetch that waits. It fails if records arrive without a wake-up. */
  private final class Wait implements Broker.Watcher {
    private final Broker broker;
    private final Consumer<Boolean> done;
    private Broker.@Nullable Watch watch;

    Wait(Broker broker, Consumer<Boolean> done) {
      this.broker = broker;
      this.done = done;
    }

    void begin() {
      long endBefore = broker.endOffset(partition);
      Scheduler scheduler = broker.scheduler();
      watch = broker.watch(partition, this);
      scheduler.after(
          MAX_WAIT_MS,
          () -> {
            if (watch != null && broker.endOffset(partition) > Math.max(endBefore, 0)) {
              scheduler.after(WAKE_UP_MS, this::demandWoken);
            } else {
              finish(false);
            }
          });
    }

    /** Consumers that keep up are served these, and never read the store. */
    @Override
    public void onBatch(Batch batch) {
      clients.realm().trace().count("client: batches shown to a watcher");
      // As on a client loop, it is seen only after the entry that brought it has been applied.
      broker.scheduler().soon(() -> clients.checks().shown(partition, batch));
    }

    @Override
    public void onBounds(long startOffset, long endOffset) {
      if (endOffset >= 0) {
        clients.checks().bounds(partition, startOffset, endOffset);
      }
      broker.scheduler().soon(() -> finish(true));
    }

    private void demandWoken() {
      if (watch != null) {
        throw new Violation(
            "WatchersAreWoken", partition + " grew unannounced on node " + broker.self().getId());
      }
    }

    private void finish(boolean woken) {
      if (watch != null) {
        watch.cancel();
        watch = null;
        done.accept(woken);
      }
    }
  }
}
