package dev.baton.core.leg;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.FactsRequest;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedsTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode teacher = realm.start(1);
  private final TestNode pupil = realm.start(2);
  private final Replicas replicas =
      new Replicas(
          teacher.host,
          RelaySettings.DEFAULT,
          LinkResets.REPLICAS_PER_TURN,
          new ReplicaListener() {});

  /**
   * A snapshot that is built late shows what has happened to its replica since it was asked for.
   */
  @Test
  void snapshotsThatAreAskedForTogetherAreBuiltOnlyAsTheLinkTakesThem() {
    realm.settle();
    List<Replica> all =
        IntStream.range(0, 12).mapToObj(i -> requireNonNull(replicas.create(large(i, 1)))).toList();

    all.forEach(it -> it.feeds().teach(pupil.host.self(), FactsRequest.getDefaultInstance()));
    all.forEach(it -> it.install(large(it.id().index(), 2)));
    realm.settle();

    List<Long> indexes =
        pupil.received.stream()
            .filter(PeerMessage::hasAppend)
            .map(message -> message.getAppend().getSnapshot().getIndex())
            .toList();
    assertThat(indexes).hasSize(12).filteredOn(index -> index == 1).hasSize(2);
  }

  private static Snapshot large(int partition, long index) {
    var id = new PartitionId(PartitionId.FIRST_USER_TOPIC, partition);
    var commit = Commit.newBuilder().setGroup("group").setMetadata("m".repeat(1 << 20));
    return Snapshot.newBuilder()
        .setIndex(index)
        .addTerms(Snapshot.TermStart.newBuilder().setLeg(1).setTerm(1).setIndex(1))
        .setRoute(Routes.first(id, Samples.leg(1, Samples.CLUSTER, List.of(1, 3, 4))))
        .setData(DataState.newBuilder().addCommits(commit))
        .build();
  }
}
