package dev.baton.server.peer;

import static dev.baton.server.Loopback.SECRET;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.net.Secret;
import dev.baton.server.peer.Handshake.Role;
import dev.baton.server.peer.Handshake.Versions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private final End dialer = new End(Role.DIALER, SECRET, new Versions(1, 2));

  @Test
  void endsWithOneSecretAndACommonVersionAcceptEachOther() {
    var listener = new End(Role.LISTENER, SECRET, new Versions(2, 3));

    converse(dialer, listener);

    assertThat(dialer.outcome).isEqualTo("Authenticated[purpose=LINK, isDirect=true]");
    assertThat(listener.outcome).isEqualTo("Authenticated[purpose=LINK, isDirect=true]");
    assertThat(dialer.said() + listener.said()).doesNotContain(SECRET);
  }

  @Test
  void bothEndsNameAWrongSecretAndTheListenerProvesNothing() {
    var listener = new End(Role.LISTENER, SECRET + "!", Versions.CURRENT);

    converse(dialer, listener);

    assertThat(dialer.outcome).contains("secret differs");
    assertThat(listener.outcome).contains("secret differs");
    assertThat(listener.said().substring(Handshake.HELLO_BYTES)).isEqualTo("\0".repeat(32));
  }

  @Test
  void eachStepOfARotationLinksOnlyWithItsNeighbours() {
    String next = SECRET + "2";
    String[] steps = {SECRET, SECRET + "\n" + next, next + "\n" + SECRET, next};

    for (int one = 0; one < steps.length; one++) {
      for (int other = 0; other < steps.length; other++) {
        assertThat(admits(steps[one], steps[other]) && admits(steps[other], steps[one]))
            .as("steps %d and %d", one, other)
            .isEqualTo(Math.abs(one - other) <= 1);
      }
    }
  }

  private static boolean admits(String listenersFile, String dialersFile) {
    var dialling = new End(Role.DIALER, dialersFile, Versions.CURRENT);
    converse(dialling, new End(Role.LISTENER, listenersFile, Versions.CURRENT));
    return dialling.outcome.startsWith("Authenticated");
  }

  @Test
  void bothEndsNameTheVersions() {
    var listener = new End(Role.LISTENER, SECRET, new Versions(3, 4));

    converse(dialer, listener);

    assertThat(dialer.outcome).endsWith("versions 3 to 4, and this node 1 to 2");
    assertThat(listener.outcome).endsWith("versions 1 to 2, and this node 3 to 4");
  }

  @Test
  void aProofIsGoodForOneConnection() {
    converse(dialer, new End(Role.LISTENER, SECRET, Versions.CURRENT));
    var second = new End(Role.LISTENER, SECRET, Versions.CURRENT);

    second.hear(dialer.said());

    assertThat(second.outcome).contains("secret differs");
  }

  @Test
  void anEchoIsNoProof() {
    converse(dialer, dialer);

    assertThat(dialer.outcome).contains("secret differs");
  }

  @Test
  void anotherProtocolIsNamedAtOnce() {
    dialer.hear("HTTP/1.1");

    assertThat(dialer.outcome).contains("does not speak");
  }

  @Test
  void onlyAnUnfinishedHandshakeTimesOut() {
    var silent = new End(Role.LISTENER, SECRET, Versions.CURRENT);
    converse(dialer, new End(Role.LISTENER, SECRET, Versions.CURRENT));

    for (End end : new End[] {silent, dialer}) {
      end.channel.advanceTimeBy(6, SECONDS);
      end.channel.runPendingTasks();
    }

    assertThat(silent.channel.isOpen()).isFalse();
    assertThat(dialer.channel.isOpen()).isTrue();
  }

  private static void converse(End one, End other) {
    for (int round = 0; round < 3; round++) {
      other.hear(one.speak());
      one.hear(other.speak());
    }
  }

  /** One end of a connection, with its bytes as Latin-1 text. */
  private static final class End extends ChannelInboundHandlerAdapter {
    final EmbeddedChannel channel;
    final StringBuilder transcript = new StringBuilder();
    String outcome = "";

    End(Role role, String secret, Versions versions) {
      channel = new EmbeddedChannel(new Handshake(role, new Secret(secret), versions), this);
    }

    String said() {
      return transcript.toString();
    }

    String speak() {
      int start = transcript.length();
      while (channel.readOutbound() instanceof ByteBuf bytes) {
        transcript.append(bytes.toString(ISO_8859_1));
      }
      return transcript.substring(start);
    }

    void hear(String bytes) {
      bytes.chars().forEach(one -> channel.writeInbound(Unpooled.buffer().writeByte(one)));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      outcome = event.toString();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      outcome = cause.getMessage();
    }
  }
}
