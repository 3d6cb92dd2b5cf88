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
import java.util.function.Consumer;

/**
 * One page of this node's clients. It passes from one client loop to the next, and ends on the
 * protocol loop. Each adds its part a slice at a time, between requests.
 */
public final class Listing {
  private record Suspect(RejoinCheck.Member member, ClientRecord.Builder record) {}

  private final Roster roster;
  private final ClientInquiry.Listing asked;
  private final Map<Long, ClientRisk> sentOn;
  private final long until;
  private final ClientFinding.Builder page = ClientFinding.newBuilder();
  private final List<Suspect> suspects = new ArrayList<>();

  /** {@code sentOn} has the risks of the clients that have been sent to another cluster. */
  public Listing(Roster roster, ClientInquiry.Listing asked, Map<Long, ClientRisk> sentOn) {
    this.sentOn = sentOn;
    this.roster = roster;
    this.asked = asked;
    // Positions are hashes, so a share of them holds about that share of the clients.
    long span = POSITIONS / Math.max(1, Math.ceilDiv(roster.size(), Math.max(1, asked.getLimit())));
    until = Math.min(asked.getFrom() + span + 1, POSITIONS);
    page.setUntil(until % POSITIONS);
  }

  public void addConnections(Clients clients, Scheduler loop, Runnable done) {
    Slices.run(loop, List.copyOf(clients.all()).iterator(), it -> add(it, loop.nowMs()), done);
  }

  public void finish(RejoinCheck check, Scheduler loop, Consumer<ClientFinding> done) {
    List<Roster.Entry> departed = asked.getOnlyAtRisk() ? List.of() : roster.departed();
    Slices.run(
        loop,
        departed.iterator(),
        entry -> {
          if (spans(entry.name())) {
            page.addRecords(entry.lastRecord(loop.nowMs()).toByteString());
          }
        },
        () ->
            check.findSafe(
                suspects.stream().map(Suspect::member).toList(),
                safe ->
                    Slices.run(
                        loop,
                        suspects.iterator(),
                        it -> keep(safe.contains(it.member()) ? cleared(it.record()) : it.record()),
                        () -> done.accept(page.build()))));
  }

  private void add(Client client, long nowMs) {
    KnownClient name = client.name();
    if (name == null || client.isClosed() || !spans(name)) {
      return;
    }
    ClientRecord.Builder record = Roster.describe(client, name, nowMs);
    ClientRisk onItsWay = sentOn.get(name.key());
    if (onItsWay != null) {
      record.addRisks(onItsWay);
    }
    if (record.getRisksList().contains(ClientRisk.SKIPS_AT_REJOIN)) {
      ClientUsage usage = client.profile().usage();
      suspects.add(new Suspect(new RejoinCheck.Member(usage.group(), usage.memberId()), record));
    } else {
      keep(record);
    }
  }

  private void keep(ClientRecord.Builder record) {
    if (!asked.getOnlyAtRisk() || record.getRisksCount() > 0 || record.getFragileFetch()) {
      page.addRecords(record.build().toByteString());
    }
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
