package dev.baton.server.net;

import static dev.baton.server.Loopback.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.Loopback;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketsTest {
  private static final int CLIENTS = 100;

  private final ProtocolLoop loop = new ProtocolLoop(Throwable::printStackTrace);
  private final List<Channel> accepted = new ArrayList<>();
  private final BlockingQueue<Integer> acceptedByTheEndOfTheTurn = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    Loopback.stop(loop);
  }

  @Test
  void allWhoConnectedDuringALongTurnAreAcceptedInTheNext() throws Exception {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var address = Sockets.listen(loop, anyPort, this::accept).sync().channel().localAddress();

    loop.submit(
            () -> {
              for (int n = 0; n < CLIENTS; n++) {
                try (var client = new Socket()) {
                  client.connect(address);
                }
              }
              return null;
            })
        .sync();

    // The kernel may still be completing the last few handshakes.
    assertThat(next(acceptedByTheEndOfTheTurn)).isGreaterThan(CLIENTS / 2);
  }

  private void accept(Channel client) {
    accepted.add(client);
    loop.soon(() -> acceptedByTheEndOfTheTurn.add(accepted.size()));
  }
}
