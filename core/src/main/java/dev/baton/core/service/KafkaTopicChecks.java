package dev.baton.core.service;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the answer to a write until an adopted Kafka has said that it still has the topic.
 *
 * <p>Kafka acknowledges a deletion, and a new topic of that name, before the catalog hears of
 * either. No lease can cover that, as Kafka would not wait for its end. So each write shares a
 * check that begins after it has come, and runs while it is being stored.
 */
final class KafkaTopicChecks {
  /** A producer without idempotence doubles the batches that it is told to repeat after this. */
  private static final long MAX_WAIT_MS = 10_000;

  /** A member's heartbeats wait behind its offsets, and the shortest session has 6 s. */
  private static final long MAX_OFFSET_WAIT_MS = 3_000;

  private static final long RETRY_MS = 100;

  /** Of all nodes together, as one thread of Kafka's controller answers them. */
  private static final int CHECKS_PER_MS = 2;

  private static final Reply UNCONFIRMED =
      Replies.of(Status.OUTCOME_UNKNOWN, "Kafka has not confirmed that the topic still exists");

  private static final Reply STALLED = Replies.of(Status.OVERLOADED, "Kafka does not answer");

  private static final class Check {
    final long sinceMs;
    final Set<Integer> topics = new TreeSet<>();
    final List<Runnable> waiting = new ArrayList<>();
    @Nullable Set<Integer> missing;

    Check(long sinceMs) {
      this.sinceMs = sinceMs;
    }

    void answer(int topic, Reply reply, Consumer<Reply> done) {
      if (missing == null) {
        waiting.add(() -> answer(topic, reply, done));
      } else {
        done.accept(missing.contains(topic) ? UNCONFIRMED : reply);
      }
    }
  }

  private final Host host;
  private final CatalogCopy catalog;
  private Set<Integer> doubted = Set.of();
  private @Nullable Check next;
  private boolean running;
  private boolean retryDue;
  private boolean stalled;

  KafkaTopicChecks(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  boolean areNeeded() {
    // Where Baton is only a client, Kafka's word deletes no topic whose writes Baton has taken.
    return Adoptions.mustBeAsked(catalog.adoptedKafka())
        && !Adoptions.isAsClient(catalog.adoptedKafka());
  }

  /** Whether its last check has failed. Checks then go on by themselves. */
  boolean doubts(int topic) {
    return doubted.contains(topic);
  }

  /** Call it as the write comes. The result takes the write's reply, on any stripe. */
  Consumer<Reply> guard(int topic, Consumer<Reply> done) {
    if (!areNeeded()) {
      return done;
    }
    Check check = include(topic);
    return reply -> host.stripes().onLoop(() -> check.answer(topic, reply, done));
  }

  /** The same for a commit or its read. Once one has waited in vain, others are refused at once. */
  void guardOffset(int topic, Consumer<Consumer<Reply>> call, Consumer<Reply> done) {
    if (!areNeeded()) {
      call.accept(done);
    } else if (stalled) {
      done.accept(STALLED);
    } else {
      call.accept(guard(topic, new OffsetWait(include(topic), done)));
    }
  }

  private final class OffsetWait implements Consumer<Reply> {
    private final Consumer<Reply> done;
    private final Scheduler.Timer timeout;
    private boolean gaveUp;

    OffsetWait(Check check, Consumer<Reply> done) {
      this.done = done;
      timeout = host.scheduler().after(MAX_OFFSET_WAIT_MS, () -> giveUpOn(check));
    }

    @Override
    public void accept(Reply reply) {
      if (!gaveUp) {
        timeout.cancel();
        done.accept(reply);
      }
    }

    private void giveUpOn(Check check) {
      if (check.missing == null) {
        gaveUp = true;
        stalled = true;
        done.accept(UNCONFIRMED);
      }
    }
  }

  private Check include(int topic) {
    if (next == null) {
      next = new Check(host.scheduler().nowMs());
    }
    Check check = next;
    check.topics.add(topic);
    if (!running) {
      running = true;
      host.scheduler().soon(this::startNext);
    }
    return check;
  }

  private void startNext() {
    Check check = next;
    next = null;
    running = check != null;
    if (check != null) {
      check.topics.addAll(doubted);
      ask(check);
    }
  }

  private void ask(Check check) {
    if (!areNeeded()) {
      finish(check, Optional.of(KafkaAnswer.getDefaultInstance()));
      return;
    }
    var question =
        KafkaQuestion.newBuilder()
            .setKind(KafkaQuestion.Kind.TOPICS_EXIST)
            .addAllTopics(check.topics);
    catalog.kafka().ask(question.build(), answer -> onAnswer(check, answer));
  }

  private void onAnswer(Check check, Optional<KafkaAnswer> answer) {
    if (answer.isPresent() || host.scheduler().nowMs() - check.sinceMs >= MAX_WAIT_MS) {
      finish(check, answer);
    } else {
      host.scheduler().after(RETRY_MS, () -> ask(check));
    }
  }

  private void finish(Check check, Optional<KafkaAnswer> answer) {
    Set<Integer> missing =
        answer.isPresent() ? new TreeSet<>(answer.get().getMissingTopicsList()) : check.topics;
    check.missing = missing;
    doubted = new TreeSet<>(missing);
    doubted.removeIf(topic -> catalog.topic(topic) == null);
    boolean isSilent = answer.isEmpty() && !doubted.isEmpty();
    stalled &= isSilent;
    report(isSilent);
    check.waiting.forEach(Runnable::run);
    if (!doubted.isEmpty() && !retryDue) {
      retryDue = true;
      host.scheduler().after(RETRY_MS, this::retryDoubted);
    }
    host.scheduler().after(host.directory().nodes().size() / CHECKS_PER_MS, this::startNext);
  }

  private void report(boolean waits) {
    NodeState own = host.directory().nodeState();
    if (waits != own.getWritesAwaitKafka()) {
      host.directory().setNodeState(own.toBuilder().setWritesAwaitKafka(waits));
      host.peers().announceNodeState();
    }
  }

  private void retryDoubted() {
    retryDue = false;
    doubted.forEach(this::include);
  }
}
