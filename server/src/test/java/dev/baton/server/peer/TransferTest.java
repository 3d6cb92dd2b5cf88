package dev.baton.server.peer;

import static dev.baton.server.security.TestFiles.issue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.PartitionId;
import dev.baton.core.peer.BusyNotices;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.TransferRequest;
import dev.baton.server.Loopback;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import dev.baton.server.net.Sockets;
import dev.baton.server.security.Authority;
import dev.baton.server.security.Certificates;
import dev.baton.server.security.TestFiles;
import dev.baton.server.security.Tls;
import dev.baton.server.security.TlsFiles;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
  private static final PartitionId PARTITION = new PartitionId(16, 0);
  private static final long UNANSWERED = 1_000;
  private static final long LARGE = 16_000_000;

  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  private final ProtocolLoop loop = new ProtocolLoop(fatal::add);
  private final EventLoopGroup transferLoop = Sockets.newLoops("transfers", 1);
  private final Secret secret = new Secret(Loopback.SECRET);
  private final BlockingQueue<Channel> accepted = new LinkedBlockingQueue<>();
  private final BlockingQueue<TransferRequest> unanswered = new LinkedBlockingQueue<>();
  private final BlockingQueue<Member> busySenders = new LinkedBlockingQueue<>();
  private final BlockingQueue<Runnable> largeReads = new LinkedBlockingQueue<>();

  @TempDir Path dir;
  private TransferClient client;
  private String address;

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    transferLoop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    assertThat(fatal).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersOfAnySizeArriveOffTheProtocolLoop(boolean tls) throws Exception {
    start(tls ? tls() : Encryption.NONE);
    for (int bytes : List.of(0, 1, 70_000, 3_000_000)) {
      assertThat(fetch(bytes).get()).contains(List.of(batch(bytes)));
    }
    assertThat(accepted)
        .singleElement()
        .extracting(Channel::eventLoop)
        .isSameAs(transferLoop.next());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchFarLargerThanWasAskedForComesAtTheReadersRate(boolean tls) throws Exception {
    start(tls ? tls() : Encryption.NONE);
    assertThat(fetch(150_000, 1).get()).contains(List.of(batch(150_000)));
    long startNanos = System.nanoTime();

    assertThat(fetch(1_000_000, 2_000_000).get()).contains(List.of(batch(1_000_000)));

    assertThat(System.nanoTime() - startNanos).isGreaterThan(MILLISECONDS.toNanos(450));
  }

  @Test
  void moreFetchesThanTheHolderHasBuffersAreAllAnswered() throws Exception {
    start(Encryption.NONE);
    var answers = IntStream.range(0, 100).mapToObj(this::fetch).toList();
    for (int i = 0; i < answers.size(); i++) {
      assertThat(answers.get(i).get()).contains(List.of(batch(i)));
    }
  }

  @Test
  void largeBatchesAreReadOnlyAsFarAsTheHeapForThemGoes() throws Exception {
    start(Encryption.NONE);
    int fit = (int) (TransferServer.MAX_OUTGROWN_BYTES / LARGE + 1);
    var answers = IntStream.range(0, fit + 3).mapToObj(_ -> fetch(LARGE)).toList();
    var held = new ArrayList<Runnable>();
    for (int i = 0; i < fit; i++) {
      held.add(Loopback.next(largeReads));
    }

    assertThat(largeReads.poll(300, MILLISECONDS)).isNull();

    held.forEach(loop::execute);
    for (int i = 0; i < 3; i++) {
      loop.execute(Loopback.next(largeReads));
    }
    for (var answer : answers) {
      assertThat(answer.get().orElseThrow()).hasSize(1);
    }
  }

  @Test
  void aSlowAnswerHoldsUpNoOtherAndFailsWhenCancelled() throws Exception {
    start(Encryption.NONE);
    var slow = fetch(UNANSWERED);
    Loopback.next(unanswered);
    assertThat(fetch(5).get()).contains(List.of(batch(5)));

    loop.execute(() -> client.cancel(address));

    assertThat(slow.get()).isEmpty();
    assertThat(fetch(6).get()).contains(List.of(batch(6)));
  }

  @Test
  void aFetchFailsIfItsConnectionClosesOrAnAnswerIsDamaged() throws Exception {
    start(Encryption.NONE);
    var closed = fetch(UNANSWERED);
    Loopback.next(unanswered);
    var _ = Loopback.next(accepted).close();
    assertThat(closed.get()).isEmpty();

    var damaged = fetch(UNANSWERED);
    Loopback.next(unanswered);
    Channel holder = Loopback.next(accepted);
    var _ = holder.writeAndFlush(holder.alloc().buffer().writeInt(20).writeInt(7).writeZero(20));
    assertThat(damaged.get()).isEmpty();
  }

  @Test
  void aLongTurnIsMadeKnownToWatchingPeersUntilItLooksLikeAHang() throws Exception {
    start(Encryption.NONE);
    var busyLoop = new ProtocolLoop(fatal::add);
    var turn = new CompletableFuture<Boolean>();
    var sender =
        new TransferClient(
            busyLoop, transferLoop.next(), secret, Encryption.NONE, Optional.empty());
    var clockMs = new AtomicLong();
    var toldAtMs = new CopyOnWriteArrayList<Long>();
    var network =
        new BusyNotices(
            (_, _) -> {},
            (_, notice) -> {
              toldAtMs.add(clockMs.get());
              sender.tell(address, notice);
            },
            clockMs::get);
    Member self = Member.newBuilder().setNode(7).setIncarnation(8).build();
    Envelope.Builder beat =
        Envelope.newBuilder().setFrom(self).setToIncarnation(9).setHearsYou(true);
    network.send(address, EncodedEnvelope.empty(beat.build()));
    network.send("resting", EncodedEnvelope.empty(beat.setRestBeats(30).build()));

    busyLoop.execute(turn::join);
    try {
      for (long ms : List.of(120L, 300L, 1_300L)) {
        clockMs.set(ms);
        transferLoop.submit(network::check).sync();
      }
      assertThat(toldAtMs).containsExactly(300L);
      assertThat(Loopback.next(busySenders)).isEqualTo(self);

      clockMs.set(1_000);
      var _ = transferLoop.scheduleWithFixedDelay(network::check, 0, 10, MILLISECONDS);
      assertThat(Loopback.next(busySenders)).as("they are repeated").isEqualTo(self);
    } finally {
      turn.complete(true);
      busyLoop.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
    }
  }

  private void start(Encryption encryption) {
    var server = new TransferServer(loop, transferLoop.next(), this::serve);
    var listener =
        new PeerListener(
            loop,
            loop,
            secret,
            encryption,
            _ -> {},
            _ -> {},
            (_, _) -> {},
            channel -> {
              accepted.add(channel);
              server.adopt(channel);
            });
    address = Loopback.address(Loopback.portOf(listener.bind(Loopback.ANY_PORT)));
    client = new TransferClient(loop, transferLoop.next(), secret, encryption, Optional.empty());
  }

  private void serve(TransferRequest request, PackedBatches answer, Runnable done) {
    assertThat(loop.inEventLoop()).isTrue();
    if (request.hasBusySender()) {
      busySenders.add(request.getBusySender());
      done.run();
    } else if (request.getOffset() == UNANSWERED) {
      unanswered.add(request);
    } else {
      var stored = PackedBatches.of(List.of(batch((int) request.getOffset())));
      if (answer.offer(stored.batches(PARTITION, 0, Long.MAX_VALUE))
          && request.getOffset() == LARGE) {
        largeReads.add(done);
      } else {
        done.run();
      }
    }
  }

  private CompletableFuture<Optional<List<Batch>>> fetch(long offset) {
    return fetch(offset, 0);
  }

  private CompletableFuture<Optional<List<Batch>>> fetch(long offset, long bytesPerSecond) {
    TransferRequest request =
        TransferRequest.newBuilder()
            .setOffset(offset)
            .setMaxBytes(100_000)
            .setBytesPerSecond(bytesPerSecond)
            .build();
    var answer = new CompletableFuture<Optional<List<Batch>>>();
    loop.execute(
        () ->
            client.fetch(
                address,
                request,
                lent -> answer.complete(Optional.ofNullable(lent).map(TransferTest::unpack))));
    return answer;
  }

  private static List<Batch> unpack(PackedBatches packed) {
    var batches = new ArrayList<Batch>();
    for (BatchCursor at = packed.batches(PARTITION, 0, Long.MAX_VALUE); at.hasBatch(); at.next()) {
      batches.add(at.copy(new byte[at.payloadBytes()]));
    }
    return batches;
  }

  /** The batch at an offset has as many bytes. */
  private static Batch batch(int offset) {
    var payload = new byte[offset];
    new Random(offset).nextBytes(payload);
    return Batch.newBuilder()
        .setBaseOffset(offset)
        .setCount(3)
        .setLeaderEpoch(4)
        .setMaxTimestamp(5)
        .setChecksum(6)
        .setPayload(ByteString.copyFrom(payload))
        .build();
  }

  private Tls tls() throws Exception {
    Authority authority = Authority.create("ours");
    TlsFiles files = TestFiles.write(dir, issue(authority, "127.0.0.1"), authority);
    return new Tls(TlsFiles.Port.PEER, Certificates.watch(files, List.of("127.0.0.1")));
  }
}
