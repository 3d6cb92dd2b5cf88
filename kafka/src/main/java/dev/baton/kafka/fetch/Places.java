package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import dev.baton.kafka.wire.Client;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Where kafkajs consumers have lately waited at partitions' ends. Any loop may use it.
 *
 * <p>Only a refusal moves kafkajs, and it then rejoins its group and forgets its positions. Where
 * it has no commit it asks for the end again, and would skip what came meanwhile. So it is given
 * the end that it had reached. A fetch names no group, so places go by the client's {@linkplain
 * #nameOf name}, and the lowest counts: a namesake may start a little early, but none skips.
 */
public final class Places {
  /** As long as a rebalance may take. */
  static final long KEEP_MS = 60_000;

  /** A place takes up to 400 bytes. */
  private static final int HEAP_BYTES_PER_PLACE = 16 << 10;

  private static final int MAX_NAMESAKES = 16;

  private record Key(String name, PartitionId partition) {}

  /** One that is {@code offered} has been given by a look-up, and not yet fetched from. */
  private record Place(Client client, long offset, long atMs, boolean offered) {}

  private final LongSupplier nowMs;
  private final long maxPlaces;

  /** Those that were used longest ago are first, and so is each list's oldest. */
  private final SequencedMap<Key, List<Place>> places = new LinkedHashMap<>();

  private int count;

  public Places(LongSupplier nowMs, long heapBytes) {
    this.nowMs = nowMs;
    this.maxPlaces = heapBytes / HEAP_BYTES_PER_PLACE;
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

  /** A consumer that is behind has records to commit, so it needs no place. */
  synchronized void fetched(Client client, PartitionId partition, long offset, long endOffset) {
    var key = new Key(nameOf(client), partition);
    List<Place> known = places.getOrDefault(key, List.of());
    boolean waits = offset == endOffset || known.stream().anyMatch(it -> it.offset() == offset);
    remove(key, it -> it.offered() ? it.offset() == offset : it.client().equals(client));
    if (waits) {
      add(key, new Place(client, offset, nowMs.getAsLong(), false));
    }
  }

  /** The consumer may have to rejoin once more before it fetches from there. */
  synchronized void offered(Client client, PartitionId partition, long offset) {
    var key = new Key(nameOf(client), partition);
    if (places.getOrDefault(key, List.of()).stream().noneMatch(it -> it.offset() == offset)) {
      add(key, new Place(client, offset, nowMs.getAsLong(), true));
    }
  }

  /** At the leader, a consumer that has hung up has ended. */
  synchronized OptionalLong lowestOfConnected(String name, PartitionId partition) {
    return lowest(new Key(name, partition), it -> !it.client().isClosed());
  }

  /** At a former leader, it may only have left this node. */
  public synchronized OptionalLong lowest(String name, PartitionId partition) {
    return lowest(new Key(name, partition), _ -> true);
  }

  private OptionalLong lowest(Key key, Predicate<Place> counts) {
    return places.getOrDefault(key, List.of()).stream()
        .filter(it -> !isOld(it) && counts.test(it))
        .mapToLong(Place::offset)
        .min();
  }

  private void add(Key key, Place place) {
    remove(key, this::isOld);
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
