package dev.baton.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Answer;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsequencedWritesTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode bridge = realm.start(1);
  private final TestNode oldLeader = realm.start(2);
  private final TestNode newLeader = realm.start(3);
  private final UnsequencedWrites writes = new UnsequencedWrites(bridge.host, bridge.calls);

  @Test
  void aBatchForTheNewLeaderWaitsForThoseStillAtTheOldOne() {
    realm.settle();
    write(2, "first");
    write(2, "second");
    write(3, "third");
    assertThat(oldLeader.received).hasSize(2);

    answer(0);
    assertThat(newLeader.received).isEmpty();
    answer(1);
    assertThat(newLeader.received).hasSize(1);
  }

  @Test
  void confirmsToANewLeaderOnlyOnceItHasReadItsClientsAndHasTheirAnswers() {
    realm.settle();
    var reads = new ArrayList<Runnable>();
    writes.setIntake((_, _, done) -> reads.add(done));
    var barrier = Request.Barrier.newBuilder().setBehindWritesAt(1);
    var call = Call.newBuilder().setId(7).setRequest(Request.newBuilder().setBarrier(barrier));

    writes.onCall(newLeader.host.self(), Samples.PARTITION, call.build());
    write(2, "read late");
    write(2, "read late too");
    reads.forEach(Runnable::run);
    write(2, "sent after the question");
    answer(1);
    assertThat(newLeader.received).isEmpty();

    answer(0);
    assertThat(newLeader.received).singleElement().matches(it -> it.getAnswer().getId() == 7);
  }

  @Test
  void passesOnThatAConsumerWillRejoinAndTellsTheLastReleaseOfNoPosition() {
    realm.settle();
    var told = new ArrayList<String>();
    writes.onRejoinNotice(told::add);
    for (String name : List.of("leaving", "asked about")) {
      var barrier =
          Request.Barrier.newBuilder()
              .setBehindWritesAt(1)
              .setConsumer(name)
              .setWillRejoin(name.equals("leaving"));
      var call = Call.newBuilder().setRequest(Request.newBuilder().setBarrier(barrier));
      writes.onCall(newLeader.host.self(), Samples.PARTITION, call.build());
    }
    realm.scheduler.runFor(5);

    assertThat(told).containsExactly("leaving");
    assertThat(newLeader.received)
        .map(it -> it.getAnswer().getReply().getStatus())
        .containsExactly(Status.NOT_FOUND, Status.NOT_FOUND);
  }

  private void write(int leader, String text) {
    Route.Builder route = Route.newBuilder().setPartition(Samples.PARTITION.packed());
    bridge
        .host
        .routes()
        .offer(route.setLeader(leader).setLeaderEpoch(leader).setVersion(leader).build());
    writes.call(
        Samples.PARTITION,
        Requests.write(Entry.newBuilder().setRecords(Samples.records(text, 1))),
        _ -> {});
    realm.scheduler.runFor(5);
  }

  private void answer(int call) {
    Call asked = oldLeader.received.get(call).getCall();
    bridge.calls.onAnswer(
        oldLeader.host.self(),
        Answer.newBuilder()
            .setId(asked.getId())
            .setNumber(asked.getNumber())
            .setReply(Replies.OK)
            .build());
    realm.scheduler.runFor(5);
  }
}
