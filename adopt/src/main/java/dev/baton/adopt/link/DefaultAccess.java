package dev.baton.adopt.link;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Finds out whether a broker refuses what no ACL covers. It hides its {@code
 * allow.everyone.if.no.acl.found}, but shows it in the answer about a name that nobody uses. If
 * ACLs cover that name for every type, they have the name {@code *}, and the setting is idle.
 */
final class DefaultAccess {
  private static final String NOTHING = "baton-checks-its-rights";

  private record Question(ResourceType type, AbstractRequest.Builder<?> request, Errors refusal) {}

  private DefaultAccess() {}

  /** It asks at most one question, which changes nothing. */
  static boolean isRefused(
      DescribeAclsResponseData acls,
      Function<AbstractRequest.Builder<?>, AbstractResponse> broker) {
    List<AclBinding> all = DescribeAclsResponse.aclBindings(acls.resources());
    return questions()
        .filter(it -> all.stream().map(AclBinding::pattern).noneMatch(covering(it.type())::matches))
        .findFirst()
        .filter(it -> broker.apply(it.request()).errorCounts().containsKey(it.refusal()))
        .isPresent();
  }

  private static ResourcePatternFilter covering(ResourceType type) {
    return new ResourcePatternFilter(type, NOTHING, PatternType.MATCH);
  }

  /** Kafka checks the right first, so the broker need not be a coordinator. */
  private static Stream<Question> questions() {
    var beat = new HeartbeatRequestData().setGroupId(NOTHING).setMemberId(NOTHING);
    var abort = new EndTxnRequestData().setTransactionalId(NOTHING).setProducerId(-1);
    return Stream.of(
        new Question(
            ResourceType.TOPIC,
            new MetadataRequest.Builder(List.of(NOTHING), false),
            Errors.TOPIC_AUTHORIZATION_FAILED),
        new Question(
            ResourceType.GROUP,
            new HeartbeatRequest.Builder(beat),
            Errors.GROUP_AUTHORIZATION_FAILED),
        new Question(
            ResourceType.TRANSACTIONAL_ID,
            new EndTxnRequest.Builder(abort, false),
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED));
  }
}
