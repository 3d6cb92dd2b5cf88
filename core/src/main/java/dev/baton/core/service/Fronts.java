package dev.baton.core.service;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Fetched;
import dev.baton.core.api.SourceKafka.Measured;
import dev.baton.core.api.SourceKafka.Merged;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;

/** What the fronted partitions that a node leads share: the way to Kafka, and their memory. */
final class Fronts {
  /** Before a call to Kafka that has failed is made again. */
  static final long RETRY_MS = 50;

  /** A lag or a failure is logged once it has lasted so long. */
  static final long LASTING_MS = 5_000;

  /** Each fetches about a megabyte, which then waits for its share of the background pace. */
  private static final int HISTORY_FETCHES = 16;

  /** Of the batches that are merged into one for Kafka. */
  static final int MAX_MERGED_BYTES = 256 << 10;

  static final Reply NO_ROOM = Replies.of(Status.OVERLOADED, "too many batches await Kafka");

  private static final Failed NOT_CONNECTED = new Failed("this node has not connected to Kafka");

  /** Bytes in memory. The limit may be passed by one batch, so that one of any size gets in. */
  static final class Memory {
    private final long limit;
    private long bytes;

    private Memory(long limit) {
      this.limit = limit;
    }

    boolean take(long more) {
      if (bytes >= limit) {
        return false;
      }
      bytes += more;
      return true;
    }

    void giveBack(long fewer) {
      bytes -= fewer;
    }
  }

  final Host host;
  final Calls calls;
  final Reader reader;
  final OutOfOrderBatches.Room gaps;

  /** Of clients' batches that are held or forwarded. */
  final Memory written;

  /** Of batches that were fetched near Kafka's end, and have yet to commit. */
  final Memory fetched;

  /** Of batches that have been read to be written back. */
  final Memory returning;

  private final CatalogCopy catalog;
  private final Broker broker;
  private final Queue<Consumer<Runnable>> awaitingTurns = new ArrayDeque<>();
  private int freeTurns;

  Fronts(
      Host host,
      Calls calls,
      Reader reader,
      CatalogCopy catalog,
      Broker broker,
      OutOfOrderBatches.Room gaps) {
    this.host = host;
    this.calls = calls;
    this.reader = reader;
    this.catalog = catalog;
    this.broker = broker;
    this.gaps = gaps;
    long limit = host.memory().limit(HeapShare.FRONTED_BATCHES);
    written = new Memory(host.scheduler().scale().ofTraffic(limit));
    fetched = new Memory(host.scheduler().scale().ofTraffic(limit));
    returning = new Memory(host.scheduler().scale().ofTraffic(limit));
    freeTurns = host.scheduler().scale().ofPartitions(HISTORY_FETCHES);
  }

  long nowMs() {
    return host.scheduler().nowMs();
  }

  /** Empty for a moment after the node's start. */
  OptionalLong nextProducerId() {
    return broker.nextProducerId();
  }

  /** Makes the call, or else fails it later. */
  void ask(Consumer<SourceKafka> call, Consumer<? super Failed> failed) {
    SourceKafka kafka = catalog.source();
    if (kafka == null) {
      host.scheduler().after(RETRY_MS, () -> failed.accept(NOT_CONNECTED));
    } else {
      call.accept(kafka);
    }
  }

  /** The answer may come at once. */
  void merge(List<ByteString> batches, Consumer<Merged> done) {
    SourceKafka kafka = catalog.source();
    if (kafka == null || batches.size() == 1) {
      done.accept(new Merged(batches.getFirst(), 1));
    } else {
      kafka.merge(batches, done);
    }
  }

  void append(PartitionId partition, ByteString batch, Consumer<Appended> done) {
    ask(kafka -> kafka.append(partition, batch, done), done);
  }

  void fetch(PartitionId partition, long offset, int lastEpoch, Consumer<Fetched> done) {
    ask(kafka -> kafka.fetch(partition, offset, lastEpoch, done), done);
  }

  void end(PartitionId partition, Consumer<Measured> done) {
    ask(kafka -> kafka.end(partition, done), done);
  }

  void endOfEpoch(PartitionId partition, int epoch, Consumer<Measured> done) {
    ask(kafka -> kafka.endOfEpoch(partition, epoch, done), done);
  }

  boolean logsForwards() {
    return host.directory().nodeState().getFeatureLevel() >= FeatureLevel.LOGGED_FORWARDS;
  }

  /** Only once Kafka has answered. */
  long quietMs() {
    return requireNonNull(catalog.source()).quietMs();
  }

  /** Starts a fetch of history in its turn, and gives it what ends the turn. */
  void inTurn(Consumer<Runnable> fetch) {
    if (freeTurns == 0) {
      awaitingTurns.add(fetch);
    } else {
      freeTurns--;
      fetch.accept(this::endTurn);
    }
  }

  private void endTurn() {
    Consumer<Runnable> next = awaitingTurns.poll();
    if (next == null) {
      freeTurns++;
    } else {
      host.scheduler().soon(() -> next.accept(this::endTurn));
    }
  }
}
