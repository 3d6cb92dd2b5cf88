package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A join that names one assignor twice must not leave its group unable to choose any. */
final class RepeatedProtocolTest extends RealmFixture {
  @Test
  void itIsRefusedAndTheGroupFormsWithoutIt() {
    var join = Connection.joinRequest("");
    join.protocols().add(join.protocols().iterator().next().duplicate());

    var answer = client.await(client.send(join, 3, JoinGroupResponseData.class));

    assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    assertThat(client.join().generation()).isOne();
  }
}
