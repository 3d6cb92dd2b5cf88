package dev.baton.server.net;

import static dev.baton.server.Loopback.next;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.kafka.socket.ClientSocket;
import dev.baton.kafka.socket.ClientStream;
import dev.baton.kafka.socket.SocketLoop;
import dev.baton.kafka.socket.TlsPort;
import dev.baton.server.Loopback;
import dev.baton.server.security.Authority;
import dev.baton.server.security.Certificates;
import dev.baton.server.security.Pem;
import dev.baton.server.security.TestFiles;
import dev.baton.server.security.Tls;
import dev.baton.server.security.TlsFiles;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Kafka port's sockets, with a node's TLS and the JDK's as their client. */
class ClientSocketTest implements ClientStream.Owner {
  private static final String PLAIN = "plain";

  /** More than the kernel holds for both ends. */
  private static final int FLOOD_BYTES = 24 << 20;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final ProtocolLoop loop = new ProtocolLoop(failures::add);
  private final SocketLoop sockets = new SocketLoop(loop);
  private final BlockingQueue<ClientSocket> accepted = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @TempDir Path dir;
  private SSLContext clientTls;
  private ClientSocket server;
  private volatile Runnable beforeEngine = () -> {};

  @AfterEach
  void nothingFailed() {
    Loopback.stop(loop);
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {PLAIN, "TLSv1.2", "TLSv1.3"})
  void aLargeRequestArrivesWhole(String protocol) throws Exception {
    try (Socket client = connect(protocol)) {
      byte[] sent = randomBytes(3_000_001);
      client.getOutputStream().write(sent);
      assertThat(receive(sent.length)).isEqualTo(sent);
    }
    assertThat(next(events)).isEqualTo("closed");
  }

  @ParameterizedTest
  @ValueSource(strings = {PLAIN, "TLSv1.2", "TLSv1.3"})
  void answersOfAllSizesWaitForASlowReaderAndThenComeInOrderBeforeTheEnd(String protocol)
      throws Exception {
    try (Socket client = connect(protocol)) {
      byte[] sent = randomBytes(FLOOD_BYTES);
      var sizes = new Random(1);
      onLoop(
          () -> {
            for (int at = 0, size; at < sent.length; at += size) {
              size = Math.min(1 + sizes.nextInt(1 << sizes.nextInt(21)), sent.length - at);
              server.outgoing(size + sizes.nextInt(100)).put(sent, at, size);
            }
            server.flush();
            assertThat(server.isWritable()).isFalse();
            server.finishOutput();
          });

      assertThat(client.getInputStream().readAllBytes()).isEqualTo(sent);
      assertThat(next(events)).isEqualTo("drained");
      onLoop(() -> assertThat(server.unsentBytes()).isZero());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {PLAIN, "TLSv1.3"})
  void whatArrivesInAPauseIsReadAfterItWithNoFurtherEdge(String protocol) throws Exception {
    try (Socket client = connect(protocol)) {
      onLoop(() -> server.setReading(false));
      client.getOutputStream().write(7);
      passTurns();
      assertThat(received).isEmpty();

      onLoop(() -> server.setReading(true));
      assertThat(receive(1)).containsExactly(7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {PLAIN, "TLSv1.3"})
  void aClientThatHangsUpInAPauseIsHeardToTheEnd(String protocol) throws Exception {
    try (Socket client = connect(protocol)) {
      onLoop(() -> server.setReading(false));
      client.getOutputStream().write(7);
      client.shutdownOutput();

      assertThat(next(events)).isEqualTo("closed");
      assertThat(received).containsExactly(new byte[] {7});
    }
  }

  @Test
  void aResetEndsASocketThatWaitsToSend() throws Exception {
    try (Socket client = connect(PLAIN)) {
      onLoop(
          () -> {
            server.setReading(false);
            server.outgoing(FLOOD_BYTES).put(new byte[FLOOD_BYTES]);
            server.flush();
          });
      client.setSoLinger(true, 0);
    }
    assertThat(List.of(next(events), next(events))).containsExactly("drained", "closed");
    onLoop(() -> assertThat(server.unsentBytes()).isZero());
  }

  @Test
  void closingASocketAgainSparesTheOneThatHasItsNumberNow() throws Exception {
    try (Socket _ = connect(PLAIN)) {
      ClientSocket later = server;
      var earlier = new ClientSocket(later.intValue(), sockets, this);

      onLoop(earlier::close);

      onLoop(later::close);
      assertThat(later.isOpen()).isFalse();
    }
  }

  @Test
  void whatOneSocketLeftUnflushedGoesToNoOther() throws Exception {
    try (Socket _ = connect(PLAIN)) {
      ClientSocket first = server;
      try (Socket second = connect(PLAIN)) {
        onLoop(() -> first.outgoing(1).put((byte) 9));
        exchangeAByte(second);
      }
    }
  }

  @Test
  void aProbeThatLeavesBeforeItsHandshakeIsNoFailure() throws Exception {
    Loopback.connect(listen(true)).close();

    assertThat(next(events)).isEqualTo("closed");
  }

  @Test
  void tlsRecordsMayArriveInPiecesAndKeysMayChange() throws Exception {
    int port = listen(true);
    var trickling =
        new Socket() {
          @Override
          public OutputStream getOutputStream() throws IOException {
            return new FilterOutputStream(super.getOutputStream()) {
              @Override
              public void write(int oneByte) throws IOException {
                super.write(oneByte);
                passTurns();
              }
            };
          }
        };
    trickling.setTcpNoDelay(true);
    trickling.connect(Loopback.at(port));
    try (SSLSocket client = shakeHands(trickling, "TLSv1.3")) {
      server = next(accepted);
      client.startHandshake(); // In TLS 1.3 this asks for new keys both ways.
      exchangeAByte(client);
    }
  }

  @Test
  void aClientWithoutTlsIsNamedAndClosed() throws Exception {
    try (Socket client = Loopback.connect(listen(true))) {
      client.getOutputStream().write("a secret in the clear".getBytes(UTF_8));

      assertThat(next(events)).isEqualTo("it does not use TLS");
      assertThat(next(events)).isEqualTo("closed");
      assertThat(received).isEmpty();
    }
  }

  @Test
  void aClientWithNoCipherInCommonIsToldSo() throws Exception {
    Socket tcp = Loopback.connect(listen(true));
    try (var client = (SSLSocket) clientTls.getSocketFactory().createSocket(tcp, null, 0, true)) {
      client.setEnabledCipherSuites(new String[] {"TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"});

      assertThatThrownBy(client::startHandshake).hasMessageContaining("Received fatal alert");
      assertThat(next(events)).contains("NO_SHARED_CIPHER");
    }
  }

  @Test
  void handshakesTakeTurnsBesideTheLoopAndThoseThatLeftCostNothing() throws Exception {
    int port = listen(true);
    var turns = new Semaphore(0);
    var engines = new AtomicInteger();
    var waiting = new ArrayList<Socket>();
    try (Socket connected = shakeHands(Loopback.connect(port), "TLSv1.3");
        Socket _ = Loopback.connect(port)) {
      server = next(accepted);
      exchangeAByte(connected);
      ClientSocket silent = next(accepted);
      beforeEngine =
          () -> {
            turns.acquireUninterruptibly();
            engines.incrementAndGet();
          };
      for (int i = 0; i < 4; i++) {
        waiting.add(sayHello(port));
      }

      exchangeAByte(connected);
      waiting.remove(1).close();
      assertThat(next(events)).isEqualTo("closed");
      for (Socket client : waiting) {
        assertThat(client.getInputStream().available()).isZero();
        turns.release();
        assertThat(client.getInputStream().read()).isNotNegative();
      }
      assertThat(engines).hasValue(3);
      onLoop(() -> assertThat(silent.handshakeWaitMs()).isZero());
    } finally {
      turns.release(100);
      for (Socket client : waiting) {
        client.close();
      }
    }
  }

  /** Returns once the node counts the hello as waiting for it. */
  private Socket sayHello(int port) throws Exception {
    SSLEngine engine = clientTls.createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    Socket client = Loopback.connect(port);
    client.setSoTimeout(Loopback.PATIENCE_SECONDS * 1000);
    client.getOutputStream().write(hello.array(), 0, hello.position());
    ClientSocket socket = next(accepted);
    while (loop.submit(socket::handshakeWaitMs).get() == 0) {
      assertThat(socket.isOpen()).isTrue();
    }
    return client;
  }

  @Override
  public void received(ByteBuffer bytes) {
    var copy = new byte[bytes.remaining()];
    bytes.get(copy);
    received.add(copy);
  }

  @Override
  public void drained() {
    events.add("drained");
  }

  @Override
  public void failed(Throwable cause) {
    failures.add(cause);
  }

  @Override
  public void closed() {
    events.add("closed");
  }

  private Socket connect(String protocol) throws Exception {
    Socket tcp = Loopback.connect(listen(!protocol.equals(PLAIN)));
    tcp.setTcpNoDelay(true);
    Socket client = protocol.equals(PLAIN) ? tcp : shakeHands(tcp, protocol);
    server = next(accepted);
    exchangeAByte(client);
    return client;
  }

  private SSLSocket shakeHands(Socket tcp, String protocol) throws IOException {
    tcp.setSoTimeout(Loopback.PATIENCE_SECONDS * 1000);
    var client = (SSLSocket) clientTls.getSocketFactory().createSocket(tcp, null, 0, true);
    client.setEnabledProtocols(new String[] {protocol});
    client.startHandshake();
    return client;
  }

  private void exchangeAByte(Socket client) throws Exception {
    client.getOutputStream().write(1);
    assertThat(receive(1)).containsExactly(1);
    onLoop(
        () -> {
          server.outgoing(1).put((byte) 2);
          server.flush();
        });
    assertThat(client.getInputStream().read()).isEqualTo(2);
  }

  private int listen(boolean encrypted) throws Exception {
    TlsPort tls = encrypted ? tlsPort() : null;
    var acceptor =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext port, Object channel) {
            int fd = ((UnixChannel) channel).fd().intValue();
            var socket = new ClientSocket(fd, sockets, ClientSocketTest.this);
            loop.execute(() -> socket.start(InetAddress.getLoopbackAddress(), tls));
            accepted.add(socket);
          }
        };
    return Loopback.portOf(
        Sockets.server(loop, loop, failures::add)
            .handler(acceptor)
            .childHandler(new ChannelInboundHandlerAdapter())
            .bind(Loopback.ANY_PORT));
  }

  private TlsPort tlsPort() throws Exception {
    Authority authority = Authority.create("ours");
    TlsFiles files = TestFiles.write(dir, TestFiles.issue(authority, "127.0.0.1"), authority);
    clientTls = SSLContext.getInstance("TLS");
    clientTls.init(null, new TrustManager[] {Pem.read(files.authorities()).trust()}, null);
    var tls = new Tls(TlsFiles.Port.KAFKA, Certificates.watch(files, List.of()));
    return new TlsPort() {
      @Override
      public Side newSide() {
        beforeEngine.run();
        return tls.newSide();
      }

      @Override
      public void failed(InetAddress client, SSLException cause) {
        events.add(Tls.rootCause(cause));
      }
    };
  }

  private byte[] receive(int count) throws InterruptedException {
    var all = new ByteArrayOutputStream();
    while (all.size() < count) {
      all.writeBytes(next(received));
    }
    return all.toByteArray();
  }

  private void onLoop(Runnable action) {
    loop.submit(action).syncUninterruptibly();
  }

  /** An action that is due soon waits for the end of a turn, so the sockets lie between two. */
  private void passTurns() {
    var passed = loop.newPromise();
    loop.execute(() -> loop.soon(() -> loop.soon(() -> passed.setSuccess(null))));
    passed.syncUninterruptibly();
  }

  private static byte[] randomBytes(int count) {
    var bytes = new byte[count];
    new Random(count).nextBytes(bytes);
    return bytes;
  }
}
