package dev.baton.kafka.shedding;

import static dev.baton.kafka.clients.ClientLibrary.Trait.OVERLOOKS_CLOSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REFRESHES_ON_CLOSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SURVIVES_CLOSE;

import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.wire.Client;

/**
 * When to close a connection whose client belongs elsewhere, and how long to wait for one that will
 * not go. These are pure functions of its {@link ClientProfile} and of time.
 */
public final class SheddingPolicy {
  public enum Action {
    KEEP,
    PROMPT_IF_QUIET,
    CLOSE_IF_QUIET,
    CLOSE_UNLESS_BEHIND,
    CLOSE_AFTER_ANSWERS;

    public void applyTo(Client client) {
      switch (this) {
        case KEEP -> {}
        case PROMPT_IF_QUIET -> client.promptIfQuiet();
        case CLOSE_IF_QUIET -> client.closeIfQuiet();
        case CLOSE_UNLESS_BEHIND -> client.closeUnlessBehind();
        case CLOSE_AFTER_ANSWERS -> client.closeAfterAnswers();
      }
    }
  }

  /**
   * A connection at one instant.
   *
   * @param jitterMs its own part of a second, which keeps clients from all acting at once
   */
  public record Snapshot(
      ClientProfile profile, long nowMs, long ageMs, long quietMs, long jitterMs, int prompts) {
    public static Snapshot of(Client client, long nowMs) {
      return new Snapshot(
          client.profile(),
          nowMs,
          client.ageMs(),
          client.quietMs(),
          client.jitterMs(1_000),
          client.prompts());
    }
  }

  /** Long enough for the close, and about what a client's reconnection costs anyway. */
  private static final int THROTTLE_MS = 100;

  /** A shorter silence may be no more than the gap between two requests of a burst. */
  private static final long QUIET_MS = 15;

  /** Added to twice a measured round trip. It covers a packet that TCP has to send again. */
  private static final long JITTER_MS = 250;

  /** A measurement can be far too high, and writes may stall for only 3 s. */
  private static final long LONGEST_SILENCE_MS = 1_500;

  /** For how long after its silence a paused producer may be closed. */
  private static final long CLOSING_MS = 300;

  /** What is left of the throttle after that, so that the close arrives within it. */
  private static final long SPARE_THROTTLE_MS = 100;

  /** A producer that needs a pause, and sends this rarely, gets no answer to pause it with. */
  private static final long DORMANT_MS = 10_000;

  /** The silence after which a busy kafka-python has read its last answer, unless it is paused. */
  public static final long LONG_QUIET_MS = 1_000;

  /**
   * A kafka-python that reads a prompt together with its throttle can sleep until its batches
   * expire. So it is prompted once more. A close would wake it too, but it may just be paused.
   */
  private static final long UNHEEDED_PROMPT_MS = 30_000;

  /** Past its default delivery timeout, it no longer sends again what it had in flight. */
  private static final long KAFKA_PYTHON_GIVES_UP_MS = 125_000;

  /** In a wave of handoffs, a producer is made to reconnect at most this often. */
  private static final long MIN_CONNECTION_AGE_MS = 2_000;

  /** How long a client that should leave may stay too busy for a quiet close. */
  private static final long BUSY_MS = 1_000;

  /** A client that was served this recently is still at work here. */
  private static final long ACTIVE_MS = 1_500;

  /** Long enough for every answer that sends a producer or a consumer on. */
  private static final long STAY_MS = 2_500;

  /** Longer than a heartbeat interval, so that a live member is sent on by an answer instead. */
  private static final long GROUP_STAY_MS = 6_000;

  /** A member that commits is spared for 10 s or more, and sent on by the heartbeat after that. */
  private static final long CLASSIC_MEMBER_STAY_MS = 17_000;

  /** A node waits for the next call of a monitor that calls about once a minute, or more often. */
  private static final long SLOWEST_MONITOR_MS = 65_000;

  /** With the stay that comes first, this fits into the 25 s that a stopping node drains for. */
  private static final long LONGEST_TURN_AWAY_MS = 12_000;

  private static final long TURN_AWAY_MARGIN_MS = 2_000;

  /** A monitor's calls for several groups come in a burst, with gaps shorter than this. */
  private static final long MONITOR_BURST_MS = 50;

  private static final long BUSY_MONITOR_MS = 3_000;

  /** Longer than it takes to send on any client that follows at all, a slow monitor included. */
  static final long PATIENCE_MS = 90_000;

  /** Longer than kafkajs, kafka-python and franz-go take by default to refresh their metadata. */
  private static final long FRAGILE_PRODUCER_PATIENCE_MS = 360_000;

  private SheddingPolicy() {}

  /** The throttle time for an answer to a misdirected producer. */
  public static int throttleMs(Snapshot client) {
    ClientProfile profile = client.profile();
    long overdueMs = producerOverdueMs(client);
    // One that heeds no prompt is another library, and must not be slowed for ever.
    if (overdueMs < 0 || (needsPrompt(profile) && overdueMs >= PATIENCE_MS)) {
      return 0;
    }
    if (needsPause(profile)) {
      return (int) (silenceMs(profile) + CLOSING_MS + SPARE_THROTTLE_MS);
    }
    return switch (profile.redirection()) {
      case THROTTLE, LONG_THROTTLE, CLOSE -> THROTTLE_MS;
      case REFUSE, REFUSE_IN_LULL, NONE -> 0;
    };
  }

  /**
   * Whether sends that cross a close would harm it. No silence shows that none is on its way,
   * unless the producer is throttled, and the silence is longer than its round trip.
   */
  private static boolean needsPause(ClientProfile profile) {
    if (profile.produceVersion() < 0 || profile.hasProducedWithoutAcks()) {
      return false;
    }
    return switch (profile.redirection()) {
      case THROTTLE -> profile.hasProducedWithoutIdempotence();
      case LONG_THROTTLE -> true;
      case CLOSE, REFUSE, REFUSE_IN_LULL, NONE -> false;
    };
  }

  /**
   * Whether a close would make it store again the batches whose answers it has yet to read. No
   * silence shows that it has read them, so only the client knows when a close is safe.
   */
  private static boolean needsPrompt(ClientProfile profile) {
    return profile.redirection() == Redirection.LONG_THROTTLE
        && profile.hasProducedWithoutIdempotence()
        && !profile.hasProducedWithoutAcks();
  }

  /**
   * The close drops its unread batches, which a plain producer could send again behind later ones.
   */
  private static Action dismissThoughBusy(ClientProfile profile) {
    return profile.hasProducedWithoutIdempotence() && !profile.hasProducedWithoutAcks()
        ? Action.CLOSE_UNLESS_BEHIND
        : Action.CLOSE_AFTER_ANSWERS;
  }

  private static Action dismissIfQuiet(Snapshot client) {
    if (!needsPrompt(client.profile())) {
      return Action.CLOSE_IF_QUIET;
    }
    if (client.prompts() == 0
        || (client.prompts() == 1 && client.quietMs() >= UNHEEDED_PROMPT_MS)) {
      return Action.PROMPT_IF_QUIET;
    }
    return client.quietMs() >= KAFKA_PYTHON_GIVES_UP_MS ? Action.CLOSE_IF_QUIET : Action.KEEP;
  }

  /** How long after a throttled answer a producer that has sent nothing more is to be closed. */
  public static long silenceMs(ClientProfile profile) {
    if (!needsPause(profile)) {
      return QUIET_MS;
    }
    return profile.redirection() == Redirection.LONG_THROTTLE
        ? LONG_QUIET_MS
        : Math.min(2 * profile.roundTripMs() + JITTER_MS, LONGEST_SILENCE_MS);
  }

  private static boolean isPaused(Snapshot client) {
    long silenceMs = silenceMs(client.profile());
    return client.quietMs() > silenceMs
        && client.nowMs() - client.profile().throttledAtMs() <= silenceMs + CLOSING_MS;
  }

  /** For a misdirected producer. */
  public static Action forProducer(Snapshot client) {
    Redirection redirection = client.profile().redirection();
    long overdueMs = producerOverdueMs(client);
    if (overdueMs < 0 || !client.profile().mayBeClosed()) {
      return Action.KEEP;
    }
    if (isPaused(client)) {
      return dismissIfQuiet(client);
    }
    if (needsPause(client.profile()) && !needsPrompt(client.profile())) {
      return Action.KEEP;
    }
    // Only a producer that takes no answers is misdirected where a refusal would do.
    boolean needsNoPause = redirection == Redirection.CLOSE || redirection == Redirection.REFUSE;
    if (needsNoPause && overdueMs >= BUSY_MS) {
      return dismissThoughBusy(client.profile());
    }
    return client.quietMs() > LONG_QUIET_MS ? dismissIfQuiet(client) : Action.KEEP;
  }

  /** Whether the client would suffer if this node went away now. */
  static boolean dependsOnNode(ClientProfile profile, long nowMs) {
    if (profile.has(OVERLOOKS_CLOSE)) {
      // Nothing can be told to it on a connection that it does not use.
      return nowMs - profile.servedAtMs() < GROUP_STAY_MS;
    }
    // An idle kafkajs may not have learned yet that the node leads nothing.
    return profile.has(Trait.RETRIES_PARTLY)
        || (profile.isPastHandshake() && !profile.knowsSuccessor())
        || nowMs - profile.servedAtMs() < ACTIVE_MS
        || nowMs - profile.keptAtMs() < GROUP_STAY_MS
        || isLagMonitor(profile);
  }

  /**
   * For a dependent client of a leaving node that still leads something, but not the partition that
   * this connection last wrote to. It goes now if it is idle, and a close will tell it.
   */
  static Action whileLeading(Snapshot client) {
    ClientProfile profile = client.profile();
    return profile.has(REFRESHES_ON_CLOSE)
            && !profile.usesGroups()
            && !profile.keepsToLeader()
            && !isAwaitingPause(client)
            && client.quietMs() >= STAY_MS + client.jitterMs()
        ? Action.CLOSE_IF_QUIET
        : Action.KEEP;
  }

  /**
   * For a dependent client of a node that has led nothing for {@code vacantMs}. Some never fall
   * idle, yet get no answer that sends them on: a polling admin client is one.
   */
  static Action onceVacant(Snapshot client, long vacantMs) {
    ClientProfile profile = client.profile();
    long idleMs = (profile.usesGroups() ? GROUP_STAY_MS : STAY_MS) + client.jitterMs();
    long classicMs =
        Math.max(
            CLASSIC_MEMBER_STAY_MS,
            FragileCommits.sparedMs(profile, client.nowMs()) + GROUP_STAY_MS);
    long stayMs = profile.isClassicMember() ? classicMs + client.jitterMs() : idleMs;
    long overdueMs = Math.min(vacantMs, client.ageMs()) - stayMs;
    // Whatever else a named library does, it has nothing to lose but a read.
    boolean survives = profile.has(SURVIVES_CLOSE) || profile.has(Trait.SURVIVES_CLOSE_OF_READS);
    if (!profile.mayBeClosed()
        || isAwaitingPause(client)
        || (isLagMonitor(profile) && isBadMomentForMonitor(client, overdueMs))) {
      return Action.KEEP;
    }
    if (survives && overdueMs >= BUSY_MS) {
      return dismissThoughBusy(profile);
    }
    return client.quietMs() >= idleMs || (survives && overdueMs >= 0)
        ? dismissIfQuiet(client)
        : Action.KEEP;
  }

  /**
   * Whether a node that has led nothing for {@code vacantMs} still waits for a dependent client.
   * One that never follows is left to reconnect through the signpost. kafkajs can lose messages by
   * that, and always follows in the end. After a long silence it refreshes before it sends.
   */
  static boolean isWorthWaitingFor(ClientProfile profile, long nowMs, long vacantMs) {
    if (profile.toldOfVacancyAtMs() >= nowMs - vacantMs
        && nowMs - profile.servedAtMs() >= ACTIVE_MS) {
      return false;
    }
    if (profile.isMisdirected()
        && profile.has(Trait.REFRESHES_BEFORE_SENDING)
        && nowMs - profile.servedAtMs() < FRAGILE_PRODUCER_PATIENCE_MS) {
      return true;
    }
    // A paused kafka-python may have answers unread, and is closed only once it has given those up.
    boolean mayBePaused = needsPrompt(profile) && nowMs - profile.servedAtMs() >= STAY_MS;
    return vacantMs
        < (profile.has(Trait.FRAGILE_PRODUCER) || mayBePaused
            ? FRAGILE_PRODUCER_PATIENCE_MS
            : PATIENCE_MS);
  }

  /** Why the node waits for a dependent client, and what helps. */
  static String advice(ClientProfile profile) {
    if (!profile.has(Trait.FRAGILE_PRODUCER)) {
      if (profile.keptAtMs() != ClientProfile.NEVER) {
        return "is a consumer that follows only by rejoining its group, and may have partitions with"
            + " no commit: it is sent on at a drain or retire, and can then skip records there";
      }
      if (profile.produceVersion() >= 0 && !profile.mayBeClosed()) {
        return "is a producer that a close may make lose messages: restart it, or the node waits"
            + " up to 90 s for it to follow";
      }
      return profile.knowsSuccessor() ? "is still at work here" : "has not asked for the new nodes";
    }
    return profile.advice();
  }

  /** For how long a dismissed client's next call is awaited. See {@link LagMonitors}. */
  static long nextCallAwaitedMs(ClientProfile profile) {
    return Math.min(
        profile.adminCalls().longestGapMs() + TURN_AWAY_MARGIN_MS, LONGEST_TURN_AWAY_MS);
  }

  private static boolean isAwaitingPause(Snapshot client) {
    return needsPause(client.profile()) && client.quietMs() < DORMANT_MS;
  }

  private static boolean isLagMonitor(ClientProfile profile) {
    return profile.keepsToCoordinator() || profile.keepsToLeader();
  }

  /**
   * The monitor's next call must fall in the time for which it is turned away, and must not cross
   * the close, since it would not be retried.
   */
  private static boolean isBadMomentForMonitor(Snapshot client, long overdueMs) {
    long periodMs = client.profile().adminCalls().longestGapMs();
    long nextCallInMs = periodMs - client.quietMs();
    boolean tooEarly =
        periodMs <= SLOWEST_MONITOR_MS && nextCallInMs + TURN_AWAY_MARGIN_MS > LONGEST_TURN_AWAY_MS;
    boolean mayCross = Math.min(client.quietMs(), Math.abs(nextCallInMs)) < MONITOR_BURST_MS;
    return (tooEarly && overdueMs < SLOWEST_MONITOR_MS)
        || (mayCross && overdueMs < BUSY_MONITOR_MS);
  }

  /** For how long a misdirected producer should have been gone. Negative if it may stay. */
  private static long producerOverdueMs(Snapshot client) {
    return Math.min(
        client.nowMs() - client.profile().misdirectedAtMs(),
        client.ageMs() - MIN_CONNECTION_AGE_MS);
  }
}
