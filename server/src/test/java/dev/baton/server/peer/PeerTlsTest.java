package dev.baton.server.peer;

import static dev.baton.server.security.TestFiles.issue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.server.Loopback;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import dev.baton.server.security.Authority;
import dev.baton.server.security.Authority.Identity;
import dev.baton.server.security.Certificates;
import dev.baton.server.security.TestFiles;
import dev.baton.server.security.Tls;
import dev.baton.server.security.TlsChangeover;
import dev.baton.server.security.TlsChangeover.Step;
import dev.baton.server.security.TlsFiles;
import io.netty.channel.Channel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Mutual TLS between nodes, all of which know the realm's secret. */
class PeerTlsTest {
  private static final String HERE = "127.0.0.1";

  private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  private final ProtocolLoop loop = new ProtocolLoop(fatal::add);
  private final Secret secret = new Secret(Loopback.SECRET);
  private final BlockingQueue<Envelope> received = new LinkedBlockingQueue<>();
  private final List<Member> lost = new CopyOnWriteArrayList<>();

  @TempDir Path dir;
  private Authority ours;

  @BeforeEach
  void createAuthority() throws Exception {
    ours = Authority.create("ours");
  }

  @AfterEach
  void nothingWasFatal() {
    Loopback.stop(loop);
    assertThat(fatal).isEmpty();
  }

  @Test
  void envelopesOfAnySizeArrive() throws Exception {
    String address = listen(tls(ours, HERE));
    var network = new PeerNetwork(loop, loop, secret, tls(ours, HERE), Optional.empty());
    var envelopes = List.of(EnvelopeCodecTest.carrying(1), EnvelopeCodecTest.carrying(3_000_000));

    loop.execute(
        () -> envelopes.forEach(envelope -> network.send(address, EncodedEnvelope.of(envelope))));

    assertThat(List.of(Loopback.next(received), Loopback.next(received))).isEqualTo(envelopes);
  }

  @Test
  void bothEndsNeedACertificateFromATrustedAuthority() throws Exception {
    Authority theirs = Authority.create("theirs");

    assertThat(connects(tls(ours, HERE), tls(ours, HERE))).isTrue();
    assertThat(connects(tls(theirs, HERE), tls(ours, HERE))).isFalse();
    assertThat(connects(tls(ours, HERE), tls(theirs, HERE))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConnectionEndsWithEitherCertificateAndShowsNoCrash(boolean isDiallers) throws Exception {
    Tls lasting = tls(ours, HERE);
    Identity identity = ours.issue("brief", List.of(HERE), Duration.ofSeconds(5));
    var brief =
        new Tls(
            TlsFiles.Port.PEER,
            Certificates.watch(TestFiles.write(dir, identity, ours), List.of(HERE)));
    Channel link =
        dialer(isDiallers ? brief : lasting).dial(listen(isDiallers ? lasting : brief)).get();
    var envelope = EncodedEnvelope.of(EnvelopeCodecTest.carrying(1));
    link.writeAndFlush(new EnvelopeCodec().encode(envelope, link.alloc())).sync();
    Loopback.next(received);

    assertThat(link.closeFuture().await(20, TimeUnit.SECONDS)).isTrue();

    assertThat(Instant.now())
        .isAfter(identity.certificate().getNotAfter().toInstant().minusSeconds(1));
    loop.submit(() -> {}).sync();
    assertThat(lost).isEmpty();
  }

  @Test
  void theListenerMustBeTheHostThatWasDialled() throws Exception {
    assertThat(connects(tls(ours, HERE), tls(ours, "127.0.0.2"))).isFalse();
  }

  @Test
  void neitherEndSettlesForPlaintext() throws Exception {
    assertThat(connects(Encryption.NONE, tls(ours, HERE))).isFalse();
    assertThat(connects(tls(ours, HERE), Encryption.NONE)).isFalse();
  }

  @Test
  void eachStepOfAChangeoverLinksOnlyWithItsNeighbours() throws Exception {
    Tls tls = tls(ours, HERE);
    Encryption[] steps = {
      Encryption.NONE, new TlsChangeover(tls, Step.ACCEPT), new TlsChangeover(tls, Step.DIAL), tls
    };

    for (int one = 0; one < steps.length; one++) {
      for (int other = one; other < steps.length; other++) {
        assertThat(connects(steps[one], steps[other]) && connects(steps[other], steps[one]))
            .as("steps %d and %d", one, other)
            .isEqualTo(other - one <= 1);
      }
    }
    assertThat(connects(tls(Authority.create("theirs"), HERE), steps[1])).isFalse();
  }

  private boolean connects(Encryption dialling, Encryption listening) throws InterruptedException {
    return dialer(dialling).dial(listen(listening)).await().isSuccess();
  }

  private Dialer dialer(Encryption tls) {
    return new Dialer(loop, Handshake.Purpose.LINK, secret, tls, Optional.empty(), loop::fail);
  }

  private String listen(Encryption encryption) {
    var listener =
        new PeerListener(
            loop,
            loop,
            secret,
            encryption,
            lent -> received.add(lent.parse()),
            _ -> {},
            (peer, _) -> lost.add(peer),
            channel -> {
              var _ = channel.close();
            });
    return Loopback.address(Loopback.portOf(listener.bind(Loopback.ANY_PORT)));
  }

  /** A node that trusts its own issuer, and ours. */
  private Tls tls(Authority issuer, String host) throws Exception {
    TlsFiles files = TestFiles.write(dir, issue(issuer, host), issuer);
    Files.writeString(
        files.authorities(), ours.identity().certificatePem(), StandardOpenOption.APPEND);
    return new Tls(TlsFiles.Port.PEER, Certificates.watch(files, List.of(host)));
  }
}
