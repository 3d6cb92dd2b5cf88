package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.envoy.CatalogDifferences.Change;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.Polled;
import dev.baton.core.proto.KafkaQuestion.Kind;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Topic;
import dev.baton.core.testing.ManualScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAclWithId;
import org.junit.jupiter.api.Test;

/** How the catalog follows views that were polled. */
class PolledCatalogTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final BothSides sides = new BothSides();
  private final Set<Uuid> gone = new HashSet<>();
  private boolean isDiscarded;
  private boolean isCut;
  private final CatalogLag lag =
      new CatalogLag(
          scheduler,
          sides,
          new PolledConfigs(scheduler, CompletableFuture::new, Runnable::run),
          this::poll,
          () -> 3,
          false,
          _ -> isDiscarded,
          _ -> isCut);

  @Test
  void aTopicThatIsOnlyMissingStaysAndHoldsUpExpiry() {
    Uuid id = sides.createInKafka("orders");
    copy(poll());
    sides.log(new RemoveTopicRecord().setTopicId(id));
    isDiscarded = true;

    assertThat(lag.differences(poll())).contains(List.of());
    assertThat(confirms(Kind.CONFIGS_COPIED, poll())).isFalse();
  }

  @Test
  void aDeletedTopicGoesOnlyOnceItIsDiscarded() {
    Uuid id = sides.createInKafka("orders");
    Topic copy = copy(poll());
    sides.log(new RemoveTopicRecord().setTopicId(id));
    gone.add(id);
    assertThat(lag.differences(poll())).contains(List.of());
    assertThat(confirms(Kind.ALL_COPIED, poll())).isTrue();

    isDiscarded = true;
    assertThat(lag.differences(poll())).contains(List.of(new Change.Delete(copy)));
  }

  @Test
  void aPollFromBeforeTheLastCopyChangesNothing() {
    sides.createInKafka("orders");
    KafkaView early = poll();
    sides.adopted.setMetadataOffset(early.offsetOnceCopied());

    assertThat(lag.differences(early)).isEmpty();
    assertThat(confirms(Kind.ALL_COPIED, early)).isFalse();
  }

  @Test
  void aPollCountsAsCopiedThoughKafkaHasGoneOn() {
    sides.createInKafka("orders");
    KafkaView copied = poll();
    copy(copied);
    sides.adopted.setMetadataOffset(copied.offsetOnceCopied());
    sides.createInKafka("carts");
    var answers = new ArrayList<Boolean>();
    var _ = lag.differences(copied);
    lag.await(Kind.ALL_COPIED, copied, answers::add);

    assertThat(answers).containsExactly(true);
  }

  @Test
  void kafkaRaisesTheRetentionOfACutTopicAndDoesNotLowerIt() {
    sides.createInKafka("orders");
    sides.configureInKafka("orders", "cleanup.policy", "compact");
    copy(poll());
    isCut = true;
    Map<String, String> lower =
        Map.of("retention.ms", "1", "retention.bytes", "0", "cleanup.policy", "compact,delete");
    lower.forEach((name, value) -> sides.configureInKafka("orders", name, value));
    sides.configureInKafka("orders", "delete.retention.ms", "99999999999");
    assertThat(follow())
        .isEqualTo(
            Map.of(
                "retention.ms", "604800000",
                "retention.bytes", "-1",
                "cleanup.policy", "compact",
                "delete.retention.ms", "99999999999"));
    assertThat(confirms(Kind.CONFIGS_COPIED, poll())).isTrue();

    isCut = false;
    assertThat(follow()).containsAllEntriesOf(lower);
  }

  @Test
  void aCutTopicKeepsADefaultBeforeThatFalls() {
    sides.createInKafka("orders");
    copy(poll());
    isCut = true;
    sides.configureInKafka(
        new ConfigResource(ConfigResource.Type.BROKER, "0"), "log.retention.ms", "1");
    assertThat(follow()).isEqualTo(Map.of("retention.ms", "604800000"));
    assertThat(lag.differences(poll()))
        .contains(List.of(new Change.Defaults(Map.of("retention.ms", "1"), List.of())));
    sides.realmConfigs.put("retention.ms", "1");
    sides.version++;
    assertThat(lag.differences(poll())).contains(List.of());
  }

  @Test
  void aKeptTopicWithoutAclsStaysOpenToEveryone() {
    sides.adopted.setAsClient(true).putProperties("allow.everyone.if.no.acl.found", "true");
    sides.topics.add(Topic.newBuilder().setName("kept").build());
    var entry = new AccessControlEntry("User:a", "*", AclOperation.READ, AclPermissionType.ALLOW);
    var other = new ResourcePattern(ResourceType.TOPIC, "other", PatternType.LITERAL);
    var acl = StandardAcl.fromAclBinding(new AclBinding(other, entry));
    sides.log(new StandardAclWithId(new Uuid(1, 1), acl).toRecord());
    var access = (Change.Access) lag.differences(poll()).orElseThrow().getFirst();
    assertThat(access.change().getAddAclsList()).anyMatch(it -> it.getName().equals("kept"));
  }

  /** Makes the one change of the only topic's configs, and gives them. */
  private Map<String, String> follow() {
    List<Change> changes = lag.differences(poll()).orElseThrow();
    assertThat(changes).singleElement().isInstanceOf(Change.Configure.class);
    var change = (Change.Configure) changes.getFirst();
    Topic.Builder topic = change.topic().toBuilder().putAllConfigs(change.set());
    change.unset().forEach(topic::removeConfigs);
    sides.topics.set(0, topic.build());
    sides.version++;
    return topic.getConfigsMap();
  }

  private KafkaView poll() {
    var polled = new Polled(0, Node.noNode(), Set.copyOf(gone), Map.of(), Optional.empty(), false);
    return new KafkaView(sides.view().image(), "CLIENTS", Optional.of(polled));
  }

  private Topic copy(KafkaView view) {
    var creation = (Change.Create) lag.differences(view).orElseThrow().getFirst();
    Topic topic = creation.topic().toBuilder().addFirstLegs(Leg.getDefaultInstance()).build();
    sides.topics.add(topic);
    sides.version++;
    return topic;
  }

  private boolean confirms(Kind kind, KafkaView view) {
    var answers = new ArrayList<Boolean>();
    lag.await(kind, view, answers::add);
    scheduler.runFor(2_100);
    return answers.getFirst();
  }
}
