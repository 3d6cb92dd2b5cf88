package dev.baton.kafka.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class KnownTopicsTest {
  private final ByteBuffer frame = ByteBuffer.allocate(1_000);

  @Test
  void aNameThatComesAgainIsTheSameObjectAndCountsAsMuch() {
    RequestReader first = readerOf("orders-of-this-test");
    String name = first.readTopicName();
    int fields = first.fields();

    RequestReader second = readerOf("orders-of-this-test");
    assertThat(second.readTopicName()).isSameAs(name);
    assertThat(second.fields()).isEqualTo(fields);
    assertThat(second.remaining()).isZero();
  }

  @Test
  void namesThatShareAHashOrAreNotAsciiAreReadAsTheyAre() {
    for (String name : List.of("Aa", "BB", "Aa", "", "", "größe", "größe", "x".repeat(300))) {
      assertThat(readerOf(name).readTopicName()).isEqualTo(name);
    }
  }

  @Test
  void idsThatShareASlotAreToldApart() {
    var topics = new KnownTopics();

    assertThat(topics.id(1, 2)).isSameAs(topics.id(1, 2));
    assertThat(topics.id(2, 1)).isEqualTo(new Uuid(2, 1));
    assertThat(topics.id(2, 1 + (1 << 20))).isEqualTo(new Uuid(2, 1 + (1 << 20)));
  }

  private RequestReader readerOf(String name) {
    ResponseWriter.of(frame.clear(), false).writeString(name);
    assertThat(frame.position()).isEqualTo(Short.BYTES + name.getBytes(UTF_8).length);
    return RequestReader.of(frame.flip(), ApiKeys.PRODUCE, false);
  }
}
