package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import dev.baton.groups.offsets.Committer;
import dev.baton.groups.offsets.OffsetWriter;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member commits a lower offset than its last, just after its coordinator has changed. */
final class SeekBackTest extends RealmFixture {
  private Member member;

  @BeforeEach
  void join() {
    member = client.join();
  }

  static Stream<Function<FakeNode, Connection>> libraries() {
    return Stream.of(Connection::ofJava, Connection::ofLibrdkafka, Connection::ofKafkajs);
  }

  @ParameterizedTest
  @MethodSource("libraries")
  void itAppliesAtOnceByAConnectionThatHasHadNoTrouble(Function<FakeNode, Connection> library) {
    Connection kept = library.apply(realm.one);
    kept.commit(member, 50);
    realm.clock.advance(Committer.GUARD_MS);
    shard.handOff(realm.two);

    var seek = kept.sendCommit(member, 10);
    realm.clock.advance(100);

    assertThat(seek).isCompletedWithValue(Errors.NONE);
    assertThat(kept.committed()).isEqualTo(10);
  }

  @Test
  void aCommitThatFailedInTheLastTermIsNotRepeatedPastANewerOne() {
    var kept = Connection.ofLibrdkafka(realm.one);
    kept.commit(member, 50);
    realm.clock.advance(Committer.GUARD_MS);
    realm.partitionsDown = true;
    assertThat(kept.commit(member, 60)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    realm.partitionsDown = false;
    shard.handOff(realm.one);
    kept.commit(member, 70);

    assertThat(kept.commit(member, 60)).isEqualTo(OffsetWriter.REFUSED);
    assertThat(kept.committed()).isEqualTo(70);
  }

  @Test
  void kafkajsSeeksAsItRejoinsAndAgainToWhatItHasReadSince() {
    Connection next = follow(Connection::ofKafkajs);

    assertThat(next.commit(member, 10)).isEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(10);
    next.commit(member, 20);
    assertThat(next.commit(member, 19)).isEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(19);
  }

  @Test
  void aCommitOnAnotherPartitionDoesNotMakeItARepeat() {
    Connection next = follow(Connection::ofKafkajs);

    var seek = next.sendCommit(member, 10);
    var other = next.sendCommit(Connection.commitRequest(member, 1, 99));

    assertThat(Stream.of(seek, other).map(next::await)).containsOnly(Errors.NONE);
    assertThat(next.committed()).isEqualTo(10);
  }

  @Test
  void aKafkajsThatCommitsOnMeanwhileIsRepeatingAndSoAreItsNextLowerOnes() {
    Connection next = follow(Connection::ofKafkajs);
    var repeat = next.sendCommit(member, 48);
    realm.clock.advance(900);
    assertThat(new Connection(realm.two).committed()).isEqualTo(50);

    assertThat(next.commit(member, 51)).isEqualTo(Errors.NONE);

    assertThat(repeat).isCompletedWithValue(Errors.REBALANCE_IN_PROGRESS);
    assertThat(next.commit(member, 49)).isEqualTo(OffsetWriter.REFUSED);
    assertThat(next.committed()).isEqualTo(51);
  }

  @Test
  @ExpectedToFail(value = "It is byte for byte a seek", withExceptions = AssertionError.class)
  void aRepeatThatNoCommitFollowsLowersNoOffset() {
    Connection next = follow(Connection::ofKafkajs);
    realm.partitionsDown = true;
    next.commit(member, 60);
    realm.partitionsDown = false;
    next.commit(member, 70);

    next.commit(member, 60);

    assertThat(next.committed()).isEqualTo(70);
  }

  @Test
  void librdkafkaSeeksOnceItsRepeatsAreOver() {
    Connection next = follow(Connection::ofLibrdkafka);
    next.commit(member, 60);
    assertThat(next.commit(member, 55)).isEqualTo(OffsetWriter.REFUSED);
    realm.clock.advance(3_000);

    assertThat(next.commit(member, 10)).isEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(10);
  }

  @Test
  void aHeldCommitDoesNotUndoOneByALaterConnection() {
    Connection next = follow(Connection::ofKafkajs);
    var held = next.sendCommit(member, 10);
    realm.clock.advance(100);

    assertThat(Connection.ofKafkajs(realm.two).commit(member, 60)).isEqualTo(Errors.NONE);

    assertThat(next.await(held)).isNotEqualTo(Errors.NONE);
    assertThat(next.committed()).isEqualTo(60);
  }

  /** The member commits 50, and then connects to its next coordinator. */
  private Connection follow(Function<FakeNode, Connection> library) {
    library.apply(realm.one).commit(member, 50);
    shard.handOff(realm.two);
    return library.apply(realm.two);
  }
}
