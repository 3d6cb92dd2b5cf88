package dev.baton.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.baton.core.proto.NodeInfo;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class LivenessProbeTest {
  @Test
  void aPeerThatAnswersRuns() throws Exception {
    assertThat(isFoundRunning(200, 30)).isTrue();
  }

  @Test
  void aProxyThatAnswersForADeadOneShowsNothing() throws Exception {
    assertThat(isFoundRunning(502, 1)).isFalse();
  }

  private static boolean isFoundRunning(int status, int tries)
      throws IOException, InterruptedException {
    var health = HttpHandlers.of(status, Headers.of(), "");
    var admin =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/healthz", health);
    admin.start();
    EventLoopGroup loop = Sockets.newLoops("probe", 1);
    try {
      String address = "127.0.0.1:" + admin.getAddress().getPort();
      var peer = NodeInfo.newBuilder().setAdminAddress(address).setPeerAddress(address).build();
      var running = new CountDownLatch(1);
      do {
        new LivenessProbe(loop, Encryption.NONE, "").ifRunning(peer, running::countDown);
      } while (!running.await(1, SECONDS) && --tries > 0);
      return running.getCount() == 0;
    } finally {
      admin.stop(0);
      loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }
}
