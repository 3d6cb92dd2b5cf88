package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.model.AdoptedProperties;
import dev.baton.files.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredLoginCallbackHandler;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsWatchTest {
  private final SettingsWatch watch = new SettingsWatch();
  @TempDir Path folder;

  @Test
  void theCatalogGetsTheFilesNameAndNotItsPassword() throws IOException {
    Map<String, String> ofCatalog = write("password=\"first\";");

    assertThat(ofCatalog)
        .containsOnlyKeys("bootstrap.servers", "bootstrap.controllers", "properties.file");
    assertThat(watch.poll(ofCatalog).orElseThrow().forControllers().toString()).contains("first");
  }

  @Test
  void aNewPasswordIsTakenUpOnceTheFileIsSteady() throws IOException {
    Map<String, String> ofCatalog = write("password=\"first\";");
    assertThat(watch.poll(ofCatalog)).isPresent();
    assertThat(watch.poll(ofCatalog)).isEmpty();

    Files.writeString(file(), "");
    assertThat(watch.poll(ofCatalog)).isEmpty();
    assertThat(watch.poll(write("password=\"second\";"))).isEmpty();
    assertThat(watch.poll(ofCatalog).orElseThrow().forBrokers().toString()).contains("second");
  }

  @Test
  void aMalformedLoginIsRefusedWithoutItsWords() throws IOException {
    Map<String, String> ofCatalog = write("password=open sesame;");

    assertThatThrownBy(() -> watch.poll(ofCatalog))
        .hasMessageContaining("sasl.jaas.config is malformed")
        .hasMessageNotContaining("sesame")
        .hasNoCause();
  }

  @Test
  void aNewTrustStoreIsTakenUp() throws IOException {
    Map<String, String> ofCatalog = write("password=\"first\";");
    Path store = Files.createFile(folder.resolve("ca.pem"));
    Files.writeString(file(), "ssl.truststore.location=" + store, StandardOpenOption.APPEND);
    Files.setLastModifiedTime(store, FileTime.fromMillis(1_000));
    assertThat(watch.poll(ofCatalog)).isPresent();

    Files.writeString(store, "another CA");

    assertThat(watch.poll(ofCatalog)).isEmpty();
    assertThat(watch.poll(ofCatalog)).isPresent();
  }

  @Test
  void theFileTakesSuperUsersAwayAndAddsNone() throws IOException {
    Map<String, String> ofCatalog = write("password=\"first\";");
    ofCatalog.put("super.users", "User:broker;User:root");
    Files.writeString(file(), "super.users=User:eve;User:broker", StandardOpenOption.APPEND);

    assertThat(watch.poll(ofCatalog)).isPresent();

    assertThat(watch.withoutDemoted(ofCatalog))
        .containsEntry("super.users", "User:broker")
        .hasSameSizeAs(ofCatalog);
  }

  @Test
  void aFileWithNoLoginTakesSuperUsersAwayToo() throws IOException {
    String kept =
        "bootstrap.servers=127.0.0.1:1\nbootstrap.controllers=127.0.0.1:2\nsuper.users=User:broker";
    Files.writeString(file(), kept + ";User:root");
    Map<String, String> ofCatalog = publicPart();
    Files.writeString(file(), kept);

    assertThat(watch.poll(ofCatalog)).isPresent();

    assertThat(watch.withoutDemoted(ofCatalog)).containsEntry("super.users", "User:broker");
  }

  @Test
  void aFileFromWindowsLosesNoSetting() throws IOException {
    Files.writeString(
        file(),
        "\uFEFFclient.id=ours \r\n\r\nBootstrap.Servers=127.0.0.1:1\r\nbootstrap.controllers=127.0.0.1:2\r\n");

    assertThat(watch.poll(publicPart()).orElseThrow().forBrokers())
        .isEqualTo(Map.of("client.id", "ours", "bootstrap.servers", "127.0.0.1:1"));
  }

  /** Stands for an issuer. Kafka's client makes it, and so needs it public. */
  public static final class CountedTokens extends OAuthBearerUnsecuredLoginCallbackHandler {
    static final AtomicInteger FETCHED = new AtomicInteger();

    @Override
    public void handle(Callback[] callbacks) throws IOException, UnsupportedCallbackException {
      FETCHED.incrementAndGet();
      super.handle(callbacks);
    }
  }

  /** Links are made on the protocol loop. */
  @Test
  void aLinkFetchesNoTokenOfItsOwn() throws IOException {
    Files.writeString(
        file(),
        """
        bootstrap.servers=127.0.0.1:1
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=OAUTHBEARER
        sasl.login.callback.handler.class=%s
        sasl.jaas.config=%s required unsecuredLoginStringClaim_sub=baton;
        """
            .formatted(CountedTokens.class.getName(), OAuthBearerLoginModule.class.getName()));
    KafkaSettings settings = watch.poll(publicPart()).orElseThrow();
    int fetched = CountedTokens.FETCHED.get();

    new KafkaLink("test", settings.forBrokers()).close();

    assertThat(CountedTokens.FETCHED.get()).isPositive().isEqualTo(fetched);
  }

  @Test
  void aMissingFileIsNamed() throws IOException {
    Map<String, String> ofCatalog = write("password=\"first\";");
    Files.delete(file());

    assertThatThrownBy(() -> watch.poll(ofCatalog)).hasMessageContaining("copy of " + file());
  }

  private Path file() {
    return folder.resolve("kafka.properties");
  }

  private Map<String, String> write(String endOfLogin) throws IOException {
    Files.writeString(
        file(),
        """
        bootstrap.servers=127.0.0.1:1
        bootstrap.controllers=127.0.0.1:2
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=SCRAM-SHA-256
        sasl.jaas.config=%s required username="broker" %s
        """
            .formatted(ScramLoginModule.class.getName(), endOfLogin));
    return publicPart();
  }

  private Map<String, String> publicPart() throws IOException {
    return AdoptedProperties.publicPart(SmallFiles.properties(file()), file().toString());
  }
}
