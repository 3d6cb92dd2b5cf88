package dev.baton.sim.adoption;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.About;
import dev.baton.sim.client.Connection;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Timeline;
import dev.baton.sim.world.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A producer that has been pointed at Baton. An idempotent one has up to five batches in flight,
 * and sends them again through any node until they are acknowledged. A plain one sends each batch
 * once, so only Baton could store it twice or out of order.
 */
public final class Writer {
  private static final int IN_FLIGHT = 5;

  /** librdkafka allows a million. */
  private static final int PLAIN_IN_FLIGHT = 1_000;

  private static final int RETRY_MS = 50;

  /** Longer than Baton holds a batch for Kafka. */
  private static final int PLAIN_TIMEOUT_MS = 30_000;

  private static final class Sent {
    final Tag tag;
    final long sinceMs;
    int sequence;
    int epoch;
    boolean isInFlight;

    /** As a port would note it: the writer has heard of the refusal in this entry, and goes on. */
    long sentAfterIndex;

    Sent(Tag tag, long sinceMs) {
      this.tag = tag;
      this.sinceMs = sinceMs;
    }
  }

  private final Adoption stage;
  private final Timeline timeline;
  private final PartitionId partition;
  private final OneLogAcrossBoth checks;
  private final Dice dice;
  private final long producerId;
  private final List<Sent> unanswered = new ArrayList<>();
  private final Map<Integer, Long> offsets = new TreeMap<>();
  private final List<Reply> failures = new ArrayList<>();
  private @Nullable Connection connection;
  private @Nullable Incarnation server;
  private @Nullable Machine fixedNode;

  /** A plain writer counts as another once it has lost its connection, as its order ends there. */
  private int name;

  private int numbers;
  private int epoch;
  private int nextSequence;
  private long longestWaitMs;
  private boolean isSteady;

  Writer(Adoption stage, PartitionId partition, long producerId, Dice dice) {
    this.stage = stage;
    this.timeline = stage.realm().timeline();
    this.partition = partition;
    this.checks = stage.checks(partition);
    this.producerId = producerId;
    this.dice = dice;
    name = stage.nextWriter();
    if (isIdempotent()) {
      checks.isIdempotent(name);
    }
  }

  /** Sends through this node from now on. */
  public Writer through(Machine node) {
    fixedNode = node;
    connection = null;
    return this;
  }

  /** Gives the batch's number. */
  public int write() {
    var batch = new Sent(new Tag(name, numbers, dice.between(1, 3)), timeline.nowMs());
    number(batch);
    unanswered.add(batch);
    sendSome();
    return numbers++;
  }

  /** Writes at random times until {@link #stop}. */
  public Writer writeEvery(int meanMs) {
    isSteady = true;
    writeLater(meanMs);
    return this;
  }

  public void stop() {
    isSteady = false;
  }

  public boolean isDrained() {
    return unanswered.isEmpty();
  }

  /** Of the acknowledged batches, by their numbers. */
  public Map<Integer, Long> offsets() {
    return offsets;
  }

  /** The answers that were no acknowledgements. */
  public List<Reply> failures() {
    return failures;
  }

  public long longestWaitMs() {
    return longestWaitMs;
  }

  @Override
  public String toString() {
    return "writer %d awaits %s, and last heard %s"
        .formatted(
            name,
            unanswered.stream().map(it -> it.tag).limit(IN_FLIGHT).toList(),
            failures.isEmpty() ? "no error" : Trace.text(failures.getLast()));
  }

  private boolean isIdempotent() {
    return producerId >= 0;
  }

  private int inFlight() {
    return isIdempotent() ? IN_FLIGHT : PLAIN_IN_FLIGHT;
  }

  private void number(Sent batch) {
    batch.epoch = epoch;
    batch.sequence = nextSequence;
    nextSequence += batch.tag.count();
  }

  private void writeLater(int meanMs) {
    timeline.afterMicros(
        dice.between(0, 2_000 * meanMs),
        () -> {
          if (isSteady) {
            if (unanswered.size() < 2 * inFlight()) {
              write();
            }
            writeLater(meanMs);
          }
        });
  }

  private void sendSome() {
    if (connection == null || !requireNonNull(server).isAlive()) {
      List<Incarnation> serving =
          stage.realm().serving().stream()
              .filter(it -> fixedNode == null || it.machine().equals(fixedNode))
              .toList();
      if (serving.isEmpty()) {
        timeline.afterMs(RETRY_MS, this::sendSome);
        return;
      }
      if (!isIdempotent() && server != null) {
        rename();
      }
      server = dice.pick(serving);
      connection =
          isIdempotent()
              ? stage.clients().connectTo(server)
              : stage.clients().connectTo(server, PLAIN_TIMEOUT_MS);
    }
    Connection through = connection;
    unanswered.stream()
        .limit(inFlight())
        .filter(it -> !it.isInFlight)
        .toList()
        .forEach(it -> send(through, it));
  }

  private void rename() {
    name = stage.nextWriter();
    unanswered.clear();
  }

  private void send(Connection through, Sent batch) {
    batch.isInFlight = true;
    ByteString payload =
        isIdempotent()
            ? batch.tag.payload(producerId, batch.epoch, batch.sequence)
            : batch.tag.payload(-1, -1, -1);
    Records.Builder records =
        Records.newBuilder()
            .setCount(batch.tag.count())
            .setMaxTimestamp(stage.realm().wallClockMs())
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload));
    if (isIdempotent()) {
      records
          .setProducerId(producerId)
          .setProducerEpoch(batch.epoch)
          .setFirstSequence(batch.sequence)
          .setSentAfterIndex(batch.sentAfterIndex)
          .setFingerprint(batch.tag.fingerprint());
    }
    int sentInEpoch = batch.epoch;
    through.call(
        partition,
        new About(partition, "write", batch.tag),
        Requests.write(Entry.newBuilder().setRecords(records)),
        reply -> judge(batch.tag, reply),
        answer -> {
          if (batch.epoch == sentInEpoch) {
            onAnswer(through, batch, answer);
          }
        });
  }

  private void judge(Tag tag, Reply reply) {
    if (Replies.isOk(reply)) {
      checks.acknowledged(tag, reply.getOffset());
    } else if (!isIdempotent()
        && (reply.getStatus() == Status.REFUSED || Replies.hadNoEffect(reply))) {
      checks.refused(tag);
    }
  }

  private void onAnswer(Connection through, Sent batch, Optional<Reply> answer) {
    Status status = answer.map(Reply::getStatus).orElse(Status.OUTCOME_UNKNOWN);
    if (status == Status.OK) {
      offsets.put(batch.tag.number(), answer.orElseThrow().getOffset());
      longestWaitMs = Math.max(longestWaitMs, timeline.nowMs() - batch.sinceMs);
    } else {
      failures.add(answer.orElse(Replies.of(status)));
    }
    if (answer.isEmpty() && through.equals(connection)) {
      connection = null;
    }
    if (status == Status.OK || !isIdempotent()) {
      unanswered.remove(batch);
      sendSome();
    } else if (status == Status.REFUSED) {
      checks.refused(batch.tag);
      startEpochAfter(batch);
    } else {
      batch.sentAfterIndex = answer.map(Reply::getRefusedAtIndex).orElse(0L);
      connection = dice.chance(0.3) ? null : connection;
      timeline.afterMs(RETRY_MS, () -> retry(batch, batch.epoch));
    }
  }

  private void retry(Sent batch, int inEpoch) {
    batch.isInFlight &= batch.epoch != inEpoch;
    sendSome();
  }

  /** As Java does, once the batches before the refused one have their answers. */
  private void startEpochAfter(Sent refused) {
    if (unanswered.indexOf(refused) > 0) {
      timeline.afterMs(RETRY_MS, () -> startEpochAfter(refused));
    } else if (unanswered.remove(refused)) {
      epoch++;
      nextSequence = 0;
      for (Sent later : unanswered) {
        number(later);
        later.isInFlight = false;
      }
      sendSome();
    }
  }
}
