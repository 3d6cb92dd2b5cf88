package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class RequestReaderTest {
  @Test
  void aStringIsRefusedOnlyIfItCouldNotBeWrittenAgain() {
    assertThat(groupOf(Short.MAX_VALUE, 'g')).hasSize(Short.MAX_VALUE);
    assertThat(groupOf(10_922, 0xE9)).hasSize(10_922);
    assertThatThrownBy(() -> groupOf(10_923, 0xE9))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("not UTF-8");
  }

  private static String groupOf(int length, int filler) {
    byte[] group = new byte[length];
    Arrays.fill(group, (byte) filler);
    var body = ByteBuffer.allocate(length + 8).putShort((short) length).put(group).rewind();
    var reader = new RequestReader(body, ApiKeys.HEARTBEAT, false);
    return ((HeartbeatRequestData) reader.readGenerated((short) 0)).groupId();
  }
}
