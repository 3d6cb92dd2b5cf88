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
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.junit.jupiter.api.Test;

/** How the catalog follows views that were polled. */
class PolledCatalogTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final BothSides sides = new BothSides();
  private final Set<Uuid> gone = new HashSet<>();
  private boolean isDiscarded;
  private final CatalogLag lag =
      new CatalogLag(
          scheduler,
          sides,
          new PolledConfigs(scheduler, CompletableFuture::new, Runnable::run),
          this::poll,
          () -> 3,
          false,
          _ -> isDiscarded);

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

  private KafkaView poll() {
    var polled = new Polled(0, Node.noNode(), Set.copyOf(gone), Map.of(), Optional.empty());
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
