package dev.baton.kafka;

import static dev.baton.core.proto.Acl.Operation.CREATE;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Acl;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AutomaticTopicsTest extends OnSecuredRealm {
  @Test
  void aTopicIsCreatedOnlyIfBothTheRealmAndTheClientAllowIt() throws IOException {
    assertThat(ask("root", Samples.metadata("a"), "a"))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    turnOn();
    assertThat(ask("root", Samples.metadata("a").setAllowAutoTopicCreation(false), "a"))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(names()).containsExactly(Samples.TOPIC);

    assertThat(ask("root", Samples.metadata("a", "a b", "__consumer_offsets"), "a"))
        .isEqualTo(Errors.NONE);

    assertThat(names()).containsExactlyInAnyOrder(Samples.TOPIC, "a");
    assertThat(realm.get(() -> realm.topic("a").getFirstLegsCount())).isEqualTo(3);
  }

  @Test
  void itNeedsTheRightToCreateThatTopicOrAny() throws IOException {
    turnOn();
    allow(WRITE, Acl.Resource.TOPIC, "*");
    allow(CREATE, Acl.Resource.TOPIC, "b");

    assertThat(ask("ann", Samples.metadata("a", "b"), "a"))
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(names()).containsExactlyInAnyOrder(Samples.TOPIC, "b");

    allow(CREATE, Acl.Resource.CLUSTER, "kafka-cluster");
    assertThat(ask("ann", Samples.metadata("a"), "a")).isEqualTo(Errors.NONE);
  }

  @Test
  void aTopicThatIsDeletedWhileTheRequestWaitsNeedsThatRightToo() throws IOException {
    turnOn();
    allow(WRITE, Acl.Resource.TOPIC, "*");
    allow(CREATE, Acl.Resource.TOPIC, "b");
    try (RawClient ann = logIn("ann")) {
      realm.run(
          () ->
              realm.old.confirmation =
                  done -> {
                    realm.topics.remove(Samples.TOPIC);
                    realm.catalogVersion++;
                    realm.tellOfChange();
                    done.accept(Replies.OK);
                  });
      ann.call(Samples.metadata(Samples.TOPIC, "b"), 12, MetadataResponseData.class);
    }

    assertThat(names()).containsExactly("b");
  }

  private void turnOn() {
    var configs = Map.of(RealmSettings.AUTO_CREATE_TOPICS, "true", RealmSettings.PARTITIONS, "3");
    realm.run(() -> realm.old.configureRealm(configs, List.of(), _ -> {}));
  }

  private Errors ask(String user, MetadataRequestData request, String topic) throws IOException {
    try (RawClient client = logIn(user)) {
      var answer = client.call(request, 12, MetadataResponseData.class);
      return Errors.forCode(answer.topics().find(topic).errorCode());
    }
  }

  private Set<String> names() {
    return realm.get(() -> Set.copyOf(realm.topics.keySet()));
  }
}
