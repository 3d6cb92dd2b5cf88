package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.envoy.CatalogDifferences.Change;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.User;
import dev.baton.groups.request.TopicIds;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.AccessControlEntryRecord;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metadata.RemoveAccessControlEntryRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.RemoveUserScramCredentialRecord;
import org.apache.kafka.common.metadata.UserScramCredentialRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.common.MetadataVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogDifferencesTest {
  private final BothSides sides = new BothSides();
  private boolean haveLogins;

  @Test
  void aTopicIsCopiedWithItsIdAndTheConfigsThatBatonHonours() {
    sides.createInKafka("__consumer_offsets");
    Uuid id = sides.createInKafka("orders");
    sides.configureInKafka("orders", "retention.ms", "-1");
    sides.configureInKafka("orders", "remote.storage.enable", "true");
    Topic copy = create();
    assertThat(TopicIds.of(sides, copy)).isEqualTo(id);
    assertThat(copy.getConfigsMap()).isEqualTo(Map.of("retention.ms", "-1"));
    assertThat(next()).isEmpty();

    sides.addPartition(id, 1);
    assertThat(next()).containsExactly(new Change.Grow(copy, 2));
    sides.configureInKafka("orders", "retention.ms", null);
    assertThat(next())
        .containsExactly(new Change.Configure(copy, Map.of(), List.of("retention.ms")));
  }

  @Test
  void aGroupsSessionTimeoutIsCopiedAndRemoved() {
    var group = new ConfigResource(ConfigResource.Type.GROUP, "billing");
    String stored = RealmSettings.sessionTimeoutOf("billing");
    sides.configureInKafka(group, "consumer.session.timeout.ms", "50000");
    assertThat(next()).containsExactly(new Change.Defaults(Map.of(stored, "50000"), List.of()));

    sides.realmConfigs.put(stored, "50000");
    assertThat(next()).isEmpty();
    sides.configureInKafka(group, "consumer.session.timeout.ms", null);
    assertThat(next()).containsExactly(new Change.Defaults(Map.of(), List.of(stored)));
  }

  @Test
  void quotasFollowKafkasButForThoseThatBatonLacks() {
    var anyUser = new ClientQuotaRecord.EntityData().setEntityType("user").setEntityName(null);
    var quota = new ClientQuotaRecord().setEntity(List.of(anyUser)).setValue(1_024);
    sides.log(quota.setKey("controller_mutation_rate"));
    sides.log(quota.setKey("producer_byte_rate"));
    var copy = Map.of("quota/producer_byte_rate/user=", "1024.0");
    assertThat(next()).containsExactly(new Change.Defaults(copy, List.of()));
    sides.realmConfigs.putAll(copy);
    assertThat(next()).isEmpty();

    sides.log(quota.setRemove(true));
    assertThat(next()).containsExactly(new Change.Defaults(Map.of(), List.copyOf(copy.keySet())));
  }

  @Test
  void aRecreatedTopicIsDeletedFirst() {
    Uuid id = sides.createInKafka("orders");
    Topic copy = create();
    sides.log(new RemoveTopicRecord().setTopicId(id));
    sides.createInKafka("orders");
    assertThat(next()).containsExactly(new Change.Delete(copy));
    sides.adopted.setRetired(true);
    assertThat(next()).isEmpty();
  }

  @Test
  void olderMetadataThanTheCatalogsDeletesNothing() {
    KafkaView before = sides.view();
    sides.createInKafka("orders");
    create();
    sides.adopted.setMetadataOffset(sides.view().offset());
    assertThat(
            new CatalogDifferences(before, sides.configs(), sides, 3, haveLogins, _ -> false)
                .next())
        .isEmpty();
  }

  @Test
  void topicsWaitForTheRetentionThatBrokersFilesSet() {
    sides.createInKafka("orders");
    assertThat(
            new CatalogDifferences(
                    sides.view(), ServerConfigs.UNKNOWN, sides, 3, haveLogins, _ -> false)
                .next())
        .isEmpty();
    sides.brokerConfigs.put("log.retention.hours", "-1");
    assertThat(next())
        .containsExactly(new Change.Defaults(Map.of("retention.ms", "-1"), List.of()));
  }

  @Test
  void aDefaultThatChangedBeforeATopicDidIsCopiedFirstWithoutAnotherSurvey() {
    sides.brokerConfigs.put("log.retention.ms", "5000");
    sides.realmConfigs.put("retention.ms", "5000");
    sides.createInKafka("orders");
    sides.configureInKafka("orders", "retention.ms", "-1");
    create();

    sides.configureInKafka(
        new ConfigResource(ConfigResource.Type.BROKER, ""), "log.retention.ms", "-1");
    sides.configureInKafka("orders", "retention.ms", null);
    assertThat(next())
        .containsExactly(new Change.Defaults(Map.of("retention.ms", "-1"), List.of()));

    sides.configureInKafka(
        new ConfigResource(ConfigResource.Type.BROKER, "0"), "log.retention.ms", "7000");
    assertThat(next())
        .containsExactly(new Change.Defaults(Map.of("retention.ms", "7000"), List.of()));
  }

  @Test
  void anAclThatKafkaNeverMatchesGrantsNothing() {
    sides.setVersion(MetadataVersion.IBP_3_9_IV0);
    sides.log(acl(1, "10.0.0.0/8", AclPermissionType.ALLOW));
    sides.log(acl(2, "::1", AclPermissionType.ALLOW));
    sides.log(acl(3, "0:0:0:0:0:0:0:1", AclPermissionType.ALLOW));
    changeAccess();
    assertThat(sides.access.acls()).extracting(Acl::getName).containsExactly("topic3");

    sides.setVersion(MetadataVersion.LATEST_PRODUCTION);
    changeAccess();
    assertThat(sides.access.acls()).extracting(Acl::getName).containsOnly("topic1", "topic3");
  }

  @Test
  void aDefaultStaysWhileTheBrokersDisagree() {
    sides.realmConfigs.put("retention.ms", "-1");
    sides.brokerConfigs.put("log.retention.hours", "-1");
    sides.brokers.put(1, Map.of("log.retention.hours", "168"));
    assertThat(next()).isEmpty();
    sides.brokerConfigs.put("log.retention.hours", "168");
    assertThat(next()).containsExactly(new Change.Defaults(Map.of(), List.of("retention.ms")));
  }

  @Test
  void usersAndAclsAreCopiedAndRevoked() {
    byte[] key = {1, 2, 3};
    sides.adopted.putProperties("super.users", "User:other; User:billing");
    sides.useAcls();
    offer("SCRAM-SHA-512");
    sides.log(credential("billing", 2, key));
    sides.log(acl(1, "*", AclPermissionType.ALLOW));
    sides.log(acl(2, "never.matches", AclPermissionType.ALLOW));
    changeAccess();
    assertThat(sides.access.user("billing").getCredentials(0).getStoredKey().toByteArray())
        .isEqualTo(key);
    assertThat(sides.access.user("billing").getSuperUser()).isTrue();
    assertThat(sides.access.acls()).extracting(Acl::getName).containsExactly("topic1");
    assertThat(next()).isEmpty();

    sides.log(new RemoveAccessControlEntryRecord().setId(new Uuid(9, 1)));
    sides.log(new RemoveUserScramCredentialRecord().setName("billing").setMechanism((byte) 2));
    changeAccess();
    assertThat(sides.access.users()).isEmpty();
    assertThat(sides.access.acls()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11})
  void aCredentialThatNoListenerAsksForIsNotCopied(int featureLevel) {
    sides.featureLevel = featureLevel;
    sides.brokerConfigs.put("sasl.enabled.mechanisms", "SCRAM-SHA-512");
    sides.log(credential("billing", 2, new byte[] {1}));
    assertThat(next()).isEmpty();
    assertThat(whileUnknown()).isEmpty();

    sides.useAcls();
    offer("PLAIN");
    assertThat(next()).isEmpty();
  }

  @Test
  void aMechanismThatKafkaDoesNotOfferIsDroppedOnceAllNodesAgree() {
    sides.featureLevel = 10;
    sides.useAcls();
    offer("SCRAM-SHA-512");
    sides.log(credential("billing", 1, new byte[] {1}));
    sides.log(credential("billing", 2, new byte[] {2}));
    changeAccess();
    assertThat(sides.access.user("billing").getCredentialsCount()).isEqualTo(2);

    sides.featureLevel = 11;
    changeAccess();
    assertThat(sides.access.user("billing").getCredentialsList())
        .extracting(Credential::getMechanism)
        .containsExactly(2);
    assertThat(whileUnknown()).isEmpty();
  }

  @Test
  void superUsersNeedNoCredentialWhereKafkaNeedsNone() {
    sides.useAcls();
    sides.adopted.putProperties("super.users", "User:CN=broker,O=Acme;User:ANONYMOUS");
    offer("SCRAM-SHA-512");
    assertThat(next()).isEmpty();

    sides.register(0, new Uuid(1, 1), SecurityProtocol.SSL);
    sides.brokerConfigs.put("ssl.client.auth", "required");
    changeAccess();
    assertThat(sides.access.users()).extracting(User::getName).containsExactly("CN=broker,O=Acme");
    assertThat(sides.access.user("CN=broker,O=Acme").getSuperUser()).isTrue();
    assertThat(whileUnknown()).isEmpty();
  }

  @Test
  void everyoneMayDoAllUntilKafkaHasAnAuthorizer() {
    haveLogins = true;
    offer("PLAIN");
    sides.brokerConfigs.put("authorizer.class.name", "");
    sides.controllerConfigs.put("authorizer.class.name", "any");
    assertThat(next()).isEmpty();

    sides.controllerConfigs.clear();
    assertThat(whileUnknown()).isEmpty();
    changeAccess();
    assertThat(sides.access.acls()).hasSize(4).allMatch(it -> it.getPrincipal().equals("User:*"));
    assertThat(whileUnknown()).isEmpty();

    sides.useAcls();
    assertThat(((Change.Access) next().getFirst()).revokes()).isTrue();
    changeAccess();
    assertThat(sides.access.acls()).isEmpty();
  }

  /** Brokers that have got an authorizer give their configs only to some users. */
  @Test
  void theControllersAuthorizerEndsThatThoughTheBrokersAreSilent() {
    haveLogins = true;
    offer("PLAIN");
    sides.brokerConfigs.put("authorizer.class.name", "");
    changeAccess();
    sides.brokers.clear();
    assertThat(next()).isEmpty();

    sides.controllerConfigs.put("authorizer.class.name", "any");
    assertThat(next()).singleElement().matches(it -> ((Change.Access) it).revokes());
    changeAccess();
    assertThat(sides.access.acls()).isEmpty();
  }

  @Test
  void anonymousIsNoUserIfKafkaHasNoAuthorizer() {
    sides.brokerConfigs.put("authorizer.class.name", "");
    sides.adopted.putProperties("super.users", "User:admin;User:ANONYMOUS");

    assertThat(next()).isEmpty();
  }

  @Test
  void anonymousIsASuperUserWhileKafkaSaysSo() {
    sides.brokerConfigs.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    sides.adopted.putProperties("super.users", "User:ANONYMOUS");
    changeAccess();
    assertThat(sides.access.user("ANONYMOUS").getSuperUser()).isTrue();
    assertThat(next()).isEmpty();
    assertThat(
            new CatalogDifferences(
                    sides.view(), ServerConfigs.UNKNOWN, sides, 3, haveLogins, _ -> false)
                .next())
        .isEmpty();

    sides.adopted.putProperties("super.users", "User:other");
    changeAccess();
    assertThat(sides.access.users()).isEmpty();
  }

  @Test
  void denialsAreCopiedBeforeAnyGrant() {
    for (int number = 0; number < 1_200; number++) {
      sides.log(
          acl(number, "*", number % 100 == 0 ? AclPermissionType.DENY : AclPermissionType.ALLOW));
    }
    changeAccess();
    assertThat(sides.access.acls()).hasSize(1_000).filteredOn(Acl::getDeny).hasSize(12);
  }

  private static AccessControlEntryRecord acl(
      int number, String host, AclPermissionType permission) {
    return new AccessControlEntryRecord()
        .setId(new Uuid(9, number))
        .setResourceType(ResourceType.TOPIC.code())
        .setResourceName("topic" + number)
        .setPatternType(PatternType.LITERAL.code())
        .setPrincipal("User:billing")
        .setHost(host)
        .setOperation(AclOperation.READ.code())
        .setPermissionType(permission.code());
  }

  private static UserScramCredentialRecord credential(String user, int mechanism, byte[] key) {
    return new UserScramCredentialRecord()
        .setName(user)
        .setMechanism((byte) mechanism)
        .setIterations(4_096)
        .setSalt(key)
        .setStoredKey(key)
        .setServerKey(key);
  }

  private void offer(String mechanism) {
    sides.register(0, new Uuid(1, 1), SecurityProtocol.SASL_SSL);
    sides.brokerConfigs.put("sasl.enabled.mechanisms", mechanism);
  }

  private List<Change> whileUnknown() {
    return new CatalogDifferences(
            sides.view(), ServerConfigs.UNKNOWN, sides, 3, haveLogins, _ -> false)
        .next();
  }

  private void changeAccess() {
    assertThat(sides.access.apply(((Change.Access) next().getFirst()).change()))
        .isEqualTo(Replies.OK);
  }

  private Topic create() {
    assertThat(next()).hasSize(1);
    var creation = (Change.Create) next().getFirst();
    sides.topics.add(creation.topic().toBuilder().addFirstLegs(Leg.getDefaultInstance()).build());
    return sides.topics.getLast();
  }

  private List<Change> next() {
    return new CatalogDifferences(sides.view(), sides.configs(), sides, 3, haveLogins, _ -> false)
        .next();
  }
}
