package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.routing.CoordinatorLocator;
import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A node that its clients reach, and that reaches no coordinator. */
final class OutOfReachTest extends RealmFixture {
  @Test
  void itStandsInForAFailoversLengthAndThenNamesTheLeader() {
    shard.handOff(realm.two);
    realm.serving.remove(realm.two);
    realm.one.cutOff = true;

    assertThat(join()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(find().nodeId()).isEqualTo(1);
    assertThat(join()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(find().nodeId()).isEqualTo(2);
  }

  @Test
  void itNamesTheLeaderAlsoIfRequestsGetThereRoundTheBrokenLink() {
    shard.handOff(realm.two);
    realm.serving.remove(realm.two);

    assertThat(join()).isEqualTo(Errors.MEMBER_ID_REQUIRED);
    realm.clock.advance(CoordinatorLocator.OUT_OF_REACH_MS);

    assertThat(find().nodeId()).isEqualTo(2);
  }

  /** kafka-go asks only its first address, and forgets its member id at a failed join. */
  @Test
  void aNodeThatKnowsItIsCutOffNamesAnotherAtOnce() {
    shard.handOff(realm.two);
    realm.serving.remove(realm.two);
    realm.one.knowsOfCut = true;

    assertThat(find().nodeId()).isEqualTo(2);
  }

  @Test
  void aDeposedNodeStopsNamingItself() {
    realm.one.cutOff = true;
    join();

    assertThat(join()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(find().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());

    realm.one.cutOff = false;
    assertThat(find().nodeId()).isEqualTo(1);
  }

  private Errors join() {
    return Errors.forCode(client.await(client.sendJoin("")).errorCode());
  }

  private FindCoordinatorResponseData.Coordinator find() {
    var request = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(GROUP));
    return client.ask(request, FindCoordinatorResponseData.class).coordinators().getFirst();
  }
}
