package dev.baton.kafka.fetch;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.rejoin.FetchPauses;
import dev.baton.kafka.wire.Client;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Cuts long polls short on a node that has just taken partitions over, and for members that are
 * about to rejoin their groups.
 *
 * <p>A consumer has one fetch in flight to each broker. When it is sent here for a partition, it
 * cannot ask for it until its last fetch here returns, which takes up to {@code fetch.max.wait.ms}.
 * We cannot tell which consumers those are, but the ones that read the same topic are likeliest.
 *
 * <p>kafkajs and kafka-go rejoin only once all their fetches have returned, and drop what those
 * bring. Where they have no commit, they can skip each record that comes in that time.
 */
final class WaitingPolls {
  /** Covers the time in which the old leader sends its consumers on, and they arrive. */
  private static final long ARRIVAL_MS = 1_500;

  private static final long SAME_TOPIC_WAIT_MS = 25;
  private static final long OTHER_TOPIC_WAIT_MS = 150;

  /** Each poll that is cut short comes straight back, so many of them are given longer. */
  private static final int OTHER_TOPIC_POLLS_PER_SECOND = 500;

  private static final long PAUSED_WAIT_MS = 100;

  private final Scheduler scheduler;
  private final Predicate<Client> isPaused;

  /** Each connection's, which come and go without this class being told. */
  private final IdentityHashMap<List<LongPoll>, Client> byConnection = new IdentityHashMap<>();

  private final Map<Integer, Long> gainedAtMsByTopic = new HashMap<>();

  private long pausesUntilMs;
  private boolean endsPaused;

  WaitingPolls(Scheduler scheduler, Predicate<Client> isPaused) {
    this.scheduler = scheduler;
    this.isPaused = isPaused;
  }

  void add(Client client, List<LongPoll> polls) {
    byConnection.put(polls, client);
  }

  void remove(List<LongPoll> polls) {
    byConnection.remove(polls);
  }

  void gained(int topic) {
    if (gainedAtMsByTopic.isEmpty()) {
      scheduler.after(SAME_TOPIC_WAIT_MS * scheduler.scale().crowding(), this::hurry);
    }
    gainedAtMsByTopic.put(topic, scheduler.nowMs());
  }

  /** See {@link FetchPauses}. */
  void paused() {
    pausesUntilMs = scheduler.nowMs() + FetchPauses.PAUSE_MS;
    if (!endsPaused) {
      endPaused();
    }
  }

  private void endPaused() {
    byConnection.forEach(
        (polls, client) -> {
          if (!polls.isEmpty() && isPaused.test(client)) {
            polls.forEach(LongPoll::end);
          }
        });
    endsPaused = scheduler.nowMs() < pausesUntilMs;
    if (endsPaused) {
      scheduler.after(PAUSED_WAIT_MS, this::endPaused);
    }
  }

  private void hurry() {
    long nowMs = scheduler.nowMs();
    List<LongPoll> polls = byConnection.keySet().stream().flatMap(List::stream).toList();
    long waitMs =
        Math.max(
            OTHER_TOPIC_WAIT_MS,
            1000L * polls.size() / scheduler.scale().ofTraffic(OTHER_TOPIC_POLLS_PER_SECOND));
    for (LongPoll poll : polls) {
      if (nowMs - poll.startedAtMs() >= waitMs || readsGainedTopic(poll)) {
        poll.end();
      }
    }
    gainedAtMsByTopic.values().removeIf(gainedAtMs -> nowMs - gainedAtMs >= ARRIVAL_MS);
    if (!gainedAtMsByTopic.isEmpty()) {
      scheduler.after(SAME_TOPIC_WAIT_MS * scheduler.scale().crowding(), this::hurry);
    }
  }

  private boolean readsGainedTopic(LongPoll poll) {
    return !Collections.disjoint(gainedAtMsByTopic.keySet(), poll.topicNumbers());
  }
}
