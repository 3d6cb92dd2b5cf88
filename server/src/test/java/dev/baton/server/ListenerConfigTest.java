package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.model.Listeners;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenerConfigTest {
  private static final String NODE =
      "node.id=7;cluster=old;data.dir=data;secret.file=key;@listen=127.0.0.1:1;";

  @TempDir Path dir;

  @Test
  void besideNamedListenersTheDefaultOneExistsOnlyIfItIsSet() throws IOException {
    assertThat(load("", Map.of("BATON_CFG_LISTENER_A_PROTOCOL", "plaintext")).listeners())
        .map(ListenerConfig::name)
        .containsExactly("a");
    String both =
        "kafka.listen=127.0.0.1:2;kafka.anonymous=acls;@protocol=SASL_SSL;@sasl=plain;TLS;tls.ports=none";
    assertThat(load(both, Map.of()).listeners())
        .map(it -> Listeners.describe(it.info()))
        .containsExactly("default (PLAINTEXT)", "a (SASL_SSL, PLAIN)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          @advertise=a:1                               | listener.a.protocol is not set
          @protocol=tls                                | listener.a.protocol: 'tls' is not one of PLAINTEXT
          @protocol=SSL                                | is SSL, which needs tls.cert.file
          @protocol=SASL_PLAINTEXT                     | but listener.a.sasl is not set
          @protocol=PLAINTEXT;@sasl=PLAIN              | but listener.a.sasl is set
          @protcol=SSL                                 | unknown setting 'listener.a.protcol'
          listener.a-b.listen=a:1                      | is not listener.NAME.SETTING
          listener.default.listen=a:1                  | default listener begin with kafka.
          @protocol=PLAINTEXT;listener.b.protocol=SSL  | listener.b.listen is not set
          @protocol=PLAINTEXT;kafka.sasl=PLAIN         | kafka.listen is not set
          @protocol=PLAINTEXT;kafka.listen=127.0.0.1:1 | must all differ
          @protocol=SSL;TLS;kafka.listen=127.0.0.1:2   | tls.ports must be set
          @protocol=PLAINTEXT;@anonymous=acls          | listener.a.anonymous is only for
          @protocol=PLAINTEXT;TLS;tls.changeover=dial  | tls.changeover needs tls.ports
          @protocol=PLAINTEXT;kafka.listen=127.0.0.1:2;kafka.sasl=PLAIN | listener.a.anonymous=unrestricted or acls
          @protocol=SSL;TLS;listener.b.protocol=SSL;listener.b.listen=192.0.2.1:1 | listener.b.allow.unauthenticated=true
          @protocol=PLAINTEXT;@client.ca.file=ca       | listener.a.client.ca.file needs TLS
          @protocol=SSL;TLS;@client.crl.file=crl       | listener.a.client.ca.file is not set
          @protocol=SSL;TLS;@client.ca.file=ca;@client.principal.rules=CN | principal.rules: Invalid rule
          @protocol=PLAINTEXT;@plain.users.file=x      | listener.a.sasl lacks PLAIN
          @protocol=PLAINTEXT;@oauth.issuer=x          | listener.a.sasl lacks OAUTHBEARER
          @protocol=SASL_PLAINTEXT;@sasl=OAUTHBEARER   | listener.a.oauth.issuer is not set
          @protocol=SASL_PLAINTEXT;@sasl=OAUTHBEARER;@oauth.issuer=x;@oauth.jwks.url=http://id.example/k | must begin with https
          @protocol=SASL_PLAINTEXT;@sasl=OAUTHBEARER;@oauth.issuer=x;@oauth.jwks.url=file:/k | oauth.audience is not set
          """)
  void namesTheMistake(String lines, String message) {
    assertThatThrownBy(() -> load(lines, Map.of()))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(message);
  }

  @Test
  void passwordsTravelInTheClearOnlyOnTheOperatorsWord() throws IOException {
    String lines =
        "@protocol=PLAINTEXT;@anonymous=acls;allow.unencrypted=true;listener.b.listen=192.0.2.1:1;listener.b.protocol=SASL_PLAINTEXT;listener.b.sasl=PLAIN";

    assertThatThrownBy(() -> load(lines, Map.of()))
        .hasMessageContaining("listener.b.allow.unencrypted.logins=true");
    assertThat(load(lines + ";listener.b.allow.unencrypted.logins=true", Map.of()).listeners())
        .hasSize(2);
  }

  /** "@" stands for the prefix of listener a, and "TLS" for the three files. */
  private NodeConfig load(String lines, Map<String, String> environment) throws IOException {
    String text =
        (NODE + lines)
            .replace("TLS", "tls.cert.file=a;tls.key.file=b;tls.ca.file=c")
            .replace("@", "listener.a.")
            .replace(';', '\n');
    return NodeConfig.load(Files.writeString(dir.resolve("node.properties"), text), environment);
  }
}
