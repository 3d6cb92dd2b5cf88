package dev.baton.kafka;

import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.GROUP;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.produce;
import static org.apache.kafka.common.protocol.Errors.CLUSTER_AUTHORIZATION_FAILED;
import static org.apache.kafka.common.protocol.Errors.GROUP_AUTHORIZATION_FAILED;
import static org.apache.kafka.common.protocol.Errors.TOPIC_AUTHORIZATION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Status;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.access.Rules;
import dev.baton.kafka.wire.ConnectionPhase;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RulesTest extends OnSecuredRealm {
  private static final String ORDERS = Samples.TOPIC;

  @AutoClose RawClient ann;

  @BeforeEach
  void connect() throws IOException {
    ann = logIn("ann");
  }

  @Test
  void everyApiHasARuleAndACase() throws IOException {
    var versions = ann.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    List<ApiKeys> guarded =
        versions.apiKeys().stream()
            .map(api -> ApiKeys.forId(api.apiKey()))
            .filter(key -> !ConnectionPhase.LOGIN_APIS.contains(key))
            .toList();

    assertThat(guarded).allMatch(Rules::covers);
    assertThat(guarded)
        .filteredOn(key -> !RuleCases.FILTERED_ONLY.contains(key))
        .isSubsetOf(RuleCases.all().map(RuleCases.Case::key).toList());
  }

  static Stream<RuleCases.Case> cases() {
    return RuleCases.all();
  }

  /** In the API's oldest and newest version: refused with each other right, passed with its own. */
  @ParameterizedTest
  @MethodSource("cases")
  void needsExactlyItsRight(RuleCases.Case api) throws IOException {
    Errors denied =
        switch (api.resource()) {
          case TOPIC -> TOPIC_AUTHORIZATION_FAILED;
          case GROUP -> GROUP_AUTHORIZATION_FAILED;
          case TRANSACTIONAL_ID -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
          default -> CLUSTER_AUTHORIZATION_FAILED;
        };
    // This realm has no coordinators. Whatever passes is told to try again, which is enough here.
    realm.run(() -> realm.old.callStatus = Status.REFUSED);
    if (api.resource() == TOPIC) {
      allow(Acl.Operation.ALL, GROUP, RuleCases.GROUP_ID);
    }
    allow(Acl.Operation.ALL, Acl.Resource.TRANSACTIONAL_ID, RuleCases.TRANSACTION);
    allow(Acl.Operation.ALL, api.resource(), api.name());
    Acl denial =
        Acl.newBuilder()
            .setPrincipal("User:*")
            .setHost("*")
            .setResource(api.resource())
            .setName(api.name())
            .setOperation(api.operation())
            .setDeny(true)
            .build();
    change(AccessChange.newBuilder().addAddAcls(denial).build());
    long versions = realm.get(() -> realm.catalogVersion + realm.access.version());

    for (int version : api.versions()) {
      assertThat(errors(api.request(), version)).as("v%d", version).contains(denied);
    }
    assertThat(realm.get(() -> realm.catalogVersion + realm.access.version())).isEqualTo(versions);

    change(AccessChange.newBuilder().addRemoveAcls(denial).build());
    for (int version : api.versions()) {
      if (GroupApi.transactionApis().containsKey(api.key())) {
        // A node would repeat these for 20 s.
        realm.answerGroupsWith(api.key().messageType.newResponse(), version);
      }
      assertThat(errors(api.request(), version)).as("v%d", version).doesNotContain(denied);
    }
  }

  @Test
  void aHiddenTopicLooksLikeOneThatDoesNotExist() throws IOException {
    realm.createTopic("mine", 1);
    allow(READ, TOPIC, "mine");

    for (int version : new int[] {0, 12}) {
      var topics =
          ann.call(metadata(ORDERS, "absent"), version, MetadataResponseData.class).topics();
      assertThat(topics).hasSize(2);
      assertThat(topics.find(ORDERS).duplicate().setName("absent"))
          .isEqualTo(topics.find("absent"));
    }
    var everything =
        new MetadataRequestData().setTopics(null).setIncludeTopicAuthorizedOperations(true);
    assertThat(ann.call(everything, 12, MetadataResponseData.class).topics())
        .extracting(topic -> topic.name(), topic -> topic.topicAuthorizedOperations())
        .containsExactly(tuple("mine", Rights.bits(READ, DESCRIBE)));
  }

  @Test
  void writesTheAllowedPartOfARequest() throws IOException {
    realm.createTopic("mine", 1);
    allow(WRITE, TOPIC, "mine");
    ProduceRequestData request = produce(0, batch(1));
    request
        .topicData()
        .add(produce(0, batch(1)).topicData().iterator().next().duplicate().setName("mine"));

    var response = ann.call(request, BY_NAME, ProduceResponseData.class);

    assertThat(response.responses())
        .extracting(
            topic -> topic.name(), topic -> topic.partitionResponses().getFirst().errorCode())
        .containsExactly(
            tuple(ORDERS, TOPIC_AUTHORIZATION_FAILED.code()), tuple("mine", (short) 0));
    assertThat(realm.get(() -> realm.log(ORDERS, 0).endOffset)).isZero();
  }

  @Test
  void anIdGivesNoWayAroundItsTopicsName() throws IOException {
    var id = new Uuid(realm.realmId(), PartitionId.FIRST_USER_TOPIC);
    ProduceRequestData write = produce(0, batch(1));
    write.topicData().iterator().next().setName("").setTopicId(id);
    FetchRequestData read = fetch(0);
    read.topics().getFirst().setTopic("").setTopicId(id);
    allow(DESCRIBE, TOPIC, "mine");
    MetadataRequestData find = metadata("mine");
    find.topics().getFirst().setTopicId(id);

    assertThat(errors(write, 13)).contains(TOPIC_AUTHORIZATION_FAILED);
    assertThat(errors(read, 13)).contains(TOPIC_AUTHORIZATION_FAILED);
    assertThat(ann.call(find, 12, MetadataResponseData.class).toString()).doesNotContain(ORDERS);
  }

  @Test
  void aSessionCannotLieInWaitForTheIdOfAFutureTopic() throws IOException {
    FetchRequestData read = fetch(0).setSessionEpoch(0);
    read.topics()
        .getFirst()
        .setTopic("")
        .setTopicId(new Uuid(realm.realmId(), PartitionId.FIRST_USER_TOPIC + 1));

    var response = ann.call(read, 13, FetchResponseData.class);

    assertThat(response.sessionId()).isZero();
    assertThat(partitions(response).getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
  }

  @Test
  void confirmsTheCatalogBeforeItRefuses() throws IOException {
    var granted = AccessChange.newBuilder();
    granted.addUsersBuilder().setName("ann").setSuperUser(true);
    realm.run(
        () -> realm.old.confirmation = done -> done.accept(realm.access.apply(granted.build())));

    assertThat(Samples.write(ann, 0, batch(1)).errorCode()).isZero();
  }

  private Set<Errors> errors(ApiMessage request, int version) throws IOException {
    ApiMessage response = ann.call(request, version, ApiMessage.class);
    if (response instanceof DescribeUserScramCredentialsResponseData users) {
      return Set.of(Errors.forCode(users.errorCode()));
    }
    var bytes = MessageUtil.toByteBufferAccessor(response, (short) version);
    return AbstractResponse.parseResponse(ApiKeys.forId(request.apiKey()), bytes, (short) version)
        .errorCounts()
        .keySet();
  }
}
