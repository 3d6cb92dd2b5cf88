package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BarrierRequest.PromiseCommit;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.sim.world.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The room that a partition sets aside for the offsets of open transactions. */
class PromisedCommitStoriesTest extends Stories {
  @Test
  void promisesFillAPartitionAndEachOfThemIsKept() {
    start(Layout.roomy(3, 0), 1, it -> it.limitHeap(64 << 20));
    List<Commit> promised =
        IntStream.range(0, 1_000)
            .mapToObj(group -> commit("group" + group))
            .takeWhile(it -> ask(new PromiseCommit(it).toRequest()) == Status.OK)
            .toList();

    assertThat(promised).as("2 MiB of them").hasSizeBetween(450, 550);
    assertThat(store(commit("plain"))).isEqualTo(Status.REFUSED);
    assertThat(promised).allMatch(it -> store(decided(it)) == Status.OK);
    assertThat(store(decided(commit("promised by a former leader")))).isEqualTo(Status.OK);
  }

  private static Commit commit(String group) {
    return Commit.newBuilder()
        .setGroup(group)
        .setToken(Token.newBuilder().setShardEpoch(1).setCounter(1))
        .setOffset(1)
        .setMetadata("m".repeat(4_000))
        .build();
  }

  private static Commit decided(Commit commit) {
    return commit.toBuilder().setDecided(true).build();
  }

  private Status store(Commit commit) {
    return ask(Requests.write(Entry.newBuilder().setCommit(commit)));
  }

  /** Slowly enough for the limit on growth. */
  private Status ask(Request request) {
    scenario.runFor(10);
    return callLeader(request).getStatus();
  }
}
