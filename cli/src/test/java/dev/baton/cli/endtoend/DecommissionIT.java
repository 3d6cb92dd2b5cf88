package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DecommissionIT {
  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void anUndrainEndsACommandThatWaits() throws Exception {
    realm.up("main", 4);
    // The leaving node's seats then have nowhere to go.
    realm.baton("drain", 1001, "--no-wait");
    try (Program command =
        Program.start(
            Program.BATON, "decommission", 1004, "--timeout", "40s", "--local", realm.dir())) {
      Program.await(
          "it waits", () -> (command.out() + command.err()).contains("are still on nodes"));

      realm.baton("undrain", 1004, 1001);

      assertThat(command.awaitExit()).isOne();
      assertThat(command.err()).contains("was called off");
    }
    realm.baton("decommission", 1004);
  }
}
