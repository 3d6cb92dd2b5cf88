package dev.baton.core.history;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.flow.Allowance;
import dev.baton.core.leg.Host;
import dev.baton.core.peer.ClusterLink;
import dev.baton.core.proto.HistoryReply;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps one kind of this node's reads from another cluster within the link's limit. */
final class LinkReads<T> {
  /** A read that waits holds memory that other consumers need. Its own will ask again. */
  private static final long MAX_WAIT_MS = 1_000;

  private final Host host;
  private final Function<ClusterLink, Allowance> kind;
  private final ToIntFunction<T> size;

  /** The answer to a read that has waited too long, or null if reads wait without end. */
  private final @Nullable T givenUp;

  /** A read is paid for in advance, or one allowance would let all of them go at once. */
  private long usualBytes;

  private LinkReads(
      Host host,
      Function<ClusterLink, Allowance> kind,
      ToIntFunction<T> size,
      @Nullable T givenUp) {
    this.kind = kind;
    this.size = size;
    this.givenUp = givenUp;
    this.host = host;
    usualBytes = host.scheduler().scale().ofTraffic(1 << 20);
  }

  static LinkReads<HistoryReply> forConsumers(Host host) {
    return new LinkReads<>(
        host,
        ClusterLink::reads,
        HistoryReply::getSerializedSize,
        HistoryReply.getDefaultInstance());
  }

  static LinkReads<PackedBatches> forCopies(Host host) {
    return new LinkReads<>(host, ClusterLink::copies, it -> it.bytes().remaining(), null);
  }

  /** An urgent read counts, but does not wait. */
  void read(int node, boolean urgent, Consumer<Consumer<T>> ask, Consumer<T> done) {
    ClusterLink link = host.peers().clusterLinks().with(node);
    if (link == null) {
      ask.accept(done);
      return;
    }
    Allowance allowance = kind.apply(link);
    Runnable start =
        () -> {
          long deposit = usualBytes;
          allowance.spend(deposit);
          ask.accept(
              reply -> {
                usualBytes = Math.max(size.applyAsInt(reply), usualBytes / 2);
                allowance.spend(size.applyAsInt(reply) - deposit);
                done.accept(reply);
              });
        };
    if (urgent || (allowance.room() > 0 && !allowance.isAwaited())) {
      start.run();
      return;
    }
    allowance.whenRoom(start);
    T nothing = givenUp;
    if (nothing == null) {
      return;
    }
    host.scheduler()
        .after(
            MAX_WAIT_MS,
            () -> {
              if (allowance.stopWaiting(start)) {
                done.accept(nothing);
              }
            });
  }
}
