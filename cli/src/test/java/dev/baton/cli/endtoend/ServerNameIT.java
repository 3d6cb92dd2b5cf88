package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.StandardConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A listener that asks for certificates does not judge the name by which it was dialled. */
class ServerNameIT {
  private static final int HANDSHAKE_RECORD = 22;

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void aNameWithAnUnderscoreOrAFinalDotIsGreeted() throws Exception {
    realm.up("old", 1, "--secure");
    int port = Integer.parseInt(realm.node(1001).kafka().replaceAll(".*:", ""));
    Files.writeString(
        Path.of(realm.node(1001).data()).resolveSibling("node.properties"),
        """
        tls.ports=kafka,peer,admin
        listener.mutual.listen=127.0.0.2:%d
        listener.mutual.advertise=localhost:%<d
        listener.mutual.protocol=SSL
        listener.mutual.client.ca.file=%s
        """
            .formatted(port, realm.dir().resolve("ca.pem")),
        APPEND);
    realm.kill(1001);
    realm.local("start", 1001);

    for (String name : List.of("kafka-prod", "kafka_prod", "kafka.example.")) {
      try (var socket = new Socket("127.0.0.2", port)) {
        Channels.newChannel(socket.getOutputStream()).write(helloTo(name));

        assertThat(socket.getInputStream().read()).as(name).isEqualTo(HANDSHAKE_RECORD);
      }
    }
  }

  private static ByteBuffer helloTo(String name) throws Exception {
    var engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    var parameters = engine.getSSLParameters();
    parameters.setServerNames(
        List.of(new SNIServerName(StandardConstants.SNI_HOST_NAME, name.getBytes(US_ASCII)) {}));
    engine.setSSLParameters(parameters);
    var hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    return hello.flip();
  }
}
