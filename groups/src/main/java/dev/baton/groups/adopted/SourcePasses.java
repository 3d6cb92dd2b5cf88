package dev.baton.groups.adopted;

import static dev.baton.groups.proto.GroupSide.Phase.ON_KAFKA;
import static dev.baton.groups.proto.GroupSide.Phase.TAKEN;
import static dev.baton.groups.proto.GroupSide.Phase.TAKING;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.SourceGroups.Failure;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Gather;
import dev.baton.core.model.SourceFences;
import dev.baton.core.proto.GroupOrder;
import dev.baton.groups.adopted.SourceGroup.Pass;
import dev.baton.groups.proto.GroupSide;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides which pass each of a shard's {@link SourceGroup}s makes next, and when. */
final class SourcePasses {
  enum Need {
    /** Baton's offsets are to be as new as the group's were when this was asked. */
    COPY,
    /** The same, but those that Kafka no longer has may stay. */
    BACKUP,
    TAKE
  }

  private static final int MAX_GROUPS = 10_000;
  static final Failure FULL = new Failure("its shard has " + MAX_GROUPS + " groups already");
  static final Failure ENDED = new Failure("its coordinator is changing");

  /** Between two signs of life in Kafka's group. */
  private static final long KEEP_MS = 20_000;

  /** For how long a term looks for a late join in a group that Baton has left. */
  private static final long WATCH_MS = 3_600_000;

  private static final int MAX_SETTLED_IN_A_CALL = 100;

  /** It also parts a failed pass from the next that a client waits for. */
  private static final long TICK_MS = 250;

  private static final long RETRY_MS = 2_000;

  /** A client that is told to try again does so sooner. */
  private static final long ASKED_FOR_MS = 5_000;

  /** With so many under way, only a pass that someone waits for begins. */
  private static final int MAX_UNASKED_PASSES = 8;

  private record Waiter(Need need, Consumer<Optional<Failure>> outcome) {}

  /** A group that has a record, or that someone waits for. */
  private final class Entry {
    final String name;
    final SourceGroup group;
    final List<Waiter> waiters = new ArrayList<>(0);
    List<Waiter> answeredByPass = List.of();
    long askedUntilMs = Long.MIN_VALUE;
    long restsUntilMs = Long.MIN_VALUE;
    long dueMs = Long.MIN_VALUE;
    long watchDueMs = Long.MIN_VALUE;
    long watchedUntilMs = nowMs() + WATCH_MS;
    Optional<Failure> trouble = Optional.empty();
    boolean isBusy;

    Entry(String name, GroupSide side) {
      this.name = name;
      group = new SourceGroup(name, side, log, members, copies);
    }

    List<Waiter> takeWaiters(Predicate<Need> such) {
      List<Waiter> taken = waiters.stream().filter(it -> such.test(it.need())).toList();
      waiters.removeIf(it -> such.test(it.need()));
      return taken;
    }
  }

  private final int shard;
  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard members;
  private final OffsetCopies copies;

  /** The one that has waited longest for a pass comes first. */
  private final SequencedMap<String, Entry> entries = new LinkedHashMap<>();

  /** Groups with offsets here and no record, which this term has found to be Kafka's. */
  private final Set<String> inspected = new HashSet<>();

  /** See {@link Pass#backUp}. Like the other sets, it has only groups with offsets here. */
  private final Map<String, Long> backups = new HashMap<>();

  /** Those that {@link #settle} has copied, and that nobody has asked for since. */
  private final Set<String> settled = new HashSet<>();

  private int running;
  private boolean isStarted;

  SourcePasses(GroupShard term, ShardLog log, KafkaShard members, OffsetCopies copies) {
    this.log = log;
    this.members = members;
    this.copies = copies;
    shard = term.index();
    broker = term.broker();
    if (isNeeded()) {
      ShardLog.forEachUnder(
          term,
          ShardLog.SIDES_PREFIX,
          (name, side) ->
              entries.put(name, new Entry(name, ShardLog.parse(GroupSide.parser(), side))));
      broker.scheduler().soon(this::tick);
    }
  }

  private static String describe(String group, String trouble) {
    return "group '%s': %s".formatted(group, trouble);
  }

  void start() {
    isStarted = true;
  }

  void close() {
    var failure = Optional.of(ENDED);
    for (Entry entry : List.copyOf(entries.values())) {
      tell(entry.answeredByPass, failure);
      tell(entry.takeWaiters(_ -> true), failure);
    }
    entries.clear();
    note("");
  }

  boolean isClosed(String name) {
    Entry entry = entries.get(name);
    return entry == null || !entry.group.isServed();
  }

  /** The outcome is that of a pass which begins after this call. */
  void ask(String name, Need need, Consumer<Optional<Failure>> outcome) {
    if (!isNeeded() || log.isEnded()) {
      outcome.accept(Optional.of(ENDED));
    } else if (entries.size() >= MAX_GROUPS && !entries.containsKey(name)) {
      outcome.accept(Optional.of(FULL));
    } else {
      settled.remove(name);
      Entry entry = entry(name);
      entry.waiters.add(new Waiter(need, outcome));
      if (need == Need.TAKE) {
        entry.askedUntilMs = nowMs() + ASKED_FOR_MS;
      }
      advance(entry);
    }
  }

  /** The same for the envoy, which gets a sentence for operators. */
  void askFor(String name, Need need, Consumer<Optional<String>> obstacle) {
    ask(name, need, outcome -> obstacle.accept(outcome.map(it -> describe(name, it.cause()))));
  }

  /** Kafka lists no group that it has deleted, whose copy would otherwise outlive it (G12). */
  void settle(Consumer<Optional<String>> done) {
    List<String> stale =
        copies.groups().stream().filter(it -> isClosed(it) && !settled.contains(it)).toList();
    var obstacles = new ArrayList<String>();
    entries.values().stream()
        .filter(it -> it.group.phase() == TAKING)
        .forEach(it -> obstacles.add(describe(it.name, "it is on its way")));
    stale.stream()
        .skip(MAX_SETTLED_IN_A_CALL)
        .limit(1)
        .forEach(it -> obstacles.add(describe(it, "it has yet to be compared with Kafka's")));
    if (!isStarted) {
      obstacles.add("a coordinator is starting");
    }
    var gather = new Gather();
    for (String name : stale.stream().limit(MAX_SETTLED_IN_A_CALL).toList()) {
      askFor(
          name,
          Need.COPY,
          gather.part(it -> it.ifPresentOrElse(obstacles::addFirst, () -> settled.add(name))));
    }
    gather.then(() -> done.accept(obstacles.stream().findFirst()));
  }

  Optional<String> whyNotHandedBack() {
    if (admitsGroups()) {
      return Optional.of("a later move admits groups");
    }
    copies.groups().stream().filter(it -> !inspected.contains(it)).forEach(this::entry);
    List<Entry> left = entries.values().stream().filter(this::mayBeBatons).toList();
    return left.stream()
        .flatMap(it -> it.trouble.map(cause -> describe(it.name, cause.cause())).stream())
        .findFirst()
        .or(() -> left.stream().findFirst().map(it -> describe(it.name, "it is on its way")));
  }

  private boolean mayBeBatons(Entry entry) {
    return entry.group.phase() != ON_KAFKA
        || entry.answeredByPass.stream().anyMatch(it -> it.need() == Need.TAKE)
        || (copies.groups().contains(entry.name) && !inspected.contains(entry.name));
  }

  private Entry entry(String name) {
    return entries.computeIfAbsent(name, _ -> new Entry(name, GroupSide.getDefaultInstance()));
  }

  private void tick() {
    if (log.isEnded()) {
      return;
    } else if (!isNeeded()) {
      // Kafka is retired or lost, so every group is Baton's, with the offsets that it has here.
      entries.keySet().forEach(copies::open);
      close();
      return;
    }
    broker.scheduler().after(TICK_MS, this::tick);
    if (log.isCatalogBehind()) {
      broker.topics().confirm(_ -> {});
    }
    List.copyOf(entries.values()).forEach(this::advance);
    note(entries.values().stream().flatMap(it -> alarm(it).stream()).findFirst().orElse(""));
  }

  private Optional<String> alarm(Entry entry) {
    Optional<String> alarm = entry.trouble.map(Failure::cause);
    if (entry.group.phase() == TAKEN) {
      alarm = alarm.map("it lives on Baton, which cannot hold it on Kafka: "::concat);
    } else if (entry.group.phase() == TAKING) {
      String since =
          wantsAll() ? "it is in use on Kafka since the release: " : "its clients on Baton wait: ";
      alarm = alarm.map(since::concat);
    } else if (entry.group.willExpire()) {
      alarm = Optional.of(SourceGroup.WILL_EXPIRE);
    }
    if (alarm.isEmpty() && entry.group.wasOvertaken()) {
      alarm = Optional.of("someone has committed on Kafka since it came to Baton");
    }
    return alarm.map(it -> describe(entry.name, it));
  }

  private void advance(Entry entry) {
    if (entry.isBusy || nowMs() < entry.restsUntilMs) {
      return;
    }
    SourceGroups kafka = broker.sourceGroups();
    if (kafka == null || !isStarted || log.isCatalogBehind()) {
      fail(entry, new Failure("its coordinator is starting"));
      return;
    }
    boolean isAsked = !entry.waiters.isEmpty();
    if (!isAsked && running >= MAX_UNASKED_PASSES) {
      return;
    }
    boolean isDue = isAsked || nowMs() >= entry.dueMs;
    GroupSide.Phase phase = entry.group.phase();
    if (phase == TAKEN && !admitsGroups()) {
      run(entry, kafka, Pass::handBack, _ -> false);
    } else if (isDue) {
      switch (phase) {
        case TAKEN -> run(entry, kafka, Pass::keep, _ -> true);
        case RETURNING -> run(entry, kafka, Pass::handBack, _ -> false);
        case LEAVING -> run(entry, kafka, Pass::leave, _ -> false);
        default -> advanceOnKafka(entry, kafka);
      }
    }
  }

  private void advanceOnKafka(Entry entry, SourceGroups kafka) {
    boolean isAsked = admitsGroups() && nowMs() < entry.askedUntilMs;
    Need first = entry.waiters.isEmpty() ? null : entry.waiters.getFirst().need();
    if (first == Need.COPY) {
      run(entry, kafka, Pass::refresh, it -> it != Need.TAKE);
    } else if (first == Need.BACKUP) {
      run(entry, kafka, it -> it.backUp(backups), Need.BACKUP::equals);
    } else if ((first == Need.TAKE && admitsGroups())
        || (entry.group.phase() == TAKING && wantsAll())) {
      run(entry, kafka, Pass::take, Need.TAKE::equals);
    } else if (entry.group.phase() != ON_KAFKA) {
      if (!isAsked) {
        run(entry, kafka, Pass::leave, _ -> false);
      }
    } else if (mayBeBatons(entry)) {
      run(entry, kafka, Pass::inspect, _ -> false);
    } else if (!entry.waiters.isEmpty()) {
      entry.restsUntilMs = nowMs() + TICK_MS;
      tell(entry.takeWaiters(Need.TAKE::equals), Optional.of(new Failure("no move admits it")));
    } else if (!entry.group.wasLeft()) {
      entries.remove(entry.name);
    } else if (nowMs() >= entry.watchDueMs) {
      entry.watchDueMs = nowMs() + KEEP_MS;
      boolean isOver = nowMs() >= entry.watchedUntilMs && !entry.group.willExpire();
      run(entry, kafka, isOver ? Pass::forget : Pass::watch, _ -> false);
    }
  }

  private void run(Entry entry, SourceGroups kafka, Consumer<Pass> step, Predicate<Need> meets) {
    running++;
    entry.isBusy = true;
    entry.answeredByPass = entry.takeWaiters(meets);
    if (entry.group.phase() != ON_KAFKA) {
      entry.watchedUntilMs = nowMs() + WATCH_MS;
    }
    if (meets.test(Need.COPY) || meets.test(Need.TAKE)) {
      backups.remove(entry.name);
    }
    step.accept(entry.group.new Pass(kafka, outcome -> finish(entry, outcome)));
  }

  private void finish(Entry entry, Optional<Failure> outcome) {
    running--;
    if (!entries.containsKey(entry.name)) {
      return;
    }
    entries.putLast(entry.name, entry);
    List<Waiter> answered = entry.answeredByPass;
    entry.answeredByPass = List.of();
    entry.trouble = outcome;
    if (outcome.isPresent()) {
      entry.restsUntilMs = nowMs() + TICK_MS;
      entry.dueMs = nowMs() + RETRY_MS;
    } else if (entry.group.phase() == TAKEN) {
      entry.dueMs = nowMs() + KEEP_MS;
    } else {
      entry.dueMs = nowMs();
      if (entry.group.phase() == ON_KAFKA && copies.groups().contains(entry.name)) {
        inspected.add(entry.name);
      }
    }
    // Nobody waits behind a pass that keeps failing, or those who have given up would pile up.
    tell(
        answered.isEmpty() && outcome.isPresent() ? entry.takeWaiters(_ -> true) : answered,
        outcome);
    entry.isBusy = false;
    advance(entry);
  }

  private void fail(Entry entry, Failure failure) {
    entry.restsUntilMs = nowMs() + TICK_MS;
    tell(entry.takeWaiters(_ -> true), Optional.of(failure));
  }

  private static void tell(List<Waiter> waiters, Optional<Failure> outcome) {
    waiters.forEach(it -> it.outcome().accept(outcome));
  }

  private void note(String text) {
    SourceGroups kafka = broker.sourceGroups();
    if (kafka != null) {
      kafka.note(shard, text);
    }
  }

  private boolean admitsGroups() {
    return SourceFences.admitsGroups(broker.catalog().adoptedKafka().getGroupOrder());
  }

  /** After the release, a group that has begun to move is never given up. */
  private boolean wantsAll() {
    return broker.catalog().adoptedKafka().getGroupOrder().getKind() == GroupOrder.Kind.ALL_TAKEN;
  }

  private boolean isNeeded() {
    return Adoptions.isFronted(broker.catalog().adoptedKafka());
  }

  private long nowMs() {
    return broker.scheduler().nowMs();
  }
}
