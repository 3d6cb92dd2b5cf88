package dev.baton.kafka;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.OperatorAction;
import dev.baton.kafka.login.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Users and ACLs, as Kafka's admin client manages them. */
class AccessAdminTest extends OnSecuredRealm {
  private static final ScramMechanism SHA_512 = ScramMechanism.SCRAM_SHA_512;

  @AutoClose Admin root;

  @BeforeEach
  void connect() {
    root = Admin.create(stockConfig("SCRAM-SHA-256", "root", PASSWORD));
  }

  @Test
  void createsFindsAndDeletesAclsEachOnItsOwnMerits() throws Exception {
    AclBinding prefix = acl("ord", PatternType.PREFIXED, "*");
    AclBinding other = acl("parcels", PatternType.LITERAL, "10.0.0.0/8");
    AclBinding hostName = acl("orders", PatternType.LITERAL, "example.org");

    var created = root.createAcls(List.of(prefix, hostName, other)).values();

    assertFails(created.get(hostName), InvalidRequestException.class);
    assertThat(root.describeAcls(AclBindingFilter.ANY).values().get()).containsOnly(prefix, other);
    var touchingOrders =
        new AclBindingFilter(
            new ResourcePatternFilter(ResourceType.TOPIC, "orders", PatternType.MATCH),
            AccessControlEntryFilter.ANY);
    assertThat(root.deleteAcls(List.of(touchingOrders)).all().get()).containsOnly(prefix);
    assertThat(root.describeAcls(AclBindingFilter.ANY).values().get()).containsOnly(other);
  }

  @Test
  void createsDescribesAndDeletesAUser() throws Exception {
    root.alterUserScramCredentials(List.of(upsertion("bob", 8192))).all().get();

    try (var bob = Admin.create(stockConfig("SCRAM-SHA-512", "bob", "his own"))) {
      assertThat(bob.listTopics().names().get()).isEmpty();
    }
    assertThat(root.describeUserScramCredentials().description("bob").get().credentialInfos())
        .containsExactly(new ScramCredentialInfo(SHA_512, 8192));
    var deletion = new UserScramCredentialDeletion("bob", SHA_512);
    root.alterUserScramCredentials(List.of(deletion)).all().get();
    assertFails(
        root.alterUserScramCredentials(List.of(deletion)).all(), ResourceNotFoundException.class);
    assertThat(root.describeUserScramCredentials().users().get()).containsOnly("ann", "root");
  }

  @Test
  void aCredentialIsCalledGoneOnlyOnceThatBindsEveryCluster() throws Exception {
    root.alterUserScramCredentials(List.of(upsertion("bob", 8192))).all().get();
    var deletion = new UserScramCredentialDeletion("bob", SHA_512);
    realm.run(() -> realm.old.bindsEveryCluster = realm.fresh.bindsEveryCluster = false);

    for (int tries = 0; tries < 2; tries++) {
      assertFails(root.alterUserScramCredentials(List.of(deletion)).all(), TimeoutException.class);
    }

    realm.run(() -> realm.old.bindsEveryCluster = realm.fresh.bindsEveryCluster = true);
    assertFails(
        root.alterUserScramCredentials(List.of(deletion)).all(), ResourceNotFoundException.class);
  }

  @Test
  void aDenialIsListedOnlyOnceItBindsEveryCluster() throws Exception {
    AclBinding grant = acl("orders", PatternType.LITERAL, "*");
    var denial =
        new AclBinding(
            grant.pattern(),
            new AccessControlEntry("User:bob", "*", AclOperation.WRITE, AclPermissionType.DENY));
    root.createAcls(List.of(grant)).all().get();
    realm.run(() -> realm.old.bindsEveryCluster = realm.fresh.bindsEveryCluster = false);
    assertFails(root.createAcls(List.of(denial)).all(), TimeoutException.class);

    assertFails(root.describeAcls(AclBindingFilter.ANY).values(), TimeoutException.class);
    assertThat(root.describeAcls(grant.toFilter()).values().get()).containsOnly(grant);

    realm.run(() -> realm.old.bindsEveryCluster = realm.fresh.bindsEveryCluster = true);
    assertThat(root.describeAcls(AclBindingFilter.ANY).values().get()).containsOnly(grant, denial);
  }

  @Test
  void plainTakesOnlyThePasswordThatWasSetLast() throws Exception {
    try (RawClient before = logIn("ann")) {
      root.alterUserScramCredentials(List.of(upsertion("ann", 4096))).all().get();

      assertThat(before.isClosedByBroker()).isTrue();
    }
    assertThat(List.of(takesPlain(PASSWORD), takesPlain("his own"))).containsExactly(false, true);

    var weaker = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    root.alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion("ann", weaker, "third")))
        .all()
        .get();

    assertThat(List.of(takesPlain("his own"), takesPlain("third"))).containsExactly(false, true);
  }

  @Test
  void aReplacedPasswordStaysOutOfPlainWhenItsSuccessorIsDeleted() throws Exception {
    root.alterUserScramCredentials(List.of(upsertion("ann", 4096))).all().get();

    root.alterUserScramCredentials(List.of(new UserScramCredentialDeletion("ann", SHA_512)))
        .all()
        .get();

    assertThat(List.of(takesPlain(PASSWORD), takesPlain("his own"))).containsOnly(false);
  }

  @Test
  void aPasswordThatWasSetForEachMechanismOutlivesTheDeletionOfOne() throws Exception {
    var same =
        new UserScramCredentialUpsertion("ann", new ScramCredentialInfo(SHA_512, 4096), PASSWORD);
    root.alterUserScramCredentials(List.of(same)).all().get();

    root.alterUserScramCredentials(List.of(new UserScramCredentialDeletion("ann", SHA_512)))
        .all()
        .get();

    assertThat(takesPlain(PASSWORD)).isTrue();
  }

  @Test
  void plainTakesNeitherOfTwoPasswordsWhoseOrderIsUnknown() throws Exception {
    AccessChange.Builder onlyOne = Credentials.setting("ann", "another", false).toBuilder();
    onlyOne.getUsersBuilder(0).removeSetCredentials(0);

    change(onlyOne.build());

    assertThat(List.of(takesPlain(PASSWORD), takesPlain("another"))).containsOnly(false);
  }

  @Test
  void aDeletionThatFindsNothingStillKeepsOutLateAdditions() throws Exception {
    root.deleteAcls(List.of(acl("orders", PatternType.LITERAL, "*").toFilter())).all().get();

    assertThat(
            realm.get(
                () ->
                    requireNonNullElse(realm.old.lastAccessChange, realm.fresh.lastAccessChange)
                        .getSweptPrincipalsList()))
        .hasSize(1);
  }

  @Test
  void changesOfUsersAndAclsAreRecorded() throws Exception {
    root.createAcls(List.of(acl("orders", PatternType.LITERAL, "*"))).all().get();
    root.alterUserScramCredentials(List.of(upsertion("bob", 4096))).all().get();

    assertThat(
            realm.get(
                () ->
                    Stream.concat(realm.old.audited.stream(), realm.fresh.audited.stream())
                        .toList()))
        .filteredOn(action -> action.getOutcome() == OperatorAction.Outcome.DONE)
        .map(action -> action.getOperator() + " " + action.getRequest() + " " + action.getBody())
        .satisfiesExactlyInAnyOrder(
            it -> assertThat(it).startsWith("root CreateAcls").contains("orders"),
            it -> assertThat(it).startsWith("root AlterUserScramCredentials").contains("bob"));
  }

  private boolean takesPlain(String password) throws IOException {
    try (var client = new RawClient(realm.old)) {
      return tryPlain(client, "\0ann\0" + password).errorCode() == 0;
    }
  }

  @Test
  void refusesAWeakCredentialAndANameThatMeansEveryone() {
    root.alterUserScramCredentials(List.of(upsertion("bob", 1), upsertion("*", 4096)))
        .values()
        .forEach((_, outcome) -> assertFails(outcome, UnacceptableCredentialException.class));

    assertThat(realm.get(() -> realm.access.users().size())).isEqualTo(2);
  }

  @Test
  void answersShowOnlyWhatTheirUserMaySee() throws Exception {
    allow(Acl.Operation.CREATE, Acl.Resource.CLUSTER, "kafka-cluster");
    var withOperations = new DescribeClusterOptions().includeAuthorizedOperations(true);
    try (var ann = Admin.create(stockConfig("PLAIN", "ann", PASSWORD))) {
      var creation = ann.createTopics(List.of(new NewTopic("new", 1, (short) 1)));
      creation.all().get();

      assertFails(creation.config("new"), TopicAuthorizationException.class);
      assertThat(ann.describeCluster(withOperations).authorizedOperations().get()).isEmpty();
      allow(Acl.Operation.DESCRIBE, Acl.Resource.CLUSTER, "kafka-cluster");
      assertThat(ann.describeCluster(withOperations).authorizedOperations().get())
          .isEqualTo(Set.of(AclOperation.CREATE, AclOperation.DESCRIBE));
    }
  }

  @Test
  void nobodyChangesUsersOrAclsThroughANodeWithoutSasl() {
    try (var open = new FakeRealm();
        var anyone = Admin.create(Map.of("bootstrap.servers", open.old.bootstrap()))) {
      assertFails(
          anyone.alterUserScramCredentials(List.of(upsertion("bob", 4096))).all(),
          SecurityDisabledException.class);
      assertFails(
          anyone.createAcls(List.of(acl("a", PatternType.LITERAL, "*"))).all(),
          SecurityDisabledException.class);
      assertThat(open.get(open.access::version)).isZero();
    }
  }

  private static void assertFails(KafkaFuture<?> outcome, Class<? extends Exception> cause) {
    assertThatThrownBy(outcome::get).hasCauseInstanceOf(cause);
  }

  private static UserScramCredentialUpsertion upsertion(String user, int iterations) {
    return new UserScramCredentialUpsertion(
        user, new ScramCredentialInfo(SHA_512, iterations), "his own");
  }

  private static AclBinding acl(String topic, PatternType type, String host) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, topic, type),
        new AccessControlEntry("User:ann", host, AclOperation.READ, AclPermissionType.ALLOW));
  }
}
