package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.Sender;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.junit.jupiter.api.Test;

class KafkaRelayTest {
  @Test
  void aChangeWhoseSenderGivesUpWhileItIsQueuedNeverLeaves() {
    var isWaiting = new AtomicBoolean(true);
    var deletion = new DeleteTopicsRequestData().setTopicNames(List.of("orders"));
    var builder = KafkaRelay.builderOf(deletion, (short) 5, isWaiting::get);
    assertThat(builder.build().data()).isEqualTo(deletion);

    isWaiting.set(false);
    assertThatThrownBy(builder::build).hasMessage(Sender.GAVE_UP);
  }
}
