package dev.baton.core.service;

import dev.baton.core.call.Service;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.CompareWithKafka;
import dev.baton.core.model.BarrierRequest.ReadKafkaToEnd;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands before the {@link DataService} of a partition that is adopted with a client's credentials.
 * It runs the part that the phase needs, and changes the side that gives the offsets.
 *
 * <pre>
 * SHADOWING   FrontCopy imports, and its Forwarder takes the writes
 * ADOPTED     the DataService takes them, and WriteBack sends them on until the release. It reads
 *             Kafka until that is retired
 * </pre>
 *
 * A <b>switch</b> is a cut or a return. It holds new batches, awaits the answers to all others,
 * waits until both logs end alike, and logs one entry. Before that entry it is only in memory.
 */
final class FrontService implements Service {
  /** A switch that has not proposed its entry by then is given up. */
  static final long MAX_SWITCH_MS = 1_500;

  /** So that a switch that keeps failing leaves writes open most of the time. */
  private static final long SWITCH_AGAIN_MS = 5_000;

  /** Unless forwarded batches are logged, one of the last leader's may be on its way to Kafka. */
  private static final long SETTLE_MS = 2_000;

  private static final Reply NOT_COPIED =
      Replies.of(Status.NOT_YET, "the partition has yet to be copied from Kafka");

  private static final Reply NOT_COMPARED =
      Replies.of(Status.NOT_YET, "its leader has not read Kafka's log to the end");

  private static final Reply HAS_ALL = Reply.newBuilder().setReadKafkaToEnd(true).build();

  private static final Reply CANNOT_GO_BACK =
      Replies.refused(
          "a partition takes no transactions or scheduled messages until it has left Kafka for"
              + " good: run `baton move release` first");

  private static final Reply KAFKA_WOULD_KEEP =
      Replies.refused(
          "Kafka would keep those records, and serve them if Baton is left: run `baton move"
              + " release` first");

  private record Held(Request request, Consumer<Reply> done) {}

  private record Forwarding(FrontCopy copy, NumberedBatches numbered) {}

  /** One of Kafka's leader epochs, and the end of a batch that has it. */
  private record KafkaEpoch(int number, long seenAt) {
    static KafkaEpoch lastOf(ImportState copy) {
      if (copy.hasSameEpoch()) {
        return new KafkaEpoch(copy.getSameEpoch(), copy.getSameTo());
      }
      return copy.hasWrittenBack()
          ? new KafkaEpoch(copy.getWrittenBack().getLastEpoch(), copy.getWrittenBack().getOffset())
          : new KafkaEpoch(Adoptions.lastEpoch(copy), copy.getCopiedTo());
    }
  }

  private static final class Switch {
    boolean hasAsked;
    boolean isProposed;
  }

  private final FrontedPartition partition;
  private final Service data;
  private final List<Held> held = new ArrayList<>();
  private @Nullable Forwarding forwarding;
  private @Nullable WriteBack writeBack;
  private @Nullable Switch underWay;
  private long switchAtMs;

  /** The last, as this term first saw it. The state does not say where it began. */
  private @Nullable KafkaEpoch kafkaEpoch;

  /** The batches that have been passed on, and have no answer. */
  private int writing;

  private boolean isOpen;
  private boolean hasEnded;

  FrontService(FrontedPartition partition, Service data) {
    this.partition = partition;
    this.data = data;
    switchAtMs = partition.node().nowMs() + SETTLE_MS;
    // An Adopt or a Return may be among the entries that the term has inherited.
    partition.term().whenOpen(() -> partition.scheduler().soon(this::open));
    partition.term().whenEnded(this::end);
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    Entry write = request.getWrite();
    if (write.hasUpstream()) {
      partition
          .steps()
          .admit(write.getUpstream(), done.andThen(_ -> partition.scheduler().soon(this::review)));
    } else if (BarrierRequest.of(request) instanceof CompareWithKafka) {
      compare(request, done);
    } else if (BarrierRequest.of(request) instanceof ReadKafkaToEnd) {
      readKafkaToEnd(request, done);
    } else if (request.hasBarrier()) {
      data.handle(request, bounds -> done.accept(withOpenEnd(bounds)));
    } else if (!needsWriter(request)) {
      data.handle(request, done);
    } else if (isOpen && underWay == null) {
      serve(request, done);
    } else if (partition.node().written.take(request.getSerializedSize())) {
      held.add(new Held(request, done));
    } else {
      done.accept(Fronts.NO_ROOM);
    }
  }

  @Override
  public boolean takesForked(Request request) {
    return isOpen && underWay == null && isReleased() && data.takesForked(request);
  }

  private static boolean needsWriter(Request request) {
    Entry write = request.getWrite();
    return write.hasRecords()
        || write.hasBegin()
        || write.hasMarker()
        || write.getTrim().getBeforeOffset() > 0
        || request.hasFindRetry();
  }

  private boolean isReleased() {
    return !Adoptions.isUnreleased(partition.replica().route());
  }

  private void serve(Request request, Consumer<Reply> done) {
    Entry write = request.getWrite();
    if (isReleased()) {
      data.handle(request, done);
    } else if (write.hasBegin() || write.hasMarker()) {
      // A refusal would only be retried. The transaction's batch gets one that its user sees.
      done.accept(Reply.newBuilder().setEndedEmpty(write.hasMarker()).build());
    } else if (UpstreamService.cannotGoBack(write)) {
      done.accept(CANNOT_GO_BACK);
    } else if (writeBack != null) {
      serveHeld(request, done);
    } else if (write.hasTrim()) {
      done.accept(Replies.refused("until the partition's cut, delete its records on Kafka"));
    } else if (forwarding == null || !partition.upstream().getCaughtUp()) {
      String fault = partition.upstream().getFault();
      done.accept(fault.isEmpty() ? NOT_COPIED : Replies.of(Status.NOT_YET, fault));
    } else if (request.hasFindRetry()) {
      forwarding.copy().forwarder().findRetry(request, done);
    } else if (write.getRecords().hasProducerId()) {
      forwarding.copy().forwarder().forward(write.getRecords(), counted(done));
    } else {
      forwarding.numbered().forward(write.getRecords(), counted(done));
    }
  }

  private void serveHeld(Request request, Consumer<Reply> done) {
    if (Requests.isProduce(request)) {
      data.handle(request, counted(done));
    } else if (request.getWrite().hasTrim() && !partition.upstream().getDiverged()) {
      done.accept(KAFKA_WOULD_KEEP);
    } else {
      data.handle(request, done);
    }
  }

  /** A group on Kafka may have read a batch that this leader has yet to find there. */
  private void compare(Request barrier, Consumer<Reply> done) {
    Consumer<Supplier<Reply>> answer =
        verdict -> data.handle(barrier, Replies.then(_ -> done.accept(verdict.get()), done));
    Consumer<Boolean> ifSame =
        isSame -> {
          if (sameTo().isPresent()) {
            compare(barrier, done);
          } else {
            answer.accept(() -> isSame && sameTo().isEmpty() ? comparison().build() : NOT_COMPARED);
          }
        };
    Optional<Long> sameTo = sameTo();
    if (sameTo.isPresent()) {
      partition.keptOf(
          sameTo.get(),
          isReleased() ? -1 : followKafkasEpoch().number(),
          kept -> answer.accept(() -> kept.isEmpty() ? NOT_COMPARED : sameTo(kept.getAsLong())));
    } else if (!isOpen) {
      ifSame.accept(false);
    } else if (writeBack != null) {
      writeBack.confirm(ifSame);
    } else if (forwarding != null && forwarding.copy().keepsUp()) {
      forwarding.copy().confirm(ifSame);
    } else {
      // The copy is behind, and will have all that Kafka has now before any cut.
      ifSame.accept(
          underWay == null && partition.upstream().getPhase() == Upstream.Phase.SHADOWING);
    }
  }

  private Reply.Builder comparison() {
    KafkaEpoch last = followKafkasEpoch();
    return last.number() >= 0 && Routes.isOnKafka(partition.replica().route())
        ? Reply.newBuilder()
            .setKafkaEpoch(last.number())
            .setKafkaEpochFrom(last.number() == 0 ? 0 : last.seenAt())
            .setOffset(partition.data().copiedTo())
        : Reply.newBuilder();
  }

  private KafkaEpoch followKafkasEpoch() {
    KafkaEpoch logged = KafkaEpoch.lastOf(partition.data().imports());
    if (kafkaEpoch == null || kafkaEpoch.number() != logged.number()) {
      kafkaEpoch = logged;
    }
    return kafkaEpoch;
  }

  /** A commit before the log's start would make its consumer reset, by default to the end. */
  private Reply sameTo(long offset) {
    return comparison().setSameTo(Math.max(offset, partition.data().startOffset())).build();
  }

  /** How far the two logs were last known to be the same, if they will never be for longer. */
  private Optional<Long> sameTo() {
    ImportState copy = partition.data().imports();
    if (copy.hasSameTo()) {
      return Optional.of(copy.getSameTo());
    } else if (isReleased()) {
      return Optional.of(copy.getWrittenBack().getOffset());
    }
    return Optional.of(copy.getCopiedTo())
        .filter(_ -> partition.upstream().getPhase() == Upstream.Phase.BROKEN);
  }

  /** Proves that Baton has every record that Kafka had when the request came. */
  private void readKafkaToEnd(Request barrier, Consumer<Reply> done) {
    Consumer<Optional<String>> answer =
        obstacle -> data.handle(barrier, Replies.then(_ -> done.accept(proof(obstacle)), done));
    if (writeBack == null || partition.upstream().getLacksDirectWrites()) {
      answer.accept(Optional.of("the partition is changing leader or side"));
    } else {
      writeBack.readToEnd(answer);
    }
  }

  private Reply proof(Optional<String> obstacle) {
    return partition.upstream().getLacksDirectWrites()
        ? Replies.refused(partition.upstream().getFault())
        : obstacle.map(it -> Replies.of(Status.NOT_YET, it)).orElse(HAS_ALL);
  }

  private Consumer<Reply> counted(Consumer<Reply> done) {
    writing++;
    return reply -> {
      done.accept(reply);
      partition.node().host.stripes().onLoop(() -> partition.scheduler().soon(this::onAnswered));
    };
  }

  private void onAnswered() {
    writing--;
    if (writeBack != null) {
      writeBack.onAppended();
    }
    advanceSwitch();
  }

  /**
   * Kafka's log is ahead of the copy, so no offset may be called out of range. A copy that is far
   * behind would give a new consumer an old end.
   */
  private Reply withOpenEnd(Reply bounds) {
    Upstream upstream = partition.upstream();
    return Replies.isOk(bounds) && Routes.isOnKafka(partition.replica().route())
        ? bounds.toBuilder()
            .setNextOffset(Long.MAX_VALUE)
            .setLedByKafka(
                upstream.getPhase() == Upstream.Phase.SHADOWING && !upstream.getCaughtUp())
            .build()
        : bounds;
  }

  private void open() {
    isOpen = true;
    review();
    releaseHeld();
  }

  private void end() {
    hasEnded = true;
    underWay = null;
    followPhase();
    takeHeld().forEach(it -> it.done().accept(Replies.of(Status.NO_LEADER)));
  }

  private void review() {
    if (!isOpen) {
      return;
    }
    followPhase();
    boolean isReady =
        forwarding != null
            ? forwarding.copy().isReadyForCut()
            : writeBack != null && writeBack.isReadyForReturn();
    if (isReady && underWay == null && partition.node().nowMs() >= switchAtMs) {
      var begun = new Switch();
      underWay = begun;
      partition.scheduler().after(MAX_SWITCH_MS, () -> giveUp(begun));
      advanceSwitch();
    }
  }

  private void followPhase() {
    Upstream upstream = partition.upstream();
    boolean forwards =
        !hasEnded && upstream.getPhase() == Upstream.Phase.SHADOWING && upstream.hasWish();
    boolean writesBack = !hasEnded && Adoptions.watchesKafka(partition.replica().route());
    if (forwarding != null && !forwards) {
      Forwarding ended = forwarding;
      forwarding = null;
      ended.numbered().stop();
      ended.copy().stop();
    }
    if (writeBack != null && !writesBack) {
      writeBack.stop();
      writeBack = null;
    }
    if (forwarding == null && forwards) {
      var copy = new FrontCopy(partition, data, this::review);
      forwarding = new Forwarding(copy, new NumberedBatches(partition, copy.forwarder()));
      copy.start();
    }
    if (writeBack == null && writesBack) {
      writeBack = new WriteBack(partition, this::review);
      writeBack.start();
    }
    if (!hasEnded) {
      followKafkasEpoch();
    }
  }

  private void advanceSwitch() {
    Switch begun = underWay;
    if (begun == null || begun.hasAsked || writing > 0) {
      return;
    }
    begun.hasAsked = true;
    Consumer<Optional<FrontChange.Builder>> finish =
        entry -> entry.ifPresentOrElse(it -> propose(begun, it), () -> giveUp(begun));
    if (forwarding != null) {
      forwarding.copy().prepareCut(finish);
    } else if (writeBack != null) {
      writeBack.prepareReturn(finish);
    }
  }

  private void propose(Switch begun, FrontChange.Builder entry) {
    if (begun.equals(underWay)) {
      begun.isProposed = true;
      partition.log(UpstreamChange.newBuilder().setFront(entry), it -> finish(Replies.isOk(it)));
    }
  }

  private void giveUp(Switch begun) {
    if (begun.equals(underWay) && !begun.isProposed) {
      finish(false);
    }
  }

  private void finish(boolean hasSwitched) {
    underWay = null;
    switchAtMs = partition.node().nowMs() + (hasSwitched ? 0 : SWITCH_AGAIN_MS);
    followPhase();
    releaseHeld();
  }

  private void releaseHeld() {
    if (underWay == null) {
      takeHeld().forEach(it -> serve(it.request(), it.done()));
    }
  }

  private List<Held> takeHeld() {
    List<Held> all = List.copyOf(held);
    held.clear();
    all.forEach(it -> partition.node().written.giveBack(it.request().getSerializedSize()));
    return all;
  }
}
