package dev.baton.server.peer;

import static dev.baton.server.Loopback.SECRET;
import static dev.baton.server.Loopback.address;
import static dev.baton.server.Loopback.next;
import static dev.baton.server.Loopback.portOf;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.server.Loopback;
import dev.baton.server.TestNames;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import dev.baton.server.net.Sockets;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The sending and receiving halves together, on real sockets. */
@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class PeerTransportTest {
  private static final Member ANN = Member.newBuilder().setNode(1).setIncarnation(11).build();
  private static final Envelope FROM_ANN = Envelope.newBuilder().setFrom(ANN).build();

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final BlockingQueue<Envelope> received = new LinkedBlockingQueue<>();
  private final BlockingQueue<Member> lost = new LinkedBlockingQueue<>();
  private final BlockingQueue<Member> lostAtProxy = new LinkedBlockingQueue<>();
  private final BlockingQueue<Member> receiving = new LinkedBlockingQueue<>();
  private final List<ProtocolLoop> loops = new ArrayList<>();

  private final Map<ProtocolLoop, EventLoop> socketLoops = new HashMap<>();

  @Parameter boolean socketsHaveAThread;

  @AfterEach
  void stopAll() {
    loops.forEach(this::stop);
    assertThat(failures).isEmpty();
  }

  @Test
  void envelopesSentWhileDiallingAndAfterArriveInOrder() throws InterruptedException {
    int port = listen(newLoop(), 0, received::add);
    var sender = new Sender(Optional.empty());
    var early = Stream.of(1, 300_000, 2).map(EnvelopeCodecTest::carrying).toList();
    var late = Stream.of(3, 20 << 20, 4).map(EnvelopeCodecTest::carrying).toList();

    for (var batch : List.of(early, late)) {
      batch.forEach(envelope -> sender.send(port, envelope));
      for (Envelope expected : batch) {
        assertThat(next(received).equals(expected)).isTrue();
      }
    }
  }

  @Test
  void thePartsOfALargeEnvelopeShowThatItsSenderLives() throws InterruptedException {
    int port = listen(newLoop(), 0, received::add);
    var sender = new Sender(Optional.empty());
    sender.send(port, FROM_ANN);
    next(received);

    sender.send(port, EnvelopeCodecTest.carrying(20 << 20));

    assertThat(next(receiving)).isEqualTo(ANN);
  }

  @Test
  void aRestartedListenerIsFoundAgain() throws Exception {
    try (Socket kept = Loopback.deadPort()) {
      var first = newLoop();
      int port = listen(first, kept.getLocalPort(), received::add);
      var sender = new Sender(Optional.empty());
      sender.send(port, FROM_ANN);
      next(received);

      stop(first);
      sender.send(port, FROM_ANN);
      listen(newLoop(), port, received::add);

      assertThat(sender.repeatUntilReceived(port, FROM_ANN)).isEqualTo(FROM_ANN);
    }
  }

  @Test
  void everyAddressOfANameIsTried() throws InterruptedException {
    int port = listen(newLoop(), 0, received::add);
    var sender = new Sender(Optional.empty());

    sender.loop.execute(
        () ->
            sender.network.send(
                TestNames.FIRST_IS_DOWN + ":" + port, EncodedEnvelope.of(FROM_ANN)));

    assertThat(next(received)).isEqualTo(FROM_ANN);
  }

  @Test
  @Timeout(Loopback.PATIENCE_SECONDS)
  void aConnectionToTheWrongNodeIsReplacedThoughItStaysOpen() throws Exception {
    var atWrongNode = new LinkedBlockingQueue<Envelope>();
    ChannelFuture wrongPort = bind(newLoop(), 0, atWrongNode::add);
    int port = portOf(wrongPort);
    var sender = new Sender(Optional.empty());
    Envelope greeting =
        FROM_ANN.toBuilder().setToIncarnation(22).setHello(NodeInfo.getDefaultInstance()).build();
    sender.send(port, greeting);
    next(atWrongNode);

    wrongPort.channel().close().sync();
    listen(newLoop(), port, received::add);

    assertThat(sender.repeatUntilReceived(port, greeting)).isEqualTo(greeting);
  }

  @Test
  void aListenerWhoseProtocolLoopStandsStillTakesNoNewConnection() throws Exception {
    var listenerLoop = newLoop();
    int port = listen(listenerLoop, 0, received::add);
    var sender = new Sender(Optional.empty());
    Envelope greeting =
        FROM_ANN.toBuilder().setToIncarnation(22).setHello(NodeInfo.getDefaultInstance()).build();
    sender.send(port, FROM_ANN);
    next(received);
    var thaw = new CompletableFuture<Void>();
    listenerLoop.execute(thaw::join);

    // Two such steps would replace a connection that leads nowhere.
    try {
      for (int step = 0; step < 3; step++) {
        Thread.sleep(step == 0 ? 0 : PeerNetwork.UNHEARD_STEP_MS + 100);
        sender.send(port, greeting);
      }
      Thread.sleep(200);
    } finally {
      thaw.complete(null);
    }

    for (int step = 0; step < 3; step++) {
      assertThat(next(received)).isEqualTo(greeting);
    }
    assertThat(lost).isEmpty();
  }

  @Test
  void onlyTheNewestConnectionOfAMemberCountsAsLost() throws InterruptedException {
    int port = listen(newLoop(), 0, received::add);
    var older = new Sender(Optional.empty());
    var newer = new Sender(Optional.empty());
    for (Sender sender : List.of(older, newer, older)) {
      sender.send(port, FROM_ANN);
      next(received);
    }

    stop(older.loop);
    for (int turn = 0; turn < 2; turn++) {
      newer.send(port, FROM_ANN);
      next(received);
    }
    assertThat(lost).isEmpty();

    stop(newer.loop);
    assertThat(next(lost)).isEqualTo(ANN);
  }

  @Test
  void aConnectionThatIsResetDoesNot() throws Exception {
    int port = listen(newLoop(), 0, received::add);
    var dialer =
        new Dialer(
            newLoop(),
            Handshake.Purpose.LINK,
            new Secret(SECRET),
            Encryption.NONE,
            Optional.empty(),
            failures::add);
    Channel reset = dialer.dial(address(port)).get();
    var fromBob = Envelope.newBuilder().setFrom(ANN.toBuilder().setNode(2)).build();
    reset
        .writeAndFlush(new EnvelopeCodec().encode(EncodedEnvelope.of(fromBob), reset.alloc()))
        .sync();
    next(received);
    reset.config().setOption(ChannelOption.SO_LINGER, 0);
    reset.close().sync();

    var ending = new Sender(Optional.empty());
    ending.send(port, FROM_ANN);
    next(received);
    stop(ending.loop);

    assertThat(next(lost)).isEqualTo(ANN);
  }

  @Test
  void aProxysOrderlyCloseIsNotTakenForThePeers() throws Exception {
    int port = listen(newLoop(), 0, received::add);
    try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Sender(Optional.empty()).send(proxy.getLocalPort(), FROM_ANN);
      try (Socket near = proxy.accept();
          var far = new Socket(InetAddress.getLoopbackAddress(), port)) {
        relay(near, far);
        relay(far, near);
        next(received);

        far.shutdownOutput();

        assertThat(next(lostAtProxy)).isEqualTo(ANN);
        assertThat(lost).isEmpty();
      }
    }
  }

  private static void relay(Socket from, Socket to) {
    Thread.startVirtualThread(
        new FutureTask<>(() -> from.getInputStream().transferTo(to.getOutputStream())));
  }

  @Test
  void aListenerThatStopsReadingCostsABoundedBacklog() throws InterruptedException {
    var listenerLoop = newLoop();
    int port = listen(listenerLoop, 0, received::add);
    var sender = new Sender(Optional.empty());
    sender.send(port, FROM_ANN);
    next(received);
    var thaw = new CompletableFuture<Void>();
    listenerLoop.execute(thaw::join);
    var big = EnvelopeCodecTest.carrying(8 << 20).toBuilder().setFrom(ANN).build();

    for (int i = 0; i < 2 * Dialer.MAX_BACKLOG_BYTES / big.getSerializedSize(); i++) {
      sender.send(port, big);
    }
    sender.loop.submit(() -> {}).syncUninterruptibly();
    thaw.complete(null);

    Envelope marker = FROM_ANN.toBuilder().setSequence(9).build();
    int delivered = 0;
    while (sender.repeatUntilReceived(port, marker).getSequence() != 9) {
      delivered++;
    }
    assertThat(delivered).isLessThan(Dialer.MAX_BACKLOG_BYTES / big.getSerializedSize());
  }

  @Test
  void aFrameWithoutTheSecretIsNeverDelivered() throws IOException {
    int port = listen(newLoop(), 0, received::add);
    var frame =
        new EnvelopeCodec().encode(EncodedEnvelope.of(FROM_ANN), UnpooledByteBufAllocator.DEFAULT);
    String helloAndWrongProof = "BATN\0\1\0\1" + "x".repeat(64);

    try (Socket stranger = Loopback.connect(port)) {
      var all = Unpooled.wrappedBuffer(Unpooled.copiedBuffer(helloAndWrongProof, US_ASCII), frame);
      stranger.getOutputStream().write(ByteBufUtil.getBytes(all));

      assertThat(stranger.getInputStream().readAllBytes())
          .hasSize(Handshake.HELLO_BYTES + Handshake.PROOF_BYTES);
    }
    assertThat(received).isEmpty();
    assertThat(lost).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX) // Elsewhere, loopback has only one address.
  void connectionsStartFromTheGivenAddress() throws IOException {
    var own = InetAddress.ofLiteral("127.0.0.77");
    try (var listener = Loopback.listen()) {
      new Sender(Optional.of(own)).send(listener.getLocalPort(), FROM_ANN);

      try (Socket accepted = listener.accept()) {
        assertThat(accepted.getInetAddress()).isEqualTo(own);
      }
    }
  }

  @Test
  void aFailureInTheCoreIsFatal() throws InterruptedException {
    var bug = new IllegalStateException("a broken invariant");
    int port =
        listen(
            newLoop(),
            0,
            _ -> {
              throw bug;
            });

    new Sender(Optional.empty()).send(port, FROM_ANN);

    assertThat(next(failures)).isSameAs(bug);
  }

  private ProtocolLoop newLoop() {
    loops.add(new ProtocolLoop(failures::add));
    ProtocolLoop loop = loops.getLast();
    socketLoops.put(loop, socketsHaveAThread ? Sockets.newPromptLoop("peers") : loop);
    return loop;
  }

  private void stop(ProtocolLoop loop) {
    Loopback.stop(loop);
    Loopback.stop(socketLoops.get(loop));
  }

  private int listen(ProtocolLoop loop, int port, Consumer<Envelope> receive) {
    return portOf(bind(loop, port, receive));
  }

  private ChannelFuture bind(ProtocolLoop loop, int port, Consumer<Envelope> receive) {
    var listener =
        new PeerListener(
            loop,
            socketLoops.get(loop),
            new Secret(SECRET),
            Encryption.NONE,
            lent -> receive.accept(lent.parse()),
            receiving::add,
            (peer, ends) -> (ends.agreed() ? lost : lostAtProxy).add(peer),
            channel -> {
              var _ = channel.close();
            });
    return listener.bind(Loopback.at(port));
  }

  private final class Sender {
    final ProtocolLoop loop = newLoop();
    final PeerNetwork network;

    Sender(Optional<InetAddress> from) {
      network =
          new PeerNetwork(loop, socketLoops.get(loop), new Secret(SECRET), Encryption.NONE, from);
    }

    void send(int port, Envelope envelope) {
      loop.execute(() -> network.send(address(port), EncodedEnvelope.of(envelope)));
    }

    Envelope repeatUntilReceived(int port, Envelope envelope) throws InterruptedException {
      Envelope arrived = null;
      while (arrived == null) {
        send(port, envelope);
        arrived = received.poll(20, MILLISECONDS);
      }
      return arrived;
    }
  }
}
