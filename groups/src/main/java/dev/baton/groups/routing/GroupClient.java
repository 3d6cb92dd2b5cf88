package dev.baton.groups.routing;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Moment;
import java.util.ArrayList;
import java.util.List;

/** A client's connection, as the groups know it. It lasts as long as the connection. */
public final class GroupClient {
  /** How a library sends its commits. */
  public enum Kind {
    /** Kafka's own, which pipelines them too. */
    JAVA,
    PIPELINES,

    /** It pipelines too, is no admin client, and repeats what an earlier connection left open. */
    RESUMES,
    AWAITS_ANSWERS,

    /** It awaits answers too, and is known never to send an old commit after a newer one. */
    KEEPS_ORDER;

    private boolean awaitsAnswers() {
      return this == AWAITS_ANSWERS || this == KEEPS_ORDER;
    }
  }

  private final Kind kind;
  private final Origin origin;

  /** A consumer has one, and an admin client at most one for each shard. */
  private final List<RequestQueue> queues = new ArrayList<>(1);

  /**
   * @param id random, and unique in the realm
   * @param host its IP address
   * @param user whom it has logged in as, or empty
   * @param opened before its first answer
   */
  public GroupClient(
      long id, String host, String user, Kind kind, Moment opened, long openedAtWallMs) {
    this.kind = kind;
    origin =
        Origin.newBuilder()
            .setConnection(id)
            .setClientHost(host)
            .setUser(user)
            .setJava(kind == Kind.JAVA)
            .setKeepsOrder(kind == Kind.KEEPS_ORDER)
            .setResumes(kind == Kind.RESUMES)
            // The Go libraries are among these.
            .setEpochDefaultsToZero(kind.awaitsAnswers())
            // Sarama and kafka-go.
            .setEpochIsUnread(kind == Kind.KEEPS_ORDER)
            // Java repeats a refused reset or deletion by itself.
            .setCanConfirm(kind != Kind.JAVA)
            .setOpenedAtMs(opened.ms())
            .setNumber(opened.number())
            .setAliveAtMs(opened.ms())
            .setConnectedAtMs(openedAtWallMs)
            .build();
  }

  private GroupClient(Kind kind, Origin origin) {
    this.kind = kind;
    this.origin = origin;
  }

  /**
   * The same client, for a request that changes nothing and need not wait behind its others. Any
   * thread may ask.
   */
  public GroupClient apart() {
    return new GroupClient(kind, origin);
  }

  boolean isJava() {
    return kind == Kind.JAVA;
  }

  /** Whether the connection must be closed behind its answers, for the client to open another. */
  public boolean mustReconnect() {
    for (int i = 0; i < queues.size(); i++) {
      if (queues.get(i).mustReconnect()) {
        return true;
      }
    }
    return false;
  }

  /** Whether a heartbeat has sent the client away, and it has not come back to its coordinator. */
  public boolean wasSentAway() {
    return queues.stream().anyMatch(RequestQueue::wasSentAway);
  }

  public RequestQueue queue(PartitionId shard, Broker broker, CoordinatorLocator locator) {
    for (int i = 0; i < queues.size(); i++) {
      if (queues.get(i).shard().equals(shard)) {
        return queues.get(i);
      }
    }
    var own = origin.toBuilder().setNode(broker.self().getId());
    Token after = locator.tokenAt(shard, own.getOpenedAtMs());
    own.setAfterEpoch(after.getShardEpoch()).setAfterCounter(after.getCounter());
    var queue = new RequestQueue(broker, locator, shard, own.build(), !kind.awaitsAnswers());
    queues.add(queue);
    return queue;
  }
}
