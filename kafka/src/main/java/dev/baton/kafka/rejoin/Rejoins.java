package dev.baton.kafka.rejoin;

import static dev.baton.kafka.rejoin.NodeQuestions.about;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.groups.proto.Standing;
import dev.baton.groups.proto.StandingOrBuilder;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member's place when a change of leader or coordinator makes it rejoin its group.
 *
 * <p>kafkajs, kafka-go and an idle Sarama follow in no other way, and then forget their positions.
 * They commit only what they have read. So one that starts at the end asks for the end again, and
 * would skip what came meanwhile. The rule: a member that rejoins after a change, and is told that
 * it has no commit, is given for the end the {@linkplain Places place} at which it waited. Only one
 * that starts at the end goes by that answer, so no node has to know how a group starts.
 *
 * <p>A member that is paused has no place, and one that reads ahead has one past its position. So
 * its coordinator also knows {@linkplain OwedStarts where it started}, and it is given that if its
 * group commits what it reads, or if no place can be trusted.
 */
public final class Rejoins {
  /** Longer than a member's heartbeats are forwarded before it is made to rejoin. */
  private static final long AFTER_CHANGE_MS = 120_000;

  /** By then a consumer has found a partition's new leader, and has its place there. */
  private static final long SETTLING_MS = 5_000;

  /** A consumer that has been away for longer may have had its partition read by another. */
  private static final long OWN_PLACE_MS = 15_000;

  /** For the records that are on their way to be handled. */
  private static final long HANDLING_MS = 200;

  private static final short KAFKAJS_FETCH_VERSION = 11;

  /** By which it asks both for commits and for the end. */
  private static final short KAFKA_GO_VERSION = 1;

  /** The highest that kafkajs knows. kafka-go asks by a lower one. */
  private static final short LAST_LOOKUP_VERSION = 3;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final Places places;
  private final NodeQuestions nodes;
  private final Seeks seeks;

  public Rejoins(Mirror mirror, MetadataCache metadataCache, Leaders leaders, Places places) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
    this.places = places;
    nodes = new NodeQuestions(mirror, places);
    seeks = new Seeks(metadataCache, places.toldCommits());
  }

  public Seeks seeks() {
    return seeks;
  }

  /** Whether a change may be what makes this client join its group. */
  public boolean mayBeForced(Client client) {
    return client.profile().has(Trait.REJOINS_TO_FOLLOW) && metChange(client, AFTER_CHANGE_MS);
  }

  /** One that is paused meets a change only when it resumes, and is sent away then. */
  private boolean metChange(Client client, long withinMs) {
    return isWithin(withinMs, leaders.lastChangeMs())
        || isWithin(withinMs, places.hushedUntilMs(client));
  }

  /** Whether some consumers may be between two leaders, which is a bad time to rejoin. */
  public boolean areLeadersSettling() {
    return isWithin(SETTLING_MS, leaders.lastChangeMs());
  }

  /** Runs the step once the nodes that the member may ask for an end know what it is owed. */
  public void beforeTelling(
      Exchange asked, OffsetFetchResponseData commits, StandingOrBuilder standing, Runnable step) {
    if (standing.getOutsider()) {
      step.run();
      return;
    }
    var gather = new Gather();
    Client client = asked.client();
    ClientProfile profile = client.profile();
    // Sarama joins by another connection. A new group of its own has no place in any case.
    boolean owes =
        (profile.hasRejoined() || standing.getRejoined() || goesByConnection(client))
            && mayBeForced(client);
    // What a namesake is owed outlasts the time in which a rejoin counts as forced.
    boolean checksCommit =
        (goesByConnection(client)
                || (profile.hasShownNothing() && asked.version() > KAFKA_GO_VERSION))
            && metChange(client, AFTER_CHANGE_MS + OWN_PLACE_MS);
    if (owes || checksCommit) {
      String name = Places.nameOf(client);
      var starts = new HashMap<PartitionId, Standing.Start>();
      standing
          .getStartsList()
          .forEach(it -> starts.put(new PartitionId(it.getTopic(), it.getIndex()), it));
      offsetsIn(commits)
          .forEach(
              (partition, commit) -> {
                if (commit < 0 && owes) {
                  tellLeaders(partition, hasRejoined(name, starts.get(partition)), gather);
                } else if (commit >= 0 && checksCommit) {
                  tellLeaders(partition, about(name).setToldCommit(commit), gather);
                }
              });
    }
    if (profile.hasRejoined() && mayBeForced(client) && !goesByConnection(client)) {
      seeks.beforeTelling(client, offsetsIn(commits));
    }
    gather.then(step);
  }

  /**
   * Runs the step that makes a member rejoin once its fetches get no more records. It would drop
   * those, or fail to commit them.
   */
  public void beforeSendingAway(Client client, PartitionId partition, Runnable step) {
    if (!client.profile().has(Trait.REJOINS_TO_FOLLOW)) {
      step.run();
      return;
    }
    var gather = new Gather();
    var news = about(Places.nameOf(client)).setWillRejoin(true);
    for (int node : metadataCache.serving().keySet()) {
      nodes.tell(node, partition, news, gather);
    }
    gather.then(() -> mirror.scheduler().after(HANDLING_MS, step));
  }

  /** The same for a fetch that is refused, which makes only kafkajs rejoin. */
  public void beforeRefusing(Exchange fetch, PartitionId partition, Runnable step) {
    Client client = fetch.client();
    if (!mayRejoin(fetch) || fetch.version() != KAFKAJS_FETCH_VERSION || goesByConnection(client)) {
      step.run();
    } else {
      beforeSendingAway(client, partition, step);
    }
  }

  /** A fetch that began before this time is to get no records. */
  public long hushedUntilMs(Exchange fetch) {
    return mayRejoin(fetch) ? places.hushedUntilMs(fetch.client()) : ClientProfile.NEVER;
  }

  /** Sarama may commit whatever it is handed, here or in a store of its own. */
  public void handed(Client client, PartitionId partition, long nextOffset) {
    if (goesByConnection(client)) {
      places.fetched(client, 0, partition, nextOffset, nextOffset);
    }
  }

  /** The end is -1 if it is not known. */
  public void fetched(
      Exchange fetch, int isolationLevel, PartitionId partition, long offset, long endOffset) {
    Client client = fetch.client();
    if (offset < 0 || !mayRejoin(fetch)) {
      return;
    }
    int level = levelOf(client, isolationLevel);
    // Otherwise the next rejoin would lead a group that commits nothing back to its old place.
    if (places.fetched(client, level, partition, offset, endOffset)
        && leaders.leads(partition)
        && !client.profile().mayBeKafkaGo()) {
      for (int node : formerLeaders(partition)) {
        if (node != mirror.self().getId()) {
          var news = about(Places.nameOf(client)).setWentOnFrom(offset);
          nodes.tell(node, partition, news, new Gather());
        }
      }
    }
  }

  /** Gives an offset within the log that the barrier describes, which is mostly its end. */
  public void findEnd(
      Exchange lookup, int isolationLevel, PartitionId partition, Reply log, LongConsumer done) {
    Client client = lookup.client();
    if (!goesByConnection(client)
        && (!client.profile().has(Trait.REJOINS_TO_FOLLOW)
            || lookup.version() > LAST_LOOKUP_VERSION)) {
      done.accept(log.getOffset());
      return;
    }
    new Search(lookup, isolationLevel, partition, log, done).askForPlaces();
  }

  private static boolean isByKafkaGo(Exchange lookup) {
    ClientProfile profile = lookup.client().profile();
    return lookup.version() == KAFKA_GO_VERSION
        && (profile.mayBeKafkaGo() || profile.hasShownNothing());
  }

  /** Neither aiokafka nor kafkajs's admin client is to get a member's start. */
  private static boolean mayBeAMembers(Exchange lookup, int isolationLevel) {
    return isByKafkaGo(lookup)
        || goesByConnection(lookup.client())
        || (isolationLevel == READ_COMMITTED.id() && !lookup.client().profile().mayBeKafkaGo());
  }

  private void tellLeaders(PartitionId partition, Request.Barrier.Builder news, Gather gather) {
    leadersOf(partition).forEach(node -> nodes.tell(node, partition, news, gather));
  }

  private Set<Integer> leadersOf(PartitionId partition) {
    var all = new HashSet<>(formerLeaders(partition));
    Route route = mirror.route(partition);
    if (route != null) {
      all.add(route.getLeader());
    }
    return all;
  }

  /** Negative where there is no commit. */
  private Map<PartitionId, Long> offsetsIn(OffsetFetchResponseData commits) {
    var offsets = new LinkedHashMap<PartitionId, Long>();
    for (var topic : commits.topics()) {
      topic
          .partitions()
          .forEach(it -> put(offsets, topic.name(), it.partitionIndex(), it.committedOffset()));
    }
    for (var topic : commits.groups().stream().flatMap(it -> it.topics().stream()).toList()) {
      topic
          .partitions()
          .forEach(it -> put(offsets, topic.name(), it.partitionIndex(), it.committedOffset()));
    }
    return offsets;
  }

  private void put(Map<PartitionId, Long> offsets, String topic, int index, long offset) {
    PartitionId partition = MetadataCache.partition(metadataCache.topic(topic), index);
    if (partition != null) {
      offsets.merge(partition, offset, Math::min);
    }
  }

  private Set<Integer> formerLeaders(PartitionId partition) {
    return isWithin(Places.KEEP_MS, leaders.leaderSinceMs(partition))
        ? leaders.formerLeaders(partition)
        : Set.of();
  }

  private boolean isWithin(long spanMs, long timeMs) {
    return timeMs > mirror.scheduler().nowMs() - spanMs;
  }

  private static Request.Barrier.Builder hasRejoined(String name, Standing.@Nullable Start start) {
    var news = about(name).setHasRejoined(true);
    return start == null
        ? news
        : news.setStartedAt(start.getOffset()).setGroupCommits(start.getGroupCommits());
  }

  /** aiokafka greets as kafka-go does, and fetches as kafkajs does. It follows with no rejoin. */
  private static boolean mayRejoin(Exchange fetch) {
    ClientProfile profile = fetch.client().profile();
    return profile.has(Trait.REJOINS_TO_FOLLOW)
        && !(profile.mayBeKafkaGo() && fetch.version() >= KAFKAJS_FETCH_VERSION);
  }

  /** Sarama must be told no end below its own commit, and a namesake's place could be one. */
  static boolean goesByConnection(Client client) {
    return client.profile().has(Trait.CHECKS_COMMIT_AGAINST_END);
  }

  /** kafka-go hangs up at each rejoin. Another consumer that hangs up at the leader has ended. */
  private static boolean mayComeBack(Client client) {
    return !client.isClosed() || client.profile().mayBeKafkaGo();
  }

  /**
   * kafkajs's admin client has its consumers' name, but not their usual level. The Go libraries ask
   * for the end by one level, whichever they fetch by.
   */
  private static int levelOf(Client client, int isolationLevel) {
    return client.profile().mayBeKafkaGo() || goesByConnection(client) ? 0 : isolationLevel;
  }

  /** One look-up of the end, which asks the partition's leaders for places and then for starts. */
  private final class Search {
    private final Client client;
    private final String name;
    private final int level;
    private final boolean getsStart;
    private final boolean readsAhead;
    private final PartitionId partition;
    private final Reply log;
    private final LongConsumer done;
    private final Set<Integer> others;
    private final Set<Integer> answered = new HashSet<>();
    private final LongSummaryStatistics waitedAt = new LongSummaryStatistics();
    private final LongSummaryStatistics offsets = new LongSummaryStatistics();

    Search(
        Exchange lookup, int isolationLevel, PartitionId partition, Reply log, LongConsumer done) {
      client = lookup.client();
      name = Places.nameOf(client);
      level = levelOf(client, isolationLevel);
      getsStart = mayBeAMembers(lookup, isolationLevel);
      readsAhead = isByKafkaGo(lookup);
      this.partition = partition;
      this.log = log;
      this.done = done;
      others = leadersOf(partition);
      others.remove(mirror.self().getId());
      offsets.accept(log.getOffset());
    }

    void askForPlaces() {
      var gather = new Gather();
      var question = about(name).setIsolationLevel(level);
      places.owed(name, level, partition, Rejoins::mayComeBack).ifPresent(waitedAt);
      for (int node : others) {
        nodes.ask(node, partition, question, gather, waitedAt, () -> answered.add(node));
      }
      gather.then(this::askForStarts);
    }

    private void askForStarts() {
      // kafka-go drops what it has read ahead, so its place may be past its position.
      long readTo = waitedAt.getCount() == 0 || readsAhead ? 0 : waitedAt.getMin();
      if (goesByConnection(client)) {
        var own = places.own(client, partition, mirror.scheduler().nowMs() - OWN_PLACE_MS);
        own.ifPresent(offsets);
        readTo = own.orElse(readTo);
      } else {
        offsets.combine(waitedAt);
      }
      // A leader that has failed took its places with it. That must not replay a whole generation.
      // One that handed over and has stopped since had sent its consumers on.
      Set<Integer> relieved = leaders.relievedLeaders(partition);
      boolean noneFailed =
          others.stream().allMatch(node -> answered.contains(node) || relieved.contains(node));
      var question = about(name).setStartIfReadTo(noneFailed ? readTo : Long.MAX_VALUE);
      var gather = new Gather();
      if (getsStart) {
        answered.add(mirror.self().getId());
        answered.forEach(node -> nodes.ask(node, partition, question, gather, offsets, () -> {}));
      }
      gather.then(this::answer);
    }

    private void answer() {
      long offset = Math.max(log.getStartOffset(), offsets.getMin());
      if (!goesByConnection(client)) {
        places.offered(client, level, partition, offset);
      }
      done.accept(offset);
    }
  }
}
