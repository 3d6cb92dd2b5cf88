package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.WriterPool;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Request;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private final Outbox outbox = new Outbox(new WriterPool(0), Scale.FULL);
  private long sequence;

  @Test
  void envelopesThatWaitBehindALargeOneTakeLittleMoreThanTheirSize() {
    outbox.add(message(4 << 20));
    sendAll();

    int envelopes = 32;
    for (int i = 0; i < envelopes; i++) {
      outbox.add(message(Outbox.MAX_ENVELOPE_BYTES));
    }

    assertThat(sendAll()).isLessThan(3L * envelopes * Outbox.MAX_ENVELOPE_BYTES);
  }

  /** Gives the memory that the envelopes took. */
  private long sendAll() {
    long[] bytes = {0};
    while (outbox.isReady()) {
      outbox.send(
          Envelope.newBuilder().setSequence(++sequence),
          (_, envelope) -> bytes[0] += envelope.bytes().length,
          "peer");
      outbox.confirm(sequence);
    }
    return bytes[0];
  }

  private static PeerMessage message(int bytes) {
    var request = Request.newBuilder().setGroup(ByteString.copyFrom(new byte[bytes]));
    return PeerMessage.newBuilder().setCall(Call.newBuilder().setRequest(request)).build();
  }
}
