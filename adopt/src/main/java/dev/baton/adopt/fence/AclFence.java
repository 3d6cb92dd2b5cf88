package dev.baton.adopt.fence;

import dev.baton.core.api.WriterFence;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.AclRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link AclChanges}, in rounds. Each reads the ACLs at every broker, records its changes in
 * the catalog, and only then sends them. The rules are numbered as in journal/fencing-a-source.md.
 */
final class AclFence implements WriterFence {
  /** Far longer than a request to Kafka, or a view of it, is good for (W6). */
  static final long LINGER_MS = 60_000;

  private static final long TICK_MS = 200;
  private static final long IDLE_MS = 5_000;
  private static final int MAX_CHANGES_IN_A_ROUND = 1_000;

  /** Every node keeps the record in memory, at about 200 bytes for each. */
  private static final int MAX_ENTRIES = 200_000;

  private static final String WORD = "; or stop its direct writers, and add --accept clients";

  /** The catalog and Kafka. Futures complete on the protocol loop. */
  interface Sides {
    boolean isInCharge();

    AclRecord record();

    /** Completes once {@link #record} shows the outcome. */
    CompletableFuture<?> change(AclRecord.Change change);

    /** Those that either side has. */
    Set<String> topics();

    AclChanges.Login login();

    /** Ceases to be equal when the catalog or Kafka's ACLs have changed. */
    Object stamp();

    /** The ACLs of topics, as each running broker has them. */
    CompletableFuture<List<Set<Acl>>> describe();

    CompletableFuture<?> create(List<Acl> acls);

    CompletableFuture<?> delete(List<Acl> acls);
  }

  /** What all brokers showed, and the topics that the catalog had closed by then. */
  private record Finding(Set<String> closed, AclChanges changes) {}

  private final Sides sides;
  private final Scheduler scheduler;
  private final RandomGenerator random;

  /** By topic, whether it is to be closed, where the record says otherwise. */
  private final Map<String, Boolean> wishes = new HashMap<>();

  private final Map<Acl, Long> needlessSinceMs = new HashMap<>();
  private AclRecord indexed = AclRecord.getDefaultInstance();
  private Set<String> recorded = Set.of();
  private @Nullable Finding finding;
  private @Nullable Object lastStamp;
  private long idleUntilMs = Long.MIN_VALUE;
  private String trouble = "";

  /** Why Kafka lets Baton change no ACL. */
  private Optional<String> refusal = Optional.empty();

  private boolean isStopped;

  AclFence(Sides sides, Scheduler scheduler, RandomGenerator random) {
    this.sides = sides;
    this.scheduler = scheduler;
    this.random = random;
    scheduler.soon(this::tick);
  }

  void stop() {
    isStopped = true;
  }

  @Override
  public Optional<String> close(String topic, boolean onOperatorsWord) {
    Finding found = wish(topic, true);
    Optional<String> undecided =
        found == null ? Optional.empty() : found.changes().undecided(topic);
    if (found != null && undecided.isEmpty() && found.changes().isSettled(topic)) {
      return Optional.empty();
    }
    Optional<String> cause = undecided.or(() -> refusal);
    return cause.isPresent()
        ? cause.filter(_ -> !onOperatorsWord).map(it -> "ACLs cannot fence it, as " + it + WORD)
        : Optional.of("Kafka's ACLs are being changed to keep direct writers out" + trouble);
  }

  @Override
  public Optional<String> open(String topic) {
    Finding found = wish(topic, false);
    AclRecord record = sides.record();
    boolean isUntouched = record.getAddedCount() + record.getSetAsideCount() == 0;
    return (isUntouched && !recorded.contains(topic))
            || (found != null && found.changes().isSettled(topic))
        ? Optional.empty()
        : Optional.of("its ACLs on Kafka are being restored" + trouble);
  }

  /** Returns the last finding, if that was made for this wish. */
  private @Nullable Finding wish(String topic, boolean closed) {
    if (recorded().contains(topic) != closed) {
      wishes.put(topic, closed);
      return null;
    }
    wishes.remove(topic);
    return finding != null && finding.closed().contains(topic) == closed ? finding : null;
  }

  private Set<String> recorded() {
    AclRecord record = sides.record();
    if (record.getVersion() != indexed.getVersion()) {
      indexed = record;
      recorded = Set.copyOf(record.getClosedTopicsList());
    }
    return recorded;
  }

  private void tick() {
    if (isStopped) {
      return;
    } else if (!sides.isInCharge()) {
      finding = null;
      wishes.clear();
      needlessSinceMs.clear();
      idleUntilMs = Long.MIN_VALUE;
    } else if (isRoundDue()) {
      lastStamp = sides.stamp();
      var _ = sides.describe().thenCompose(this::act).whenComplete((_, failure) -> end(failure));
      return;
    }
    scheduler.after(TICK_MS, this::tick);
  }

  private boolean isRoundDue() {
    AclRecord record = sides.record();
    boolean hasEntries =
        record.getClosedTopicsCount() + record.getAddedCount() + record.getSetAsideCount() > 0;
    boolean hasNews = !wishes.isEmpty() || !sides.stamp().equals(lastStamp);
    return (hasEntries || !wishes.isEmpty())
        && (scheduler.nowMs() >= idleUntilMs || (hasNews && refusal.isEmpty()));
  }

  private void end(@Nullable Throwable failure) {
    Throwable cause = failure == null ? null : Errors.maybeUnwrapException(failure);
    trouble = cause == null ? "" : ": " + cause.getMessage();
    if (cause instanceof SecurityDisabledException) {
      refusal = Optional.of("Kafka has no authorizer");
    } else if (cause instanceof ClusterAuthorizationException) {
      refusal = Optional.of("Baton's user lacks Alter on the cluster");
    } else if (cause == null) {
      refusal = Optional.empty();
    }
    if (cause != null) {
      idleUntilMs = scheduler.nowMs() + (refusal.isPresent() ? IDLE_MS : TICK_MS);
    }
    scheduler.after(TICK_MS, this::tick);
  }

  private CompletableFuture<?> act(List<Set<Acl>> byBroker) {
    if (byBroker.stream().distinct().count() != 1) {
      throw new IllegalStateException("Kafka's brokers differ on them"); // W3 and W4
    }
    AclRecord record = sides.record();
    Set<String> topics = sides.topics();
    var closed = new HashSet<>(recorded());
    wishes.forEach((topic, isClosed) -> mark(closed, topic, isClosed));
    wishes.clear();
    closed.retainAll(topics);
    var changes = new AclChanges(byBroker.getFirst(), record, closed, topics, sides.login());
    boolean adds = !changes.additions().isEmpty();
    List<Acl> batch =
        (adds ? changes.additions() : changes.deletions())
            .stream().limit(MAX_CHANGES_IN_A_ROUND).toList();
    AclRecord.Builder enter = changes.entriesFor(batch).addAllSetAside(changes.unrecorded(record));
    AclRecord.Builder strike = lingeredOut(record, changes);
    closed.stream().filter(it -> !recorded.contains(it)).forEach(enter::addClosedTopics);
    recorded.stream().filter(it -> !closed.contains(it)).forEach(strike::addClosedTopics);
    if (enter.getAddedCount() > 0 && record.getAddedCount() >= MAX_ENTRIES) {
      throw new IllegalStateException("Baton adds at most " + MAX_ENTRIES);
    }
    idleUntilMs = scheduler.nowMs() + (batch.isEmpty() ? IDLE_MS : 0);
    if (batch.isEmpty()
        && enter.build().getSerializedSize() == 0
        && strike.build().getSerializedSize() == 0) {
      finding = new Finding(closed, changes);
      return CompletableFuture.completedFuture(null);
    }
    long id = random.nextLong();
    var change = AclRecord.Change.newBuilder().setSeenVersion(record.getVersion()).setId(id);
    return sides
        .change(change.setEnter(enter).setStrike(strike).build())
        .thenCompose(
            _ -> {
              if (sides.record().getLastChange() != id || isStopped) {
                throw new IllegalStateException("another node has taken over"); // W1 and W5
              }
              finding = new Finding(closed, changes);
              return batch.isEmpty()
                  ? CompletableFuture.completedFuture(null)
                  : (adds ? sides.create(batch) : sides.delete(batch)).thenApply(_ -> null);
            });
  }

  private static void mark(Set<String> closed, String topic, boolean isClosed) {
    if (isClosed) {
      closed.add(topic);
    } else {
      closed.remove(topic);
    }
  }

  private AclRecord.Builder lingeredOut(AclRecord record, AclChanges changes) {
    long nowMs = scheduler.nowMs();
    needlessSinceMs.keySet().removeIf(it -> !changes.isNeedless(it));
    var gone = new ArrayList<Acl>();
    Stream.concat(record.getAddedList().stream(), record.getSetAsideList().stream())
        .filter(changes::isNeedless)
        .filter(it -> nowMs - needlessSinceMs.computeIfAbsent(it, _ -> nowMs) >= LINGER_MS)
        .limit(MAX_CHANGES_IN_A_ROUND)
        .forEach(gone::add);
    gone.forEach(needlessSinceMs::remove);
    return AclRecord.newBuilder().addAllAdded(gone).addAllSetAside(gone);
  }
}
