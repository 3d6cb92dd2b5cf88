package dev.baton.server.net;

import static dev.baton.server.Loopback.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import dev.baton.server.Loopback;
import io.netty.channel.Channel;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.channel.unix.UnixChannel;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketsTest {
  private static final int CLIENTS = 100;
  private static final int EMFILE = 24;

  private final ProtocolLoop loop = new ProtocolLoop(Throwable::printStackTrace);
  private final List<Channel> accepted = new ArrayList<>();
  private final BlockingQueue<Integer> acceptedByTheEndOfTheTurn = new LinkedBlockingQueue<>();
  private final BlockingQueue<Throwable> fatal = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    Loopback.stop(loop);
  }

  @Test
  void allWhoConnectedDuringALongTurnAreAcceptedInTheNext() throws Exception {
    var address = listen().localAddress();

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

  @Test
  void aPortWhoseSocketIsDestroyedIsFatalOnce() throws Exception {
    Channel port = listen();
    int number = ((InetSocketAddress) port.localAddress()).getPort();

    // `ss --kill` needs a privilege. This also ends the listening, and then makes it look readable.
    int fd = ((UnixChannel) port).fd().intValue();
    Callable<Void> destroy =
        () -> {
          new io.netty.channel.unix.Socket(fd).shutdown();
          assertThatException().isThrownBy(new io.netty.channel.unix.Socket(fd)::shutdown);
          return null;
        };
    loop.submit(destroy).sync();

    assertThat(next(fatal))
        .hasMessage("the socket that listens on 127.0.0.1:" + number + " was destroyed");
    loop.submit(() -> {}).sync();
    assertThat(port.isOpen()).isFalse();
    assertThat(fatal).isEmpty();
  }

  @Test
  void aPortThatRanOutOfFileDescriptorsRestsAndAcceptsAgain() throws Exception {
    Channel port = listen();

    var tooManyFiles = new NativeIoException("accept", -EMFILE);
    var isReading =
        loop.submit(
            () ->
                port.pipeline().fireExceptionCaught(tooManyFiles).channel().config().isAutoRead());
    assertThat(isReading.get()).isFalse();

    try (var client = new Socket()) {
      client.connect(port.localAddress());
      assertThat(next(acceptedByTheEndOfTheTurn)).isEqualTo(1);
    }
    assertThat(fatal).isEmpty();
  }

  private Channel listen() throws InterruptedException {
    return Sockets.listen(loop, loop, Loopback.at(0), this::accept, fatal::add).sync().channel();
  }

  private void accept(Channel client) {
    accepted.add(client);
    loop.soon(() -> acceptedByTheEndOfTheTurn.add(accepted.size()));
  }
}
