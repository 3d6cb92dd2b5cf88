package dev.baton.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.security.Pem;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResizingTest {
  @Test
  void aNewNodesSeedsAreNodesThatAreStillThere() throws Exception {
    try (var scratch = new ScratchRealm("baton-resizing-", /* keepsFolder= */ false);
        Ports ports = new Ports()) {
      LocalRealm realm = scratch.realm();
      realm.folder().createSecretIfMissing();
      new ClusterLayout(realm.folder(), scratch.spec("main", 1, "packs", null))
          .createIfMissing(ports);
      var resizing = new Resizing(realm);
      LocalNode second = resizing.createMissing("main", 2, null, ports).getLast();
      resizing.remove(List.of(1001));

      LocalNode third = resizing.createMissing("main", 2, null, ports).getLast();

      assertThat(third.setting("seeds")).isEqualTo(second.peer());
    }
  }

  @Test
  void aNodeThatJoinsASecuredRealmGetsACertificateOfItsOwn() throws Exception {
    try (var scratch = new ScratchRealm("baton-resizing-", /* keepsFolder= */ false);
        Ports ports = new Ports()) {
      LocalRealm realm = scratch.realm();
      realm.secure();
      realm.folder().createSecretIfMissing();
      new ClusterLayout(realm.folder(), scratch.spec("main", 1, "packs", null))
          .createIfMissing(ports);

      LocalNode added = new Resizing(realm).createMissing("main", 2, null, ports).getLast();

      Path certificate = added.folder().resolve(added.setting("tls.cert.file"));
      assertThat(Pem.read(certificate).certificates().getFirst().getSubjectX500Principal())
          .hasToString("CN=node-1002");
      assertThat(added.folder().resolve(added.setting("tls.key.file"))).isRegularFile();
    }
  }
}
