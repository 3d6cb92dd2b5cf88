package dev.baton.kafka.shedding;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.Leaders.ShardLeader;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.CommitOutcomes;
import java.util.Map;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells a kafkajs member's seek back from its other lower commits, after it has had to rejoin.
 *
 * <p>kafkajs commits a seek, and forgets it at any error. A coordinator refuses lower offsets just
 * after a change, as they may be one of two other things:
 *
 * <ul>
 *   <li>A position that it mixed up as it rejoined. That is never below the commit that it was told
 *       then.
 *   <li>The repeat of a failed commit. There is none if its last coordinator says, once the member
 *       has stopped using that node, that no commit has failed there, and none fails here.
 * </ul>
 */
final class Seeks {
  /** What a commit is known to be. */
  enum Kind {
    ANY,
    SEEK_OR_REPEAT,
    SEEK
  }

  private final Mirror broker;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final NodeQuestions nodes;
  private final MemberCommits commits;

  Seeks(Mirror broker, MetadataCache metadataCache, Leaders leaders, Places places) {
    this.broker = broker;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
    nodes = new NodeQuestions(broker, places);
    commits = places.memberCommits();
  }

  /** Takes each group request of a library that may have to rejoin, with its answer. */
  void answered(Client client, ApiMessage request, ApiMessage response) {
    CommitOutcomes connection = client.profile().outcomes();
    long nowMs = broker.scheduler().nowMs();
    if (request instanceof JoinGroupRequestData join) {
      connection.joined(join.groupId(), hash(join.memberId()));
    } else if (request instanceof HeartbeatRequestData beat) {
      connection.answered(/* failed= */ false, nowMs);
      commits.heard(hash(beat.memberId()), connection);
    } else if (response instanceof OffsetCommitResponseData results) {
      connection.answered(
          GroupTraffic.resultsOf(results).anyMatch(it -> mayBeRepeated(it.errorCode())), nowMs);
    }
  }

  /** A member that is told to rejoin gives its commit up, and may seek anew as it joins. */
  private static boolean mayBeRepeated(short code) {
    return code != Errors.NONE.code() && code != Errors.REBALANCE_IN_PROGRESS.code();
  }

  /** A member that has rejoined is about to be told these commits, which are negative if none. */
  void beforeTelling(Client client, Map<PartitionId, Long> told, Gather gather) {
    CommitOutcomes connection = client.profile().outcomes();
    told.forEach((partition, commit) -> commits.told(connection, partition, commit));
    ShardLeader leader = leaders.leaderOfGroup(connection.group());
    if (leader == null
        || leader.former() == leader.node()
        || connection.hasNoRepeats(leader.sinceMs(), broker.scheduler().nowMs())) {
      return;
    }
    nodes.ask(
        leader.former(),
        PartitionId.shardOf(connection.group()),
        NodeQuestions.about(Places.nameOf(client)).setVouchFor(connection.member()),
        gather,
        answer -> {
          if (answer == MemberCommits.VOUCHED) {
            connection.vouchFor(broker.scheduler().nowMs());
          }
        },
        () -> {});
  }

  Kind kindOf(Client client, OffsetCommitRequestData commit) {
    if (!client.profile().hasRejoined()
        || commit.topics().size() != 1
        || commit.topics().getFirst().partitions().size() != 1) {
      return Kind.ANY;
    }
    var topic = commit.topics().getFirst();
    var asked = topic.partitions().getFirst();
    PartitionId partition =
        MetadataCache.partition(metadataCache.topic(topic.name()), asked.partitionIndex());
    CommitOutcomes connection = client.profile().outcomes();
    if (partition == null
        || !commits.isBelowAllTold(connection, partition, asked.committedOffset())) {
      return Kind.ANY;
    }
    ShardLeader leader = leaders.leaderOfGroup(commit.groupId());
    return leader != null && hasNoRepeats(connection, leader) ? Kind.SEEK : Kind.SEEK_OR_REPEAT;
  }

  /** A member that has yet to leave its last coordinator needs no other node to vouch for it. */
  private boolean hasNoRepeats(CommitOutcomes connection, ShardLeader leader) {
    long nowMs = broker.scheduler().nowMs();
    return connection.hasNoRepeats(leader.sinceMs(), nowMs)
        || (leader.former() == broker.self().getId() && connection.areAllSettled(nowMs));
  }

  private static long hash(String member) {
    return Hashing.xxh3_64().hashCharsToLong(member);
  }
}
