package dev.baton.control.clients;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Asks all nodes for their clients, a page at a time, so that neither this node's memory nor a turn
 * of its loop grows with their number. A node that fails to answer once is not asked again.
 */
final class ClientPoll {
  /** Longer than a node takes to give up on a group's coordinator. */
  private static final long PATIENCE_MS = 3_000;

  /** Over all nodes. A client counts once at each node that knows it. */
  private static final int CLIENTS_PER_PAGE = 12_000;

  private static final int MIN_CLIENTS_PER_NODE = 100;

  private final Host host;
  private final Inquiries inquiries;
  private final boolean onlyAtRisk;
  private final SortedSet<Integer> asked = new TreeSet<>();
  private final SortedSet<Integer> absent = new TreeSet<>();
  private final SortedSet<Integer> late = new TreeSet<>();

  ClientPoll(Host host, Inquiries inquiries, Collection<Integer> nodes, boolean onlyAtRisk) {
    this.host = host;
    this.inquiries = inquiries;
    this.onlyAtRisk = onlyAtRisk;
    asked.addAll(nodes);
  }

  static List<Integer> idsOf(Collection<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getId).toList();
  }

  /** The nodes that are out of reach, or run a release that lists no clients. */
  SortedSet<Integer> absent() {
    return absent;
  }

  /** The nodes that are up, and have not answered in time. */
  SortedSet<Integer> late() {
    return late;
  }

  void forEach(Consumer<RealmClient> visit, Runnable done) {
    forEachFrom(0, visit, done);
  }

  private void forEachFrom(long from, Consumer<RealmClient> visit, Runnable done) {
    page(
        from,
        visit,
        next -> {
          if (next == 0) {
            done.run();
          } else {
            forEachFrom(next, visit, done);
          }
        });
  }

  /** {@code done} gets the position at which the next page begins, or zero after the last. */
  void page(long from, Consumer<RealmClient> visit, Consumer<Long> done) {
    var listing =
        ClientInquiry.Listing.newBuilder()
            .setFrom(from)
            .setLimit(Math.max(MIN_CLIENTS_PER_NODE, CLIENTS_PER_PAGE / (asked.size() + 1)))
            .setOnlyAtRisk(onlyAtRisk);
    var inquiry = Inquiry.newBuilder().setClients(ClientInquiry.newBuilder().setListing(listing));
    var page = new Page(visit, done);
    for (int node : List.copyOf(asked)) {
      inquiries.ask(node, PartitionId.CATALOG, inquiry, finding -> page.add(node, finding));
    }
    page.endIfComplete();
  }

  private final class Page {
    private final Consumer<RealmClient> visit;
    private final Consumer<Long> done;
    private final SortedSet<Integer> awaited = new TreeSet<>(asked);
    private final Map<Integer, ClientFinding> findings = new TreeMap<>();
    private final Map<Long, RealmClient> clients = new LinkedHashMap<>();
    private final Scheduler.Timer timeout = host.scheduler().after(PATIENCE_MS, this::end);
    private long until = ClientStatus.POSITIONS;
    private boolean ended;

    Page(Consumer<RealmClient> visit, Consumer<Long> done) {
      this.visit = visit;
      this.done = done;
    }

    void add(int node, Finding finding) {
      if (ended) {
        return;
      }
      awaited.remove(node);
      if (finding.hasClients()) {
        findings.put(node, finding.getClients());
        long end = finding.getClients().getUntil();
        until = end == 0 ? until : Math.min(until, end);
      } else {
        // A node that is up finds nothing only if its link was reset meanwhile.
        (host.directory().isUp(node) ? late : absent).add(node);
      }
      endIfComplete();
    }

    void endIfComplete() {
      if (awaited.isEmpty() && !ended) {
        timeout.cancel();
        end();
      }
    }

    private void end() {
      ended = true;
      late.addAll(awaited);
      asked.retainAll(findings.keySet());
      merge(findings.entrySet().iterator());
    }

    private void merge(Iterator<Map.Entry<Integer, ClientFinding>> nodes) {
      if (!nodes.hasNext()) {
        Slices.run(
            host.scheduler(),
            clients.values().iterator(),
            visit,
            () -> done.accept(until % ClientStatus.POSITIONS));
        return;
      }
      var next = nodes.next();
      Slices.run(
          host.scheduler(),
          next.getValue().getRecordsList().iterator(),
          bytes -> note(next.getKey(), bytes),
          () -> {
            if (next.getValue().getRecordsCount() == 0) {
              merge(nodes);
            } else {
              host.scheduler().soon(() -> merge(nodes));
            }
          });
    }

    private void note(int node, ByteString bytes) {
      ClientRecord record;
      try {
        record = ClientRecord.parseFrom(bytes);
      } catch (InvalidProtocolBufferException _) {
        late.add(node);
        return;
      }
      if (ClientStatus.positionOf(record.getClient()) < until) {
        clients
            .computeIfAbsent(record.getClient(), _ -> new RealmClient(new ArrayList<>(2)))
            .connections()
            .add(new RealmClient.Connection(node, record));
      }
    }
  }
}
