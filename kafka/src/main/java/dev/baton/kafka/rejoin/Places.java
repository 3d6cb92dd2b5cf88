package dev.baton.kafka.rejoin;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Request;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.rejoin.OwedStarts.Kind;
import dev.baton.kafka.wire.Client;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Where the consumers that {@linkplain Rejoins may have to rejoin} have lately waited at
 * partitions' ends, and which of them are owed those places now. Any loop may use it.
 *
 * <p>A fetch names no group, so places go by the client's {@linkplain #nameOf name}, and the lowest
 * counts: a member with a namesake may start a little early, but none skips.
 */
public final class Places {
  /** As long as a rebalance may take. */
  static final long KEEP_MS = 60_000;

  /** A consumer that has fetched only other partitions for so long no longer has this one. */
  private static final long GIVEN_UP_MS = 15_000;

  /** From being told that it has no commit until it has asked for the end, retries included. */
  static final long OWED_MS = 10_000;

  /** For how long new fetches get no records once a member is about to be made to rejoin. */
  private static final long HUSH_MS = 1_000;

  /** Then there is a break, or many namesakes in a long move would starve each other. */
  private static final long LONGEST_HUSH_MS = 4_000;

  /** Longer than a rejoin counts as forced after one. */
  private static final long KEEP_HUSH_MS = 180_000;

  /** A place takes up to 400 bytes. */
  private static final int HEAP_BYTES_PER_PLACE = 16 << 10;

  private static final int MAX_NAMESAKES = 64;

  private record Hush(long sinceMs, long untilMs) {}

  private record Key(String name, PartitionId partition) {}

  /** One that is {@code offered} has been given by a look-up, and not yet fetched from. */
  private record Place(
      Client client, int isolationLevel, long offset, long atMs, boolean offered) {}

  private final LongSupplier nowMs;
  private final long maxPlaces;
  private final OwedStarts starts;
  private final ToldCommits toldCommits;

  /** Those that were used longest ago are first, and so is each list's oldest. */
  private final SequencedMap<Key, List<Place>> places = new LinkedHashMap<>();

  /** Since when a member that has rejoined is owed a place. The oldest is first. */
  private final SequencedMap<Key, Long> owedSinceMs = new LinkedHashMap<>();

  /** By name. The oldest is first. */
  private final SequencedMap<String, Hush> hushes = new LinkedHashMap<>();

  private int count;

  public Places(LongSupplier nowMs, long heapBytes) {
    this.nowMs = nowMs;
    this.maxPlaces = heapBytes / HEAP_BYTES_PER_PLACE;
    starts = new OwedStarts(nowMs, maxPlaces);
    toldCommits = new ToldCommits(maxPlaces);
  }

  ToldCommits toldCommits() {
    return toldCommits;
  }

  /** All that a consumer's connections have in common, on any node. */
  static String nameOf(Client client) {
    Client.Login login = client.login();
    return String.join(
        " ",
        client.addresses().getLast().getHostAddress(),
        login == null ? "" : login.user(),
        client.profile().clientId());
  }

  /**
   * A consumer has a place from the time that it reaches the end. One that reads a backlog would
   * lead its namesakes back there.
   *
   * @return whether this is its first place here
   */
  synchronized boolean fetched(
      Client client, int isolationLevel, PartitionId partition, long offset, long endOffset) {
    var key = new Key(nameOf(client), partition);
    remove(key, this::isOld);
    long before = -1;
    boolean waits = offset == endOffset;
    for (Place place : places.getOrDefault(key, List.of())) {
      before = place.client().equals(client) ? place.offset() : before;
      waits |= place.offset() == offset || (before >= 0 && before <= offset);
    }
    long left = before;
    remove(
        key,
        it ->
            it.client().equals(client)
                || (it.offered() && (it.offset() == offset || it.offset() == left)));
    if (waits) {
      add(key, new Place(client, isolationLevel, offset, nowMs.getAsLong(), false));
    }
    return waits && before < 0;
  }

  /** The consumer may have to rejoin once more before it fetches from there. */
  synchronized void offered(Client client, int isolationLevel, PartitionId partition, long offset) {
    var key = new Key(nameOf(client), partition);
    remove(key, it -> isOld(it) || (it.offered() && it.client().equals(client)));
    add(key, new Place(client, isolationLevel, offset, nowMs.getAsLong(), true));
  }

  /** A member of that name has rejoined its group, and has no commit on the partition. */
  synchronized void owe(String name, PartitionId partition) {
    owedSinceMs.putLast(new Key(name, partition), nowMs.getAsLong());
    while (owedSinceMs.size() > maxPlaces
        || (!owedSinceMs.isEmpty() && !isOwed(owedSinceMs.firstEntry().getKey()))) {
      owedSinceMs.pollFirstEntry();
    }
  }

  /** The lowest place of the connections that count, if one is owed. */
  synchronized OptionalLong owed(
      String name, int isolationLevel, PartitionId partition, Predicate<Client> counts) {
    var key = new Key(name, partition);
    if (!isOwed(key)) {
      return OptionalLong.empty();
    }
    return places.getOrDefault(key, List.of()).stream()
        .filter(it -> it.client().profile().servedAtMs() - it.atMs() <= GIVEN_UP_MS)
        .filter(
            it -> !isOld(it) && it.isolationLevel() == isolationLevel && counts.test(it.client()))
        .mapToLong(Place::offset)
        .min();
  }

  /**
   * For a node that is asked as a former leader, a consumer that has hung up may only have left.
   */
  public OptionalLong answer(Request.Barrier question, PartitionId partition) {
    if (question.getHasRejoined()) {
      owe(question.getPlaceOf(), partition);
      if (question.hasStartedAt()) {
        Kind kind = question.getGroupCommits() ? Kind.UNREAD : Kind.PERHAPS_READ;
        starts.add(question.getPlaceOf(), partition, kind, question.getStartedAt());
      }
      return OptionalLong.empty();
    }
    if (question.hasStartIfReadTo()) {
      return starts.lowest(question.getPlaceOf(), partition, question.getStartIfReadTo());
    }
    if (question.getWillRejoin()) {
      hush(question.getPlaceOf());
      return OptionalLong.empty();
    }
    if (question.hasToldCommit()) {
      raise(new Key(question.getPlaceOf(), partition), question.getToldCommit());
      starts.add(question.getPlaceOf(), partition, Kind.COMMIT, question.getToldCommit());
      return OptionalLong.empty();
    }
    if (question.hasWentOnFrom()) {
      wentOn(new Key(question.getPlaceOf(), partition), question.getWentOnFrom());
      return OptionalLong.empty();
    }
    return owed(question.getPlaceOf(), question.getIsolationLevel(), partition, _ -> true);
  }

  /** It may have been given a namesake's place, which is a lower one. So only the highest goes. */
  private synchronized void wentOn(Key key, long offset) {
    remove(key, it -> it.offered() && it.offset() <= offset);
    places.getOrDefault(key, List.of()).stream()
        .max(Comparator.comparingLong(Place::offset))
        .filter(highest -> highest.offset() == offset)
        .ifPresent(highest -> remove(key, highest::equals));
  }

  /** Another member may have read on meanwhile. A namesake's next fetch restores its own place. */
  private synchronized void raise(Key key, long commit) {
    List<Place> own = places.get(key);
    if (own != null) {
      own.replaceAll(
          it ->
              it.offset() < commit && Rejoins.goesByConnection(it.client())
                  ? new Place(it.client(), it.isolationLevel(), commit, it.atMs(), it.offered())
                  : it);
    }
  }

  private synchronized void hush(String name) {
    long atMs = nowMs.getAsLong();
    Hush last = hushes.get(name);
    long sinceMs = last != null && atMs < last.untilMs() + HUSH_MS ? last.sinceMs() : atMs;
    hushes.putLast(name, new Hush(sinceMs, Math.min(atMs + HUSH_MS, sinceMs + LONGEST_HUSH_MS)));
    while (hushes.size() > maxPlaces
        || hushes.firstEntry().getValue().untilMs() < atMs - KEEP_HUSH_MS) {
      hushes.pollFirstEntry();
    }
  }

  /** A fetch that began before this time may be from a member that is leaving its session. */
  synchronized long hushedUntilMs(Client client) {
    Hush hush = hushes.isEmpty() ? null : hushes.get(nameOf(client));
    return hush == null ? ClientProfile.NEVER : hush.untilMs();
  }

  /** The connection's own place, if one is owed and it has fetched since that time. */
  synchronized OptionalLong own(Client client, PartitionId partition, long sinceMs) {
    var key = new Key(nameOf(client), partition);
    return places.getOrDefault(key, List.of()).stream()
        .filter(it -> isOwed(key) && it.client().equals(client) && it.atMs() >= sinceMs)
        .mapToLong(Place::offset)
        .max();
  }

  private boolean isOwed(Key key) {
    Long sinceMs = owedSinceMs.get(key);
    return sinceMs != null && nowMs.getAsLong() - sinceMs <= OWED_MS;
  }

  private void add(Key key, Place place) {
    List<Place> own = places.getOrDefault(key, new ArrayList<>(1));
    if (own.size() < MAX_NAMESAKES) {
      own.add(place);
      count++;
    }
    places.putLast(key, own);
    while (count > maxPlaces || isOld(places.firstEntry().getValue().getLast())) {
      count -= places.pollFirstEntry().getValue().size();
      if (places.isEmpty()) {
        return;
      }
    }
  }

  private void remove(Key key, Predicate<Place> goes) {
    List<Place> own = places.get(key);
    if (own != null) {
      count -= own.size();
      own.removeIf(goes);
      count += own.size();
      if (own.isEmpty()) {
        places.remove(key);
      }
    }
  }

  private boolean isOld(Place place) {
    return nowMs.getAsLong() - place.atMs() > KEEP_MS;
  }
}
