package dev.baton.kafka.roster;

import static dev.baton.core.api.ClientStatus.POSITIONS;

import dev.baton.core.api.ClientStatus;
import dev.baton.core.port.Scheduler;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import dev.baton.groups.RejoinCheck;
import dev.baton.kafka.clients.ClientUsage;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of this node's clients. It passes from one client loop to the next, and ends on the
 * protocol loop. Each adds its part a slice at a time, between requests.
 */
public final class Listing {
  /** A {@code suspect} is a group member that may skip records, unless its commits clear it. */
  private record Row(ClientRecord.Builder record, RejoinCheck.@Nullable Member suspect) {}

  private final Roster roster;
  private final ClientInquiry.Listing asked;
  private final Map<Long, ClientRisk> sentOn;

  /** By their clients' positions. */
  private final NavigableMap<Long, List<Row>> rows = new TreeMap<>();

  private long until = POSITIONS;

  /** {@code sentOn} has the risks of the clients that have been sent to another cluster. */
  public Listing(Roster roster, ClientInquiry.Listing asked, Map<Long, ClientRisk> sentOn) {
    this.sentOn = sentOn;
    this.roster = roster;
    this.asked = asked;
  }

  public void addConnections(
      Clients clients, Predicate<Client> isListenerMissing, Scheduler loop, Runnable done) {
    Slices.run(
        loop,
        List.copyOf(clients.all()).iterator(),
        it -> add(it, isListenerMissing, loop.nowMs()),
        done);
  }

  public void finish(RejoinCheck check, Scheduler loop, Consumer<ClientFinding> done) {
    List<Roster.Entry> departed = asked.getOnlyAtRisk() ? List.of() : roster.departed();
    Slices.run(
        loop,
        departed.iterator(),
        entry -> {
          if (spans(entry.name())) {
            keep(new Row(entry.lastRecord(loop.nowMs()).toBuilder(), null));
          }
        },
        () -> conclude(check, loop, done));
  }

  private void conclude(RejoinCheck check, Scheduler loop, Consumer<ClientFinding> done) {
    List<Row> all = rows.values().stream().flatMap(List::stream).toList();
    var page = ClientFinding.newBuilder().setUntil(until % POSITIONS);
    check.findSafe(
        all.stream().flatMap(row -> Stream.ofNullable(row.suspect())).toList(),
        safe ->
            Slices.run(
                loop,
                all.iterator(),
                row -> {
                  boolean isSafe = row.suspect() != null && safe.contains(row.suspect());
                  ClientRecord.Builder record = isSafe ? cleared(row.record()) : row.record();
                  if (isWanted(record)) {
                    page.addRecords(record.build().toByteString());
                  }
                },
                () -> done.accept(page.build())));
  }

  private void add(Client client, Predicate<Client> isListenerMissing, long nowMs) {
    KnownClient name = client.name();
    if (name == null || client.isClosed() || !spans(name)) {
      return;
    }
    ClientRecord.Builder record = Roster.describe(client, name, nowMs);
    if (isListenerMissing.test(client)) {
      record.addRisks(ClientRisk.LISTENER_MISSING);
    }
    ClientRisk onItsWay = sentOn.get(name.key());
    if (onItsWay != null) {
      record.addRisks(onItsWay);
    }
    if (record.getRisksList().contains(ClientRisk.SKIPS_AT_REJOIN)) {
      ClientUsage usage = client.profile().usage();
      keep(new Row(record, new RejoinCheck.Member(usage.group(), usage.memberId())));
    } else {
      keep(new Row(record, null));
    }
  }

  /**
   * Only listed clients count towards the limit. Every page walks all connections and waits for the
   * realm's slowest node, so thousands of safe clients must not add pages to a list of risks.
   */
  private void keep(Row row) {
    if (isWanted(row.record())) {
      long position = ClientStatus.positionOf(row.record().getClient());
      rows.computeIfAbsent(position, _ -> new ArrayList<>(1)).add(row);
      if (rows.size() > Math.max(1, asked.getLimit())) {
        until = rows.pollLastEntry().getKey();
      }
    }
  }

  private boolean isWanted(ClientRecord.Builder record) {
    return !asked.getOnlyAtRisk() || record.getRisksCount() > 0 || record.getFragileFetch();
  }

  private static ClientRecord.Builder cleared(ClientRecord.Builder record) {
    var others = new ArrayList<>(record.getRisksList());
    others.remove(ClientRisk.SKIPS_AT_REJOIN);
    return record.clearRisks().addAllRisks(others);
  }

  private boolean spans(KnownClient name) {
    long position = ClientStatus.positionOf(name.key());
    return position >= asked.getFrom() && position < until;
  }
}
