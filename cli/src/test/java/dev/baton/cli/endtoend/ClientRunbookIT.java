package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.endtoend.Applications.Application;
import java.time.Duration;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * "With a client's credentials" in docs/coming-from-kafka.md, on a real Kafka with ZooKeeper and
 * ACLs, to which Baton is an ordinary user.
 */
@Order(1)
class ClientRunbookIT {
  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final FrontedKafka fronted = new FrontedKafka(kafka, realm);

  @Test
  void applicationsAreRepointedInThirdsAndOutliveKafka() throws Exception {
    fronted.upWithAcls(2, "min.insync.replicas=1");
    fronted.grantBatonItsRights();
    Applications.grantRights(fronted);
    Set<AclBinding> original = fronted.acls();
    TopicPartition unused = fronted.createTopic("open.unused", 1).getFirst();
    try (var apps = new Applications(fronted)) {
      fronted.adopt();
      Application last = apps.all.getLast();
      apps.all.get(0).repoint(fronted.baton());
      apps.all.get(1).repoint(fronted.baton());
      check(apps, "two thirds repointed");

      fronted.startMove();
      fronted.awaitStatus("writes directly to Kafka");
      Program.await("the others are fenced", () -> !fronted.acls().containsAll(original));
      check(apps, "a direct writer holds its topic back");
      last.repoint(fronted.baton());
      both.awaitMove();
      check(apps, "cut");
      assertForgottenClientsAreRefused(apps);

      both.move("back");
      Program.await("Kafka's ACLs are as before", () -> fronted.acls().equals(original));
      assertThat(fronted.write("stray", fronted.direct(), unused, "direct")).isZero();
      check(apps, "returned");
      fronted.cut();
      check(apps, "cut again");
      fronted.releaseAndRetire();
      kafka.killAll();
      check(apps, "retired");

      var _ = apps.assertAllIsRead(fronted.baton());
      assertThat(fronted.write("stray", fronted.baton(), unused, "repointed")).isOne();
      assertRefused("stray", fronted.baton(), apps.all.getFirst());
    }
    realm.assertUnharmed();
  }

  private void assertForgottenClientsAreRefused(Applications apps) {
    for (Application it : apps.all) {
      assertRefused("shop", fronted.direct(), it);
      assertThatThrownBy(() -> fronted.visitOnKafka(it.name(), it.name(), "classic"))
          .isInstanceOf(InconsistentGroupProtocolException.class);
    }
  }

  private void assertRefused(String user, String bootstrap, Application owner) {
    assertThatThrownBy(() -> fronted.write(user, bootstrap, owner.partitions().getFirst(), "no"))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
  }

  /** CI's machine is too busy to judge waits by. */
  private static void check(Applications apps, String step) throws Exception {
    apps.awaitProgress();
    Duration worst = apps.takeWorstWait();
    System.out.printf("%s: the worst wait was %d ms%n", step, worst.toMillis());
    if (Boolean.getBoolean("baton.adoption")) {
      assertThat(worst).as(step).isLessThanOrEqualTo(Duration.ofSeconds(3));
    }
  }
}
