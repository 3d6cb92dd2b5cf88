package dev.baton.groups.request;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a commit that partitions refused with one code. It was not stored, so it alone may be
 * sent again and get a new token.
 *
 * @param results where the outcomes of {@code request} belong in {@code whole}, in order
 */
public record RefusedCommits(
    OffsetCommitRequestData request,
    List<OffsetCommitResponsePartition> results,
    OffsetCommitResponseData whole) {
  /**
   * Marks, in a coordinator's response, a partition that a later coordinator had reached. No client
   * is ever given it.
   */
  public static final Errors FENCED = Errors.FENCED_LEADER_EPOCH;

  /** Null unless this is a commit's response, and some of its partitions have that code. */
  public static @Nullable RefusedCommits of(ApiMessage request, ApiMessage response, Errors code) {
    if (!(request instanceof OffsetCommitRequestData commit
        && response instanceof OffsetCommitResponseData whole
        && anyHas(whole, it -> it == code.code()))) {
      return null;
    }
    List<OffsetCommitResponsePartition> marked =
        resultsOf(whole).stream().filter(it -> it.errorCode() == code.code()).toList();
    var rest = commit.duplicate();
    for (int t = 0; t < rest.topics().size(); t++) {
      var topic = rest.topics().get(t);
      var kept = new ArrayList<OffsetCommitRequestPartition>();
      for (int p = 0; p < topic.partitions().size(); p++) {
        if (whole.topics().get(t).partitions().get(p).errorCode() == code.code()) {
          kept.add(topic.partitions().get(p));
        }
      }
      topic.setPartitions(kept);
    }
    rest.topics().removeIf(topic -> topic.partitions().isEmpty());
    return new RefusedCommits(rest, marked, whole);
  }

  /** Gives the response to the whole commit, from the response to its refused part. */
  public ApiMessage complete(ApiMessage response) {
    var outcomes = resultsOf((OffsetCommitResponseData) response);
    for (int i = 0; i < results.size(); i++) {
      results.get(i).setErrorCode(outcomes.get(i).errorCode());
    }
    return whole;
  }

  public static boolean anyHas(OffsetCommitResponseData response, IntPredicate code) {
    for (var topic : response.topics()) {
      for (var result : topic.partitions()) {
        if (code.test(result.errorCode())) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<OffsetCommitResponsePartition> resultsOf(OffsetCommitResponseData response) {
    return response.topics().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }
}
