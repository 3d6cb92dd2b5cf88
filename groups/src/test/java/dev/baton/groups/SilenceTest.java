package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import dev.baton.groups.shard.ShardLog;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions of 45 s, while coordinators change. */
final class SilenceTest extends RealmFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeadMemberExpiresThoughNoCoordinatorLastsItsSession(boolean classic) {
    Supplier<Errors> heartbeat = join(classic);

    changeCoordinators(8, 9_000);

    assertThat(heartbeat.get()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    realm.clock.advance(65_000);
    assertThat(shard.current().state().keySet())
        .noneMatch(key -> key.startsWith(ShardLog.SESSIONS_PREFIX));
  }

  @ParameterizedTest
  @CsvSource({"false,1000", "true,1000", "false,4500", "true,4500"})
  void norAnyLastsAsLongAsItsGrace(boolean classic, int termMs) {
    Supplier<Errors> heartbeat = join(classic);

    changeCoordinators(120_000 / termMs, termMs);

    assertThat(heartbeat.get()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLivingMemberStaysThroughShortTerms(boolean classic) {
    Supplier<Errors> heartbeat = join(classic);
    for (int beat = 0; beat < 5; beat++) {
      changeCoordinators(44, 1_000);
      assertThat(heartbeat.get()).isEqualTo(Errors.NONE);
    }
  }

  @Property(tries = 100)
  void aMemberThatIsNeverSilentForItsWholeSessionStays(@ForAll long seed, @ForAll boolean classic) {
    var random = new Random(seed);
    var fresh = new SilenceTest();
    Supplier<Errors> heartbeat = fresh.join(classic);
    for (int beat = 0; beat < 6; beat++) {
      for (int leftMs = random.nextBoolean() ? 44_900 : random.nextInt(44_900); leftMs > 0; ) {
        int spanMs = Math.min(leftMs, random.nextInt(30_000));
        leftMs -= spanMs;
        fresh.realm.clock.advance(spanMs);
        if (random.nextInt(4) > 0) {
          fresh.shard.handOff(fresh.realm.one);
        }
      }
      assertThat(heartbeat.get()).isEqualTo(Errors.NONE);
    }
  }

  @Test
  void timeWithoutACoordinatorDoesNotCount() {
    Supplier<Errors> heartbeat = join(false);
    realm.clock.advance(30_000);
    shard.current().close();
    realm.clock.advance(600_000);
    shard.elect(realm.one);
    realm.clock.advance(14_000);

    assertThat(heartbeat.get()).isEqualTo(Errors.NONE);
  }

  @Test
  void norDoesAWaitForTheOthersToJoin() {
    var slow = new Connection(realm.one);
    var first = client.sendJoin(client.newMemberId());
    var second = slow.await(slow.sendJoin(slow.newMemberId()));
    Member waiting = client.sync(client.await(first));
    Member other = slow.sync(second);
    realm.clock.advance(20_000);
    var rejoin = client.sendJoin(waiting.id());
    for (int beat = 0; beat < 8; beat++) {
      assertThat(slow.heartbeat(other)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
      realm.clock.advance(3_000);
    }
    assertThat(rejoin).isNotDone();

    shard.elect(realm.one);
    realm.clock.advance(30_000);

    assertThat(new Connection(realm.one).heartbeat(waiting))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  @Test
  void membersThatKeepTimeCostNoWrite() {
    Supplier<Errors> heartbeat = join(false);
    shard.handOff(realm.one);
    int appends = shard.appends;
    for (int beat = 0; beat < 40; beat++) {
      realm.clock.advance(3_000);
      assertThat(heartbeat.get()).isEqualTo(Errors.NONE);
    }

    assertThat(shard.appends).isEqualTo(appends);
  }

  private void changeCoordinators(int times, long everyMs) {
    for (int term = 0; term < times; term++) {
      realm.clock.advance(everyMs);
      shard.handOff(realm.one);
    }
  }

  /** Gives the member's heartbeat. */
  private Supplier<Errors> join(boolean classic) {
    if (classic) {
      Member member = client.join();
      return () -> client.heartbeat(member);
    }
    var beat = new ConsumerGroupHeartbeatRequestData().setGroupId(GROUP).setMemberId("m");
    var join =
        beat.duplicate()
            .setRebalanceTimeoutMs(60_000)
            .setSubscribedTopicNames(List.of(TOPIC))
            .setTopicPartitions(List.of());
    beat.setMemberEpoch(client.ask(join, ConsumerGroupHeartbeatResponseData.class).memberEpoch());
    return () ->
        Errors.forCode(client.ask(beat, ConsumerGroupHeartbeatResponseData.class).errorCode());
  }
}
