package dev.baton.kafka.roster;

import dev.baton.core.proto.ClientRecord;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.ConnectionRisks;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The clients that are connected to this node, and the latest of those that have left. All loops
 * share it. A connection takes its lock when it first asks for something, and when it closes.
 */
public final class Roster implements Clients.Register {
  /** One that has left takes about a 64th of this. */
  private static final long HEAP_BYTES_PER_DEPARTED = 32 << 10;

  private static final int MAX_DEPARTED = 100_000;

  /** One client. */
  final class Entry implements Clients.Registration {
    private final KnownClient name;
    private int connections;
    private volatile long heardAtMs;
    private volatile @Nullable ClientRecord last;

    private Entry(KnownClient name) {
      this.name = name;
    }

    @Override
    public KnownClient name() {
      return name;
    }

    @Override
    public void heard(long nowMs) {
      heardAtMs = nowMs;
    }

    /** A connection that only looked up leaders must not hide what the client did on another. */
    @Override
    public void closed(Client client, long nowMs) {
      if (last == null || client.profile().servedAtMs() != ClientProfile.NEVER) {
        ClientRecord.Builder record = describe(client, name, nowMs);
        ClientRecord earlier = last;
        if (earlier != null && record.getTopicsCount() == 0) {
          record.addAllTopics(earlier.getTopicsList());
        }
        last = record.clearWrittenPerSecond().clearReadBytesPerSecond().build();
      }
      release(this);
    }

    /** For one that has left. */
    ClientRecord lastRecord(long nowMs) {
      ClientRecord known = last;
      return (known == null ? name.newRecord() : known.toBuilder())
          .setQuietMs(nowMs - heardAtMs)
          .build();
    }
  }

  private final long maxDeparted;
  private final Map<Long, Entry> entries = new HashMap<>();

  /** Those with no connection, in the order in which they left. */
  private final SequencedSet<Entry> departed = new LinkedHashSet<>();

  public Roster(long heapBytes) {
    maxDeparted = Math.min(heapBytes / HEAP_BYTES_PER_DEPARTED, MAX_DEPARTED);
  }

  @Override
  public synchronized Clients.Registration register(KnownClient name) {
    Entry entry = entries.computeIfAbsent(name.key(), _ -> new Entry(name));
    if (entry.connections++ == 0) {
      departed.remove(entry);
    }
    return entry;
  }

  synchronized int size() {
    return entries.size();
  }

  synchronized List<Entry> departed() {
    return List.copyOf(departed);
  }

  /** For the connection's own loop. */
  static ClientRecord.Builder describe(Client client, KnownClient name, long nowMs) {
    ClientProfile profile = client.profile();
    ClientRecord.Builder record =
        name.newRecord()
            .setLibrary(profile.libraryName())
            .setOpen(!client.isClosed())
            .setQuietMs(client.quietMs());
    profile.usage().describe(record, nowMs);
    ConnectionRisks.describe(profile, record, nowMs);
    return record;
  }

  private synchronized void release(Entry entry) {
    if (--entry.connections == 0) {
      departed.add(entry);
    }
    if (departed.size() > maxDeparted) {
      entries.remove(departed.removeFirst().name.key());
    }
  }
}
