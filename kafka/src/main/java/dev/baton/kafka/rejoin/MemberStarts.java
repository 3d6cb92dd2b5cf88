package dev.baton.kafka.rejoin;

import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.request.ClientCall;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData;

/**
 * Tells a coordinator that a kafkajs member starts at the latest offset, so that it skips nothing
 * if it must rejoin. Its ListOffsets shows that, but names no group. So it counts in two cases:
 *
 * <ul>
 *   <li>It comes by the connection of the member's join, which no other consumer shares.
 *   <li>The member must have made one lately, and all that the partition has had were for the end.
 * </ul>
 *
 * The end is the stable one, which kafkajs asks for by default, as that is what coordinators log.
 */
public final class MemberStarts {

  private static final short LAST_KAFKAJS_VERSION = 3;

  /** Two nodes measure the times that are compared, each as of the start of its loop's turn. */
  private static final long MARGIN_MS = 1_000;

  private static final Request FOR_END = barrier(Request.Barrier.newBuilder().setLooksUpEnd(true));
  private static final Request FOR_START =
      barrier(Request.Barrier.newBuilder().setLooksUpEnd(false));
  private static final Request WITH_LOOKUPS =
      barrier(Request.Barrier.newBuilder().setWithLookups(true));

  private MemberStarts() {}

  /** The barrier of a ListOffsets, which tells the leader what kafkajs may be asking. */
  public static Request barrierFor(long timestamp, short version, boolean readCommitted) {
    if (version > LAST_KAFKAJS_VERSION) {
      return Requests.BARRIER;
    }
    if (timestamp != LATEST_TIMESTAMP) {
      return FOR_START;
    }
    return readCommitted ? FOR_END : Requests.BARRIER;
  }

  public static void onListOffsets(
      Mirror mirror, ClientProfile client, ListOffsetsRequestData request) {
    if (!client.uncommitted().lookups().isKafkajsMember()
        || request.isolationLevel() != IsolationLevel.READ_COMMITTED.id()) {
      return;
    }
    StartAtEnd.Builder start = startOf(client);
    for (var topic : request.topics()) {
      if (topic.partitions().stream().anyMatch(it -> it.timestamp() == LATEST_TIMESTAMP)) {
        start.addTopics(topic.name());
      }
    }
    tell(mirror, start);
  }

  public static void onHeartbeat(Mirror mirror, ClientProfile client) {
    List<TopicPartition> lookedUp = client.uncommitted().lookups().onHeartbeat();
    if (lookedUp.isEmpty()
        || mirror.catalog().featureLevel() < FeatureLevel.KNOWN_LOOKUPS
        || Adoptions.isUnderWay(mirror.catalog().adoptedKafka())) {
      return;
    }
    long sinceMs = client.uncommitted().lookups().expectedSinceMs() - MARGIN_MS;
    StartAtEnd.Builder start = startOf(client);
    var gather = new Gather();
    for (TopicPartition named : lookedUp) {
      PartitionId partition =
          MetadataCache.partition(mirror.catalog().topic(named.topic()), named.partition());
      if (partition != null) {
        mirror.call(
            partition,
            WITH_LOOKUPS,
            gather.part(
                reply -> {
                  if (wasAskedOnlyForEnd(reply, mirror.scheduler().nowMs() - sinceMs)) {
                    start.addTopics(named.topic());
                  }
                }));
      }
    }
    gather.then(() -> tell(mirror, start));
  }

  private static boolean wasAskedOnlyForEnd(Reply leader, long withinMs) {
    return Replies.isOk(leader)
        && leader.getStartLookedUpAgoMs() > withinMs
        && leader.getEndLookedUpAgoMs() <= withinMs;
  }

  private static StartAtEnd.Builder startOf(ClientProfile client) {
    return StartAtEnd.newBuilder()
        .setGroup(client.usage().group())
        .setMember(client.usage().memberId());
  }

  /** If the news is lost, the member's start only stays unknown. */
  private static void tell(Mirror mirror, StartAtEnd.Builder start) {
    if (start.getTopicsCount() > 0) {
      var call = GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setStartAtEnd(start).build();
      mirror.call(
          PartitionId.shardOf(start.getGroup()),
          Request.newBuilder().setGroup(call.toByteString()).build(),
          _ -> {});
    }
  }

  private static Request barrier(Request.Barrier.Builder question) {
    return Request.newBuilder().setBarrier(question).build();
  }
}
