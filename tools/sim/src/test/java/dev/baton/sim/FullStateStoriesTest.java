package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Token;
import dev.baton.sim.kafka.KafkaConnection;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

/** Kinds of state that are each within their limit, and together fill half of a node's heap. */
class FullStateStoriesTest extends Stories {
  /** Offsets have 8 MiB of it, and 2 MiB, or about 500 of those here, on one partition. */
  private static final long HEAP_BYTES = 64 << 20;

  private static final int PARTITIONS = 4;

  private long commits;

  @Test
  void theKindThatFillsAFollowerStopsGrowingUntilThereIsRoomAgain() {
    start(Layout.roomy(3, 0), PARTITIONS);
    Machine small = scenario.followers(PartitionId.CATALOG).getFirst();
    realm.limitHeap(HEAP_BYTES);
    restart(small);
    assertThat(create("wide", 6_500)).matches(Replies::isOk);
    scenario.runFor(20_000);
    List<PartitionId> partitions = scenario.clients().partitions().subList(0, PARTITIONS);

    int stored = 0;
    for (PartitionId each : partitions) {
      partition = each;
      for (int group = 0; group < 450 && Replies.isOk(commit("group" + group)); group++) {
        stored++;
      }
    }

    assertThat(stored).as("those that fit in 4.5 MiB").isBetween(1_000, 1_350);
    assertThat(commit("new").getReason()).contains("no room for more committed offsets");
    assertThat(create("narrow", 1).getReason()).contains("node " + small.id() + " has no room");
    partition = partitions.getFirst();
    restart(small);
    assertThat(commit("group0")).as("a known group").matches(Replies::isOk);
    scenario.write(partition, 1);

    Incarnation node = leader().process();
    var wide = node.broker().catalog().topic("wide");
    assertThat(ask(node, done -> node.broker().topics().delete(wide, done))).matches(Replies::isOk);
    scenario.runFor(20_000);

    assertThat(commit("new")).matches(Replies::isOk);
    assertThat(create("narrow", 1)).matches(Replies::isOk);
  }

  @Test
  void aKnownMemberRejoinsWhileOtherStateFillsItsCoordinator() {
    start(Layout.roomy(3, 0), PARTITIONS, Realm::speakKafka);
    realm.limitHeap(HEAP_BYTES);
    realm.machines().forEach(this::restart);
    List<JoinGroupRequestData> members =
        IntStream.range(0, 8).mapToObj(group -> joinLarge("large" + group)).toList();
    assertThat(create("wide", 6_500)).matches(Replies::isOk);
    scenario.runFor(20_000);
    for (PartitionId each : scenario.clients().partitions().subList(0, PARTITIONS)) {
      partition = each;
      var _ = IntStream.range(0, 450).allMatch(group -> Replies.isOk(commit("group" + group)));
    }
    scenario.runFor(3_000);

    for (JoinGroupRequestData member : members) {
      assertThat(join(member).error()).isEqualTo(Errors.NONE);
      assertThat(join(member.duplicate().setMemberId("")).error())
          .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
    }
  }

  /** Gives the request by which the group's only member rejoins. */
  private JoinGroupRequestData joinLarge(String group) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setProtocolType("connect")
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(600_000);
    request
        .protocols()
        .add(new JoinGroupRequestProtocol().setName("any").setMetadata(new byte[150_000]));
    JoinGroupResponseData joined = join(request).data();
    var sync =
        new SyncGroupRequestData()
            .setGroupId(group)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId());
    assertThat(askCoordinator(group, sync).errorCounts()).containsOnlyKeys(Errors.NONE);
    return request.setMemberId(joined.memberId());
  }

  private JoinGroupResponse join(JoinGroupRequestData request) {
    return (JoinGroupResponse) askCoordinator(request.groupId(), request);
  }

  /** In version 3, a newcomer needs only one join. */
  private AbstractResponse askCoordinator(String group, ApiMessage request) {
    Incarnation node = scenario.leader(PartitionId.shardOf(group)).process();
    var connection =
        new KafkaConnection(realm, node, it -> node.connect(InetAddress.getLoopbackAddress(), it));
    var answers = new ArrayList<Optional<AbstractResponse>>();
    var header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) 3, "app", 0);
    connection.send(header, request, answers::add);
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst().orElseThrow();
  }

  private void restart(Machine machine) {
    machine.kill();
    machine.start();
    scenario.runFor(5_000);
  }

  private Reply create(String name, int partitions) {
    Incarnation node = leader().process();
    return ask(node, done -> node.broker().topics().create(name, partitions, 3, Map.of(), done));
  }

  private Reply ask(Incarnation node, Consumer<Consumer<Reply>> request) {
    var replies = new ArrayList<Reply>();
    node.run(() -> request.accept(replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies.getFirst();
  }

  /** Slowly enough for the limit on growth. */
  private Reply commit(String group) {
    scenario.runFor(10);
    var commit =
        Commit.newBuilder()
            .setGroup(group)
            .setToken(Token.newBuilder().setShardEpoch(1).setCounter(++commits))
            .setOffset(1)
            .setMetadata("m".repeat(4_000));
    return callLeader(Requests.write(Entry.newBuilder().setCommit(commit)));
  }
}
