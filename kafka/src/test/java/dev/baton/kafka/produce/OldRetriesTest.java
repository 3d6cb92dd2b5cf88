package dev.baton.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.produce.OldRetries.Miss;
import org.junit.jupiter.api.Test;

class OldRetriesTest {
  @Test
  void aLogThatCannotTellStopsAnotherUsersBatchUnlessTheSearchWasAPrecaution() {
    Reply passed = Reply.newBuilder().setHasOtherOwner(true).setPresumedRetry(true).build();
    Reply precaution = passed.toBuilder().setSearchIsPrecaution(true).build();

    assertThat(OldRetries.ofPresumed(passed, Miss.UNKNOWN, true))
        .returns(Status.MAY_BE_STORED, Reply::getStatus);
    assertThat(OldRetries.ofPresumed(precaution, Miss.UNKNOWN, true)).isEqualTo(precaution);
    assertThat(OldRetries.ofPresumed(precaution, Miss.BUSY, true))
        .returns(Status.OUTCOME_UNKNOWN, Reply::getStatus);
  }
}
