package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Sender;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.AccessChange.UserChange;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deletion of a credential that had replaced the password of the other mechanism. */
class PasswordStoriesTest extends Stories {
  private static final Credential OLD = credential(1, "old").build();
  private static final Credential NEWER =
      credential(2, "newer").setNewerThan(OLD.getStoredKey()).build();

  private final List<Reply> replies = new ArrayList<>();

  @BeforeEach
  void setBoth() {
    start(3, 0);
    change(0, UserChange.newBuilder().addSetCredentials(OLD).addSetCredentials(NEWER));
    scenario.runFor(1_000);
  }

  @Test
  void theOlderCredentialKeepsTheMark() {
    change(0, UserChange.newBuilder().addRemoveMechanisms(2));

    assertThat(outcome()).containsExactly(OLD.toBuilder().setSuccessor(NEWER).build());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aPasswordThatIsSetAtTheSameTimeIsNotUndone(int via) {
    Credential newest = credential(1, "newest").build();

    change(via, UserChange.newBuilder().addSetCredentials(newest));
    change((via + 1) % 3, UserChange.newBuilder().addRemoveMechanisms(2));

    assertThat(outcome()).containsExactly(newest);
  }

  private static Credential.Builder credential(int mechanism, String key) {
    return Credential.newBuilder()
        .setMechanism(mechanism)
        .setStoredKey(ByteString.copyFromUtf8(key));
  }

  private void change(int via, UserChange.Builder user) {
    AccessChange change = AccessChange.newBuilder().addUsers(user.setName("ann")).build();
    Incarnation node = realm.machines().get(via).process();
    node.run(() -> node.broker().changeAccess(change, Sender.SELF, replies::add));
  }

  private List<Credential> outcome() {
    scenario.runFor(2_000);
    assertThat(replies).map(Reply::getStatus).containsOnly(Status.OK);
    Machine any = realm.machines().getFirst();
    return any.process().broker().catalog().access().user("ann").getCredentialsList();
  }
}
