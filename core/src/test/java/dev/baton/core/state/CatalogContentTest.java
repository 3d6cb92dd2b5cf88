package dev.baton.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.CatalogState;
import dev.baton.core.proto.Cluster;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.testing.Samples;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogContentTest {
  private static final int FIRST = PartitionId.FIRST_USER_TOPIC;
  private static final Leg ON_BLUE = Samples.leg(1, "blue", List.of(1, 2, 3));

  private final CatalogContent catalog =
      new CatalogContent(
          CatalogState.newBuilder().setRealmId(9).setNextTopic(FIRST).setHome("blue").build());

  @BeforeEach
  void joinTwoClusters() {
    join("blue", 1);
    join("green", 2);
  }

  @Test
  void aRepeatedCreationIsToldFromASecondOne() {
    assertThat(create(1, 1)).isEqualTo(Status.OK);
    assertThat(create(1, 1)).isEqualTo(Status.OK);
    assertThat(create(2, 1)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(catalog.topics().all()).hasSize(1);
  }

  @Test
  void aNameIsFreeOnlyAfterThePurgeAndANumberNever() {
    create(1, 1);
    apply(CatalogChange.newBuilder().setDeleteTopic(FIRST));
    assertThat(create(2, 1)).isEqualTo(Status.ALREADY_EXISTS);
    assertThat(grow(1, ON_BLUE)).isEqualTo(Status.NOT_FOUND);
    assertThat(catalog.topics().isPurged(FIRST)).isFalse();

    apply(CatalogChange.newBuilder().setPurgeTopic(FIRST));
    create(2, 1);
    apply(CatalogChange.newBuilder().setPurgeTopic(FIRST));

    assertThat(requireNonNull(catalog.topics().get("orders")).getNumber()).isEqualTo(FIRST + 1);
    assertThat(IntStream.rangeClosed(0, FIRST + 2).filter(catalog.topics()::isPurged))
        .containsExactly(FIRST);
  }

  @Test
  void aPartitionGetsOneFirstLeg() {
    create(1, 1);

    assertThat(grow(1, ON_BLUE)).isEqualTo(Status.OK);
    assertThat(grow(1, ON_BLUE)).isEqualTo(Status.OK);
    assertThat(grow(1, Samples.leg(1, "blue", List.of(3, 2, 1)))).isEqualTo(Status.REFUSED);
    assertThat(requireNonNull(catalog.topics().get(FIRST)).getFirstLegsList())
        .containsExactly(ON_BLUE, ON_BLUE);
  }

  @Test
  void theLimitOnPartitionsCountsOnlyThoseThatExist() {
    create(1, TopicTable.MAX_PARTITIONS);
    assertThat(grow(TopicTable.MAX_PARTITIONS, ON_BLUE)).isEqualTo(Status.REFUSED);

    apply(CatalogChange.newBuilder().setPurgeTopic(FIRST));
    assertThat(create(2, 1)).isEqualTo(Status.OK);
  }

  @Test
  void clustersHaveTheirOwnNumbersControlPartitionsAndNodeIds() {
    assertThat(join("green", 2).getAssigned()).isEqualTo(1);
    assertThat(join("green", 3).getStatus()).isEqualTo(Status.REFUSED);
    // These two names have one hash code.
    assertThat(join("Aa", 4).getAssigned()).isEqualTo(2);
    assertThat(join("BB", 5).getStatus()).isEqualTo(Status.REFUSED);
    assertThat(enlist("blue")).isEqualTo(Status.OK);
    assertThat(enlist("green")).isEqualTo(Status.REFUSED);
  }

  @Test
  void onlyAMoveOfEverythingChangesWhereNewTopicsStart() {
    setMove(0, move(1).addTopics("orders"));
    assertThat(catalog.home()).isEqualTo("blue");
    setMove(1, move(2));
    assertThat(catalog.home()).isEqualTo("green");
    setMove(2, move(3).setState(Move.State.CANCELLED));
    assertThat(catalog.home()).isEqualTo("blue");
  }

  @Test
  void aMoveReplacesOnlyTheOneThatItsAuthorSaw() {
    setMove(0, move(1));

    assertThat(setMove(0, move(1))).isEqualTo(Status.OK);
    assertThat(setMove(0, move(2))).isEqualTo(Status.REFUSED);
    assertThat(setMove(1, move(2).setTo("nowhere"))).isEqualTo(Status.REFUSED);
    assertThat(catalog.move()).isEqualTo(move(1).build());
  }

  @Test
  void aClusterRetiresOnlyIfNothingChangedSinceTheCheckAndThenTakesNothing() {
    long checkedVersion = catalog.version();
    create(1, 1);
    assertThat(retireBlue(checkedVersion)).isEqualTo(Status.NOT_YET);
    assertThat(retireBlue(catalog.version())).isEqualTo(Status.OK);

    assertThat(grow(1, ON_BLUE)).isEqualTo(Status.NOT_YET);
    assertThat(create(2, 1)).isEqualTo(Status.NOT_YET);
    assertThat(setMove(0, move(1).setFrom("green").setTo("blue"))).isEqualTo(Status.REFUSED);
  }

  @Test
  void aSnapshotKeepsEverything() {
    create(1, 2);
    enlist("blue");
    setMove(0, move(1));
    retireBlue(catalog.version());
    Snapshot.Builder snapshot = Snapshot.newBuilder();
    catalog.writeTo(snapshot);

    assertThat(new CatalogContent(snapshot.getCatalog()))
        .usingRecursiveComparison()
        .ignoringFields("recent", "maintenance.catalog.recent")
        .withEqualsForType(Topic::equals, Topic.class)
        .withEqualsForType(Cluster::equals, Cluster.class)
        .withEqualsForType(Move::equals, Move.class)
        .isEqualTo(catalog);
  }

  private Reply join(String name, long nonce) {
    return catalog.apply(
        CatalogChange.newBuilder()
            .setJoin(Cluster.newBuilder().setName(name).setNonce(nonce))
            .build());
  }

  private Status enlist(String cluster) {
    return apply(
        CatalogChange.newBuilder().setEnlist(NodeInfo.newBuilder().setId(1).setCluster(cluster)));
  }

  private Status create(long nonce, int partitions) {
    return apply(
        CatalogChange.newBuilder()
            .setCreateTopic(
                Topic.newBuilder()
                    .setName("orders")
                    .setNonce(nonce)
                    .addAllFirstLegs(Collections.nCopies(partitions, ON_BLUE))));
  }

  private Status grow(int from, Leg leg) {
    return apply(
        CatalogChange.newBuilder()
            .setGrowTopic(
                CatalogChange.Grow.newBuilder()
                    .setTopic(FIRST)
                    .setFromPartitions(from)
                    .addFirstLegs(leg)));
  }

  private Status setMove(long replacesId, Move.Builder move) {
    return apply(
        CatalogChange.newBuilder()
            .setSetMove(
                CatalogChange.SetMove.newBuilder().setReplacesId(replacesId).setMove(move)));
  }

  private Status retireBlue(long checkedVersion) {
    return apply(
        CatalogChange.newBuilder()
            .setRetire(
                CatalogChange.Retire.newBuilder()
                    .setCluster("blue")
                    .setCheckedVersion(checkedVersion)));
  }

  private Status apply(CatalogChange.Builder change) {
    return catalog.apply(change.build()).getStatus();
  }

  private static Move.Builder move(long id) {
    return Move.newBuilder().setId(id).setNonce(id).setFrom("blue").setTo("green");
  }
}
