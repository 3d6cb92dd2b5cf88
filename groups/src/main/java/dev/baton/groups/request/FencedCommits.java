package dev.baton.groups.request;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a commit that partitions refused because a later coordinator had reached them. It was
 * never stored and never can be, so it alone may get a new token from that coordinator.
 *
 * @param results where the outcomes of {@code request} belong in {@code whole}, in order
 */
public record FencedCommits(
    OffsetCommitRequestData request,
    List<OffsetCommitResponsePartition> results,
    OffsetCommitResponseData whole) {
  /** Marks such a partition in a coordinator's response. No client is ever given it. */
  public static final Errors MARK = Errors.FENCED_LEADER_EPOCH;

  /** Null unless this is a commit's response, and some of its partitions were fenced. */
  public static @Nullable FencedCommits of(ApiMessage request, ApiMessage response) {
    if (!(request instanceof OffsetCommitRequestData commit
        && response instanceof OffsetCommitResponseData whole
        && hasMark(whole))) {
      return null;
    }
    List<OffsetCommitResponsePartition> marked =
        resultsOf(whole).stream().filter(FencedCommits::isMarked).toList();
    var rest = commit.duplicate();
    for (int t = 0; t < rest.topics().size(); t++) {
      var topic = rest.topics().get(t);
      var kept = new ArrayList<OffsetCommitRequestPartition>();
      for (int p = 0; p < topic.partitions().size(); p++) {
        if (isMarked(whole.topics().get(t).partitions().get(p))) {
          kept.add(topic.partitions().get(p));
        }
      }
      topic.setPartitions(kept);
    }
    rest.topics().removeIf(topic -> topic.partitions().isEmpty());
    return new FencedCommits(rest, marked, whole);
  }

  /** Gives the response to the whole commit, from the response to its fenced part. */
  public ApiMessage complete(ApiMessage response) {
    var outcomes = resultsOf((OffsetCommitResponseData) response);
    for (int i = 0; i < results.size(); i++) {
      results.get(i).setErrorCode(outcomes.get(i).errorCode());
    }
    return whole;
  }

  private static boolean hasMark(OffsetCommitResponseData response) {
    for (var topic : response.topics()) {
      for (var result : topic.partitions()) {
        if (isMarked(result)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isMarked(OffsetCommitResponsePartition result) {
    return result.errorCode() == MARK.code();
  }

  private static List<OffsetCommitResponsePartition> resultsOf(OffsetCommitResponseData response) {
    return response.topics().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }
}
