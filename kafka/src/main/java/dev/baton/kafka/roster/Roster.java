package dev.baton.kafka.roster;

import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.ConnectionRisks;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import dev.baton.kafka.wire.Lookup;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The clients that are connected to this node, and the latest of those that have left. All loops
 * share it. A connection takes its lock when it first asks for something, when its client first
 * writes or reads, and when it closes.
 */
public final class Roster implements Clients.Register {
  /** A name with more connections is many clients', most of which a fault would not concern. */
  private static final int MAX_CONNECTIONS_OF_A_NAME = 16;

  private static final class Host {
    int clients;
    volatile long heardAtMs = ClientProfile.NEVER;
  }

  /** One client. */
  final class Entry implements Clients.Registration {
    private final KnownClient name;
    private final Host host;
    private int connections;
    private volatile boolean isServed;
    private volatile long toldLeadersAtMs = ClientProfile.NEVER;
    private volatile long toldCoordinatorAtMs = ClientProfile.NEVER;
    private volatile long heardAtMs = ClientProfile.NEVER;
    private volatile @Nullable ClientRecord last;

    private Entry(KnownClient name) {
      this.name = name;
      host = hosts.computeIfAbsent(name.hostKey(), _ -> new Host());
      host.clients++;
    }

    @Override
    public KnownClient name() {
      return name;
    }

    @Override
    public void heard(long nowMs) {
      heardAtMs = nowMs;
      host.heardAtMs = nowMs;
    }

    @Override
    public void served() {
      if (!isServed) {
        isServed = true;
        noteConnections(this);
      }
    }

    @Override
    public void lookedUp(Lookup lookup, long nowMs) {
      switch (lookup) {
        case LEADERS -> toldLeadersAtMs = nowMs;
        case COORDINATOR -> toldCoordinatorAtMs = nowMs;
      }
    }

    /**
     * A connection that only looked up leaders must not hide what the client did on another. They
     * may close at once, on different loops.
     */
    @Override
    public synchronized void closed(Client client, long nowMs) {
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
  private final Map<Long, Host> hosts = new HashMap<>();

  /** Those with no connection, in the order in which they left. */
  private final SequencedSet<Entry> departed = new LinkedHashSet<>();

  /** The keys of {@link #distinctClients}. */
  private final Set<Long> distinct = new HashSet<>();

  public Roster(MemoryPlan memory) {
    maxDeparted = memory.limit(HeapShare.DEPARTED_CLIENTS);
  }

  @Override
  public synchronized Clients.Registration register(KnownClient name) {
    Entry entry = entries.computeIfAbsent(name.key(), _ -> new Entry(name));
    if (entry.connections++ == 0) {
      departed.remove(entry);
    }
    noteConnections(entry);
    return entry;
  }

  /** The keys of the clients that write or read here, but for names that very many share. */
  synchronized List<Long> distinctClients() {
    return List.copyOf(distinct);
  }

  private synchronized void noteConnections(Entry entry) {
    if (entry.isServed && entry.connections <= MAX_CONNECTIONS_OF_A_NAME) {
      distinct.add(entry.name.key());
    } else {
      distinct.remove(entry.name.key());
    }
  }

  /** When a client, or any client of a host, last sent a request. It can be a little early. */
  public synchronized long heardAtMs(long key) {
    Entry client = entries.get(key);
    Host host = hosts.get(key);
    return client != null ? client.heardAtMs : host != null ? host.heardAtMs : ClientProfile.NEVER;
  }

  public synchronized long lookedUpAtMs(long key, Lookup lookup) {
    Entry client = entries.get(key);
    if (client == null) {
      return ClientProfile.NEVER;
    }
    return lookup == Lookup.LEADERS ? client.toldLeadersAtMs : client.toldCoordinatorAtMs;
  }

  public synchronized boolean isConnected(long key) {
    Entry client = entries.get(key);
    return client != null && client.connections > 0;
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
            .setListener(client.usedListener().toBuilder().clearAddress())
            .setOpen(!client.isClosed())
            .setQuietMs(client.quietMs());
    profile.usage().describe(record, nowMs);
    ConnectionRisks.describe(profile, record, nowMs);
    if (client.isBehindSignpost()) {
      record.addRisks(ClientRisk.USES_SIGNPOST);
    }
    return record;
  }

  private synchronized void release(Entry entry) {
    if (--entry.connections == 0) {
      departed.add(entry);
      entry.isServed = false;
    }
    noteConnections(entry);
    if (departed.size() > maxDeparted) {
      Entry oldest = departed.removeFirst();
      entries.remove(oldest.name.key());
      if (--oldest.host.clients == 0) {
        hosts.remove(oldest.name.hostKey());
      }
    }
  }
}
