package dev.baton.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.NodeInfo;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Sockets;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LivenessProbeTest {
  private static final int EARLIER_RELEASE = FeatureLevel.ADDRESSES_IN_HANDSHAKE - 1;
  private static final NodeInfo SELF =
      NodeInfo.newBuilder().setPeerAddress("127.0.0.2:9192").build();

  private int level = FeatureLevel.LATEST;
  private Ends ends = ends(9192, "127.0.0.1", true);

  @Test
  void aPeerThatAnswersRuns() throws Exception {
    assertThat(mayRun(200, 30)).isTrue();
  }

  @Test
  void aProxyThatAnswersForADeadOneShowsNothing() throws Exception {
    assertThat(mayRun(502, 1)).isFalse();
  }

  @Test
  void aPeerBehindAProxyMayRunUnseen() throws Exception {
    ends = ends(9192, "127.0.0.1", false);

    assertThat(mayRun(502, 30)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"9192,127.0.0.1,false", "9193,127.0.0.1,true", "9192,127.0.0.3,true"})
  void theCloseOfAnEarlierReleaseIsACrashOnlyBetweenTheAdvertisedAddresses(
      int localPort, String remoteHost, boolean mayRun) throws Exception {
    level = EARLIER_RELEASE;
    ends = ends(localPort, remoteHost, false);

    assertThat(mayRun(502, mayRun ? 30 : 1)).isEqualTo(mayRun);
  }

  private static Ends ends(int localPort, String remoteHost, boolean agreed) {
    var local = new InetSocketAddress("127.0.0.2", localPort);
    return new Ends(local, new InetSocketAddress(remoteHost, 40_000), agreed);
  }

  private boolean mayRun(int status, int tries) throws IOException, InterruptedException {
    var health = HttpHandlers.of(status, Headers.of(), "");
    var admin =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/healthz", health);
    admin.start();
    EventLoopGroup loop = Sockets.newLoops("probe", 1);
    try {
      String address = "127.0.0.1:" + admin.getAddress().getPort();
      var peer =
          NodeInfo.newBuilder()
              .setAdminAddress(address)
              .setPeerAddress(address)
              .setMaxFeatureLevel(level)
              .build();
      var running = new CountDownLatch(1);
      do {
        new LivenessProbe(loop, Encryption.NONE, SELF).ifMayRun(peer, ends, running::countDown);
      } while (!running.await(1, SECONDS) && --tries > 0);
      return running.getCount() == 0;
    } finally {
      admin.stop(0);
      loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }
}
