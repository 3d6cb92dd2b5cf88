package dev.baton.core.state;

import static dev.baton.core.proto.Acl.Operation.ALL;
import static dev.baton.core.proto.Acl.Operation.ALTER_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.GROUP;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.baton.core.model.HostPattern;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.AccessState;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.Status;
import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessTableTest {
  private static final InetAddress CLIENT = InetAddress.ofLiteral("10.1.2.3");

  private final AccessTable table = new AccessTable(AccessState.getDefaultInstance());

  @BeforeEach
  void addAnn() {
    table.apply(user("ann", 1).build());
  }

  @Test
  void allowsNothingUntilAnAclDoes() {
    assertThat(may(READ, "orders")).isFalse();

    add(acl(READ, "orders"), acl(WRITE, "orders").setPrincipal("User:bob"));
    add(acl(WRITE, "orders").setResource(GROUP));

    assertThat(table.rightsOf("ann").operations(TOPIC, "orders", CLIENT))
        .isEqualTo(Rights.bits(READ, DESCRIBE));
    assertThat(may(READ, "orders2")).isFalse();
  }

  @Test
  void matchesPrefixesWildcardsAndEveryone() {
    add(acl(READ, "ord").setPrefixed(true), acl(WRITE, "*").setPrincipal("User:*"));
    add(acl(ALTER_CONFIGS, "*").setPrefixed(true));

    assertThat(may(READ, "ord") && may(READ, "orders") && may(WRITE, "anything")).isTrue();
    assertThat(may(READ, "or") || may(ALTER_CONFIGS, "orders")).isFalse();
    assertThat(may(DESCRIBE_CONFIGS, "*s")).isTrue();
    assertThat(table.rightsOf("CN=bob").allows(WRITE, TOPIC, "anything", CLIENT)).isTrue();
    assertThat(table.rightsOf("CN=bob").allows(READ, TOPIC, "orders", CLIENT)).isFalse();
  }

  @Test
  void aDenialWinsAndImpliesNothing() {
    add(acl(ALL, "orders"), acl(READ, "o").setPrefixed(true).setPrincipal("User:*").setDeny(true));

    assertThat(may(READ, "orders")).isFalse();
    assertThat(may(DESCRIBE, "orders") && may(WRITE, "orders")).isTrue();
  }

  @Test
  void noDenialBindsASuperUser() {
    add(acl(ALL, "*").setDeny(true));
    var promotion = AccessChange.newBuilder();
    promotion.addUsersBuilder().setName("ann").setSuperUser(true);
    table.apply(promotion.build());
    table.apply(user("ann", 2).build());

    assertThat(may(READ, "orders")).isTrue();
  }

  @Test
  void mayWriteSomewhereUnlessDenialsCoverEveryAllowance() {
    add(acl(WRITE, "ord").setPrefixed(true), acl(WRITE, "ord").setDeny(true));
    assertThat(table.rightsOf("ann").allowsSome(WRITE, TOPIC, CLIENT)).isTrue();

    add(acl(ALL, "o").setPrefixed(true).setDeny(true));
    assertThat(table.rightsOf("ann").allowsSome(WRITE, TOPIC, CLIENT)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "10.1.2.3, true",
    "10.1.2.4, false",
    "10.1.2.0/30, true",
    "10.1.2.4/30, false",
    "0.0.0.0/0, true",
    "::/0, false"
  })
  void matchesHosts(String host, boolean matches) {
    add(acl(READ, "orders").setHost(host));

    assertThat(may(READ, "orders")).isEqualTo(matches);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "example.org", "cafe", "10.0.0.0/33", "10.0.0.0/", "fe80::1%1"})
  void refusesTheHost(String host) {
    assertThatIllegalArgumentException().isThrownBy(() -> HostPattern.parse(host));
  }

  @Test
  void aUserEndsWithItsLastCredential() {
    table.apply(user("ann", 2).build());
    var removal = AccessChange.newBuilder();
    var ann = removal.addUsersBuilder().setName("ann").addRemoveMechanisms(1);
    table.apply(removal.build());
    assertThat(table.users()).hasSize(1);

    ann.addRemoveMechanisms(2);
    table.apply(removal.build());
    assertThat(table.users()).isEmpty();
  }

  @Test
  void rightsStayEqualWhileOnlyOthersChange() {
    add(acl(READ, "orders"));
    Rights before = table.rightsOf("ann");

    add(acl(READ, "orders").setPrincipal("User:bob"));
    assertThat(table.rightsOf("ann")).isEqualTo(before);

    table.apply(AccessChange.newBuilder().addRemoveAcls(acl(READ, "orders")).build());
    assertThat(table.rightsOf("ann")).isNotEqualTo(before);
    assertThat(may(READ, "orders")).isFalse();
  }

  @Test
  void survivesASnapshotAndARepeatedChange() {
    add(acl(READ, "orders"), acl(READ, "orders"), acl(WRITE, "a").setPrincipal("User:*"));
    add(acl(READ, "orders"));

    var copy = new AccessTable(table.toState());

    assertThat(copy.toState()).isEqualTo(table.toState());
    assertThat(copy.acls()).hasSize(2);
    assertThat(copy.rightsOf("ann").allows(WRITE, TOPIC, "a", CLIENT)).isTrue();
  }

  @Test
  void refusesAWholeChangeThatWouldPassALimit() {
    var change = user("bob", 1);
    IntStream.rangeClosed(0, AccessTable.MAX_ACLS)
        .forEach(i -> change.addAddAcls(acl(READ, "t" + i)));
    AccessState before = table.toState();

    assertThat(table.apply(change.build()).getStatus()).isEqualTo(Status.REFUSED);
    assertThat(table.toState()).isEqualTo(before);
  }

  private boolean may(Acl.Operation operation, String topic) {
    return table.rightsOf("ann").allows(operation, TOPIC, topic, CLIENT);
  }

  private void add(Acl.Builder... acls) {
    var change = AccessChange.newBuilder();
    for (Acl.Builder acl : acls) {
      change.addAddAcls(acl);
    }
    table.apply(change.build());
  }

  private static Acl.Builder acl(Acl.Operation operation, String topic) {
    return Acl.newBuilder()
        .setPrincipal("User:ann")
        .setHost("*")
        .setResource(TOPIC)
        .setName(topic)
        .setOperation(operation);
  }

  private static AccessChange.Builder user(String name, int mechanism) {
    var change = AccessChange.newBuilder();
    change
        .addUsersBuilder()
        .setName(name)
        .addSetCredentials(Credential.newBuilder().setMechanism(mechanism));
    return change;
  }
}
