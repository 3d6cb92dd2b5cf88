package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.GroupShard;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A shard goes on with no copy, while the producers of its transactional ids still run. */
class LostTransactionalIdsTest extends TransactionFixture {
  @Test
  void aZombieCannotTakeItsIdBack() {
    var zombie = start(true);
    start(true);
    loseEveryCopy();
    shard.handOff(realm.two);

    assertThat(zombie.on(new Connection(realm.two)).init()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void aLaterProducerWhoseIdHasOnlyExpiredStillResumes() {
    loseEveryCopy();
    var producer = start(true);
    realm.clock.advance(Duration.ofDays(8).toMillis());

    assertThat(producer.add(orders, 0)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    succeeds(producer.init());
  }

  private void loseEveryCopy() {
    shard.current().close();
    shard.state.clear();
    shard.state.put(GroupShard.REBUILT_KEY, ByteString.copyFromUtf8("1"));
    shard.elect(realm.one);
    realm.clock.advance(500);
  }
}
