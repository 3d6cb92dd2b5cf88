package dev.baton.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.baton.server.Loopback;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DialerTest {
  /** What a lookup's thread leaves uncaught halts the process, with the status of a failure. */
  @Test
  void aLookupMayOutlastTheNode() throws IOException {
    var loop = new ProtocolLoop(_ -> {});
    var dialer =
        new Dialer(
            loop,
            Handshake.Purpose.LINK,
            new Secret(Loopback.SECRET),
            Encryption.NONE,
            Optional.empty(),
            loop::fail);
    var lookups = new ArrayDeque<Runnable>();
    try (var peer = Loopback.deadPort()) {
      var dialling = dialer.dial(Loopback.address(peer.getLocalPort()), lookups::add);
      Loopback.stop(loop);

      assertThatCode(lookups.remove()::run).doesNotThrowAnyException();
      assertThat(dialling.isSuccess()).isFalse();
    }
  }
}
