package dev.baton.kafka.shedding;

import dev.baton.core.api.Broker;
import dev.baton.core.port.Scheduler;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Operations;
import dev.baton.kafka.wire.Usage;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Hands group requests to {@link GroupApi}, and picks the moment to shed a classic Java member.
 *
 * <p>That client drops its connection when a heartbeat is refused, and fails every asynchronous
 * commit that it has sent since the heartbeat. The client times its heartbeats, and may send each
 * one just before a commit. So its heartbeats are forwarded, and its connection is closed just
 * after a commit's answer instead, which also makes it look its coordinator up.
 */
public final class GroupTraffic {
  /** An application that is busy leaves the socket to a thread that looks every 100 ms. */
  private static final long NOTICE_MS = 200;

  /**
   * A member that is closing commits and then leaves. Had it lost its coordinator in between, it
   * would not say so, and would keep its partitions until its session expired.
   */
  private static final long FAREWELL_MS = 50;

  private final Broker broker;
  private final Scheduler scheduler;
  private final GroupApi groups;

  public GroupTraffic(Broker broker) {
    this.broker = broker;
    this.scheduler = broker.scheduler();
    this.groups = new GroupApi(broker);
  }

  public void serve(Exchange exchange, ApiMessage request) {
    Client client = exchange.client();
    Usage usage = client.usage();
    long nowMs = scheduler.nowMs();
    record(usage, exchange, nowMs);
    boolean spared = isClassicJavaMember(usage) && !usage.commits.hasStopped(nowMs);
    groups.handle(
        client.identity(spared),
        exchange.header(),
        request,
        response -> {
          exchange.answer(Operations.allowAll(request, response));
          if (request instanceof OffsetCommitRequestData commit) {
            committed(client, commit.groupId());
          } else if (response instanceof FindCoordinatorResponseData found) {
            usage.toldOfNewBrokers |= namesSuccessor(found);
          }
        });
  }

  private static void record(Usage usage, Exchange exchange, long nowMs) {
    switch (exchange.header().apiKey()) {
      case FIND_COORDINATOR -> {
        return;
      }
      case OFFSET_FETCH, DESCRIBE_GROUPS, CONSUMER_GROUP_DESCRIBE -> recordRead(usage, nowMs);
      case OFFSET_COMMIT -> {
        usage.commits.committed(nowMs);
        usage.changesGroups = true;
      }
      case JOIN_GROUP, SYNC_GROUP, HEARTBEAT -> {
        usage.isClassicMember = true;
        usage.changesGroups = true;
      }
      case CONSUMER_GROUP_HEARTBEAT -> usage.changesGroups = true;
      default -> {}
    }
    usage.runsGroups = true;
    usage.servedAtMs = nowMs;
  }

  private static void recordRead(Usage usage, long nowMs) {
    if (usage.readGroupAtMs != Usage.NEVER) {
      usage.longestGroupReadGapMs =
          Math.max(usage.longestGroupReadGapMs, nowMs - usage.readGroupAtMs);
    }
    usage.readGroupAtMs = nowMs;
  }

  private static boolean isClassicJavaMember(Usage usage) {
    return usage.isClassicMember && usage.isJava;
  }

  private void committed(Client client, String group) {
    if (isClassicJavaMember(client.usage()) && groups.isServedElsewhere(group)) {
      scheduler.after(FAREWELL_MS, () -> closeBetweenCommits(client));
    }
  }

  private void closeBetweenCommits(Client client) {
    if (client.usage().commits.isClearFor(NOTICE_MS, scheduler.nowMs())) {
      client.closeIfQuiet();
    }
  }

  /** An admin client that is given a broker it does not know refreshes its metadata. */
  private boolean namesSuccessor(FindCoordinatorResponseData found) {
    return found.coordinators().isEmpty()
        ? broker.isSuccessor(found.nodeId())
        : found.coordinators().stream().anyMatch(each -> broker.isSuccessor(each.nodeId()));
  }
}
