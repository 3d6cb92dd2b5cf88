package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

final class DefaultAccessTest {
  private static final Map<ApiKeys, Errors> REFUSALS =
      Map.of(
          ApiKeys.METADATA, Errors.TOPIC_AUTHORIZATION_FAILED,
          ApiKeys.HEARTBEAT, Errors.GROUP_AUTHORIZATION_FAILED,
          ApiKeys.END_TXN, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);

  private final List<AclBinding> acls = new ArrayList<>();

  @Test
  void onlyARefusalOfWhatNoAclCoversShowsTheSetting() {
    for (ResourceType type :
        List.of(ResourceType.TOPIC, ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID)) {
      add(type, "other");
      assertThat(isRefused(false)).as("%s, by a broker that allows all", type).isFalse();
      assertThat(isRefused(true)).as("%s", type).isTrue();
      add(type, "*");
    }

    assertThat(isRefused(true)).isFalse();
  }

  private void add(ResourceType type, String name) {
    acls.add(
        new AclBinding(
            new ResourcePattern(type, name, PatternType.LITERAL),
            new AccessControlEntry("User:ann", "*", AclOperation.READ, AclPermissionType.ALLOW)));
  }

  private boolean isRefused(boolean refuses) {
    return DefaultAccess.isRefused(
        new DescribeAclsResponseData().setResources(DescribeAclsResponse.aclsResources(acls)),
        it -> {
          Errors error = refuses ? REFUSALS.get(it.apiKey()) : Errors.NOT_COORDINATOR;
          return it.build().getErrorResponse(error.exception());
        });
  }
}
