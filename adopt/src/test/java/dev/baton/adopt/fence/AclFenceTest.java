package dev.baton.adopt.fence;

import static dev.baton.adopt.fence.Rights.BATON;
import static dev.baton.adopt.fence.Rights.grant;
import static dev.baton.core.model.AdoptedProperties.ALLOW_EVERYONE;
import static dev.baton.core.proto.Acl.Operation.ALL;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.fence.Rights.Right;
import dev.baton.core.model.SourceFences;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.AclRecord;
import dev.baton.core.testing.ManualScheduler;
import dev.baton.kafka.admin.Acls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.junit.jupiter.api.Test;

/** The rules and crash stories of journal/fencing-a-source.md, for writers. */
final class AclFenceTest {
  private static final String ORDERS = "shop.orders";
  private static final String CARTS = "shop.carts";
  private static final String LOGS = "logs";

  private final ManualScheduler clock = new ManualScheduler();
  private final Set<String> topics = new TreeSet<>(Set.of(ORDERS, CARTS, LOGS));

  /** The second broker applies each change this much later than the first. */
  private final List<Set<Acl>> brokers = List.of(new LinkedHashSet<>(), new LinkedHashSet<>());

  private long lagMs = 30;
  private AclRecord record = AclRecord.getDefaultInstance();
  private Optional<Boolean> allowsEveryone = Optional.of(false);
  private Optional<String> principal = Optional.of("User:" + BATON);
  private RuntimeException readRefusal;
  private RuntimeException changeRefusal;
  private Random random = new Random(1);
  private double faultRate;
  private Runnable afterEachChange = () -> {};
  private Envoy envoy = new Envoy();

  @Test
  void onlyDirectWritesOfClosedTopicsAreEverRefusedWhateverFails() {
    IntStream.range(0, 150).parallel().forEach(seed -> new AclFenceTest().runRandomStory(seed));
  }

  private void runRandomStory(int seed) {
    random = new Random(seed);
    faultRate = 0.2;
    allowsEveryone = Optional.of(random.nextBoolean());
    Set<Acl> original = randomAcls();
    brokers.forEach(it -> it.addAll(original));
    Set<Right> before = rightsAt(original);
    var everClosed = new HashSet<String>();
    afterEachChange =
        () -> {
          for (Set<Acl> acls : brokers) {
            Set<Right> now = rightsAt(acls);
            assertThat(now).as("seed %d grants no more", seed).isSubsetOf(before);
            assertThat(before)
                .filteredOn(it -> !now.contains(it))
                .as("seed %d refuses no more", seed)
                .allMatch(it -> it.isDirectWrite() && everClosed.contains(it.topic()));
            assertThat(Rights.under(onBaton(acls), false, topics))
                .as("Baton's copy in seed %d", seed)
                .isEqualTo(before);
          }
        };
    for (int step = 0; step < 5; step++) {
      String topic = pick(List.copyOf(topics));
      if (random.nextInt(3) == 0) {
        await(() -> envoy.fence.open(topic));
        brokers.forEach(
            it -> assertThat(writersOf(topic, rightsAt(it))).isEqualTo(writersOf(topic, before)));
      } else {
        everClosed.add(topic);
        close(topic);
      }
    }
    await(
        () ->
            topics.stream().map(envoy.fence::open).toList().stream()
                .flatMap(Optional::stream)
                .findAny());
    assertThat(brokers).as("seed %d", seed).containsOnly(original);
  }

  private Set<Acl> randomAcls() {
    var acls = new LinkedHashSet<Acl>();
    for (int left = random.nextInt(6); left > 0; left--) {
      Acl acl =
          grant(
              pick(List.of("*", "*", "ann", "bob", BATON)),
              pick(List.of(WRITE, WRITE, ALL, READ, DESCRIBE)),
              pick(List.of(ORDERS, CARTS, LOGS, "shop.", "shop.", "*")));
      acls.add(
          acl.toBuilder()
              .setDeny(random.nextInt(8) == 0)
              .setHost(random.nextInt(4) == 0 ? Rights.HOSTS.getFirst() : "*")
              .build());
    }
    return acls;
  }

  @Test
  void aTopicIsNotClosedWhileABrokerLags() {
    set(grant("ann", WRITE, ORDERS));
    lagMs = 20_000;

    for (int i = 0; i < 150; i++) {
      assertThat(envoy.fence.close(ORDERS, true)).isPresent();
      clock.runFor(100);
    }
    close(ORDERS);
  }

  @Test
  void aNewGrantIsFencedAndANewTopicGetsEveryonesGrant() {
    set(grant("*", WRITE, "shop."));
    close(ORDERS);

    set(grant("ann", ALL, "*"));
    topics.add("shop.new");
    clock.runFor(2_000);

    assertThat(writersOf(ORDERS, rightsAt(brokers.getFirst()))).containsOnly(BATON);
    assertThat(writersOf("shop.new", rightsAt(brokers.getFirst()))).contains("bob");
  }

  @Test
  void aGrantThatTheOperatorRevokesMeanwhileStaysRevoked() {
    set(grant("*", WRITE, "shop."), grant("ann", WRITE, ORDERS));
    close(ORDERS);

    brokers.forEach(
        it -> it.removeAll(Set.of(grant("*", DESCRIBE, "shop."), grant("ann", WRITE, ORDERS))));

    assertThat(onBaton(brokers.getFirst())).isEmpty();
    await(() -> envoy.fence.open(ORDERS));
    assertThat(brokers).containsOnly(Set.of());
  }

  @Test
  void aRightThatTheOperatorTakesOutOfAGrantOfAllStaysRevokedAndTheOthersStay() {
    set(grant("*", ALL, "shop."));
    var expected = new HashSet<>(rightsAt(brokers.getFirst()));
    expected.removeIf(it -> it.operation().name().equals("READ"));
    close(ORDERS);

    brokers.forEach(it -> it.remove(grant("*", READ, "shop.")));

    for (int round = 0; round < 3; round++) {
      assertThat(rightsAt(onBaton(brokers.getFirst()))).isEqualTo(expected);
      clock.runFor(2 * AclFence.LINGER_MS);
    }
    assertThat(writersOf(ORDERS, rightsAt(brokers.getFirst()))).containsOnly(BATON);
    await(() -> envoy.fence.open(ORDERS));
    clock.runFor(2 * AclFence.LINGER_MS);
    assertThat(rightsAt(brokers.getFirst())).isEqualTo(expected);
  }

  @Test
  void aDenialThatEqualsTheFencesBindsBatonAndStays() {
    set(grant("ann", WRITE, "shop."));
    close(ORDERS);
    Acl denial = record.getAdded(0);
    var request = new CreateAclsRequestData();
    request.creations().add(CreateAclsRequest.aclCreation(Acls.bindingOf(denial)));
    var answer =
        new AclRequests(envoy, Runnable::run)
            .create(request, () -> completedFuture(new CreateAclsResponseData()));
    clock.runFor(1_000);
    assertThat(answer).isCompleted();
    assertThat(onBaton(brokers.getFirst())).contains(denial);
    await(() -> envoy.fence.open(ORDERS));
    clock.runFor(2 * AclFence.LINGER_MS);
    assertThat(brokers).containsOnly(Set.of(grant("ann", WRITE, "shop."), denial));
  }

  @Test
  void aGrantThatIsSetAsideCanBeRevokedByItsOwnName() {
    Acl grant = grant("*", WRITE, "shop.");
    set(grant);
    close(ORDERS);
    var request = new DeleteAclsRequestData();
    request.filters().add(DeleteAclsRequest.deleteAclsFilter(Acls.bindingOf(grant).toFilter()));
    var result = new DeleteAclsResponseData.DeleteAclsFilterResult();
    var ofKafka = new DeleteAclsResponseData().setFilterResults(List.of(result));
    var answer =
        new AclRequests(envoy, Runnable::run).delete(request, () -> completedFuture(ofKafka));
    clock.runFor(2_000);
    assertThat(answer).isCompleted();
    assertThat(result.matchingAcls()).hasSize(1);
    assertThat(onBaton(brokers.getFirst())).isEmpty();
    await(() -> envoy.fence.open(ORDERS));
    assertThat(brokers).containsOnly(Set.of());
  }

  @Test
  void aLateRequestIsUndoneAndTheRecordEmptiesInTheEnd() {
    set(grant("ann", WRITE, ORDERS));
    close(ORDERS);
    Acl denial = record.getAdded(0);
    await(() -> envoy.fence.open(ORDERS));
    clock.runFor(AclFence.LINGER_MS / 2);

    set(denial);

    assertThat(onBaton(brokers.getFirst())).doesNotContain(denial);
    clock.runFor(2 * AclFence.LINGER_MS);
    assertThat(brokers).containsOnly(Set.of(grant("ann", WRITE, ORDERS)));
    assertThat(record.getAddedList()).isEmpty();
  }

  @Test
  void aDeposedEnvoyChangesNothing() {
    set(grant("ann", WRITE, ORDERS));
    close(ORDERS);
    Envoy deposed = envoy;
    deposed.staleRecord = record;
    envoy = new Envoy();

    await(() -> envoy.fence.open(ORDERS));

    afterEachChange = () -> assertThat(brokers).containsOnly(Set.of(grant("ann", WRITE, ORDERS)));
    clock.runFor(20_000);
    afterEachChange.run();
  }

  @Test
  void aDeletedTopicLeavesNoAclBehind() {
    set(grant("ann", WRITE, "shop."));
    close(ORDERS);

    topics.remove(ORDERS);
    clock.runFor(2_000);

    assertThat(brokers).containsOnly(Set.of(grant("ann", WRITE, "shop.")));
  }

  @Test
  void whereAclsDoNotDecideItTakesTheOperatorsWord() {
    Map<String, BiConsumer<AclFenceTest, Acl>> causes =
        Map.of(
            "no authorizer",
            (it, _) -> it.readRefusal = new SecurityDisabledException(""),
            "lacks Alter",
            (it, _) -> it.changeRefusal = new ClusterAuthorizationException(""),
            "adopt.principal",
            (it, _) -> it.principal = Optional.empty(),
            "Group:ops",
            (it, acl) -> it.set(acl.toBuilder().setPrincipal("Group:ops").build()),
            ALLOW_EVERYONE,
            (it, _) -> {
              it.brokers.forEach(Set::clear);
              it.allowsEveryone = Optional.empty();
            });
    causes.forEach(
        (cause, arrange) -> {
          var story = new AclFenceTest();
          story.set(grant("ann", WRITE, ORDERS));
          arrange.accept(story, grant("ann", WRITE, ORDERS));
          Set<Acl> before = Set.copyOf(story.brokers.getFirst());

          story.await(() -> story.envoy.fence.close(ORDERS, true));

          assertThat(story.envoy.fence.close(ORDERS, false).orElseThrow())
              .contains(cause, "--accept");
          story.await(() -> story.envoy.fence.open(ORDERS));
          assertThat(story.brokers).containsOnly(before);
        });
  }

  @Test
  void groupsWithoutAclsStayOpenOnBatonOrThePlanObjects() {
    allowsEveryone = Optional.of(true);
    Acl one = grant("ann", READ, "billing").toBuilder().setResource(Acl.Resource.GROUP).build();

    assertThat(onBaton(Set.of())).contains(OriginalAcls.allowAll(Acl.Resource.GROUP, "*"));
    assertThat(onBaton(Set.of(one)))
        .filteredOn(it -> it.getResource() == Acl.Resource.GROUP)
        .containsOnly(one);
    assertThat(OriginalAcls.objection(Set.of(one))).isPresent();
    assertThat(OriginalAcls.objection(Set.of(one, one.toBuilder().setName("*").build()))).isEmpty();
  }

  @Test
  void thePrincipalIsKnownOnlyFromAPasswordOrTheOperator() {
    String jaas =
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"b\";";
    Map<String, Object> plain =
        Map.of(
            "security.protocol", "SASL_SSL", "sasl.mechanism", "PLAIN", "sasl.jaas.config", jaas);

    assertThat(LinkedAcls.principalOf(plain)).contains("User:b");
    assertThat(LinkedAcls.principalOf(Map.of("security.protocol", "SSL"))).isEmpty();
    assertThat(LinkedAcls.principalOf(Map.of("adopt.principal", "User:CN=b ")))
        .contains("User:CN=b");
  }

  private void close(String topic) {
    await(() -> envoy.fence.close(topic, false));
    for (Set<Acl> acls : brokers) {
      assertThat(writersOf(topic, rightsAt(acls))).isSubsetOf(BATON);
    }
  }

  private void await(Supplier<Optional<String>> step) {
    for (int i = 0; i < 2_000 && step.get().isPresent(); i++) {
      clock.runFor(50);
      if (random.nextDouble() < faultRate / 10) {
        envoy.die();
        envoy = new Envoy();
      }
    }
    assertThat(step.get()).isEmpty();
  }

  private void set(Acl... acls) {
    brokers.forEach(it -> it.addAll(List.of(acls)));
  }

  private Set<Right> rightsAt(Set<Acl> acls) {
    return Rights.under(acls, allowsEveryone.orElse(false), topics);
  }

  private static List<String> writersOf(String topic, Set<Right> rights) {
    return rights.stream()
        .filter(it -> it.topic().equals(topic) && it.operation().name().equals("WRITE"))
        .map(Right::user)
        .sorted()
        .toList();
  }

  private Set<Acl> onBaton(Set<Acl> acls) {
    return OriginalAcls.forBaton(acls, record, allowsEveryone.orElse(false), topics);
  }

  private <T> T pick(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  /** What a dead one has sent still arrives. */
  private final class Envoy implements AclFence.Sides {
    final AclFence fence = new AclFence(this, clock, new Random(random.nextLong()));
    AclRecord staleRecord;
    private boolean isDead;

    void die() {
      isDead = true;
      fence.stop();
    }

    @Override
    public boolean isInCharge() {
      return true;
    }

    @Override
    public AclRecord record() {
      return staleRecord == null ? record : staleRecord;
    }

    @Override
    public CompletableFuture<?> change(AclRecord.Change change) {
      return answer(null, () -> record = SourceFences.apply(record, change));
    }

    @Override
    public Set<String> topics() {
      return topics;
    }

    @Override
    public AclChanges.Login login() {
      return new AclChanges.Login(principal, allowsEveryone);
    }

    @Override
    public Object stamp() {
      return List.of(record(), Set.copyOf(topics), Set.copyOf(brokers.getFirst()));
    }

    @Override
    public CompletableFuture<List<Set<Acl>>> describe() {
      return answer(readRefusal, () -> brokers.stream().<Set<Acl>>map(LinkedHashSet::new).toList());
    }

    @Override
    public CompletableFuture<?> create(List<Acl> acls) {
      return answer(changeRefusal, () -> apply(acls, Set::add));
    }

    @Override
    public CompletableFuture<?> delete(List<Acl> acls) {
      return answer(changeRefusal, () -> apply(acls, Set::remove));
    }

    /** One by one, in any order, and under faults only in part. */
    private List<Acl> apply(List<Acl> acls, BiConsumer<Set<Acl>, Acl> step) {
      var some = new ArrayList<>(acls);
      Collections.shuffle(some, random);
      some.removeIf(_ -> random.nextDouble() < faultRate);
      for (Acl acl : some) {
        step.accept(brokers.getFirst(), acl);
        afterEachChange.run();
        clock.after(lagMs, () -> step.accept(brokers.getLast(), acl));
      }
      return some;
    }

    private <T> CompletableFuture<T> answer(RuntimeException refusal, Supplier<T> step) {
      var answer = new CompletableFuture<T>();
      clock.after(
          1 + random.nextInt(40),
          () -> {
            if (refusal != null) {
              answer.completeExceptionally(refusal);
              return;
            }
            T result = step.get();
            if (!isDead && random.nextDouble() < faultRate) {
              answer.completeExceptionally(new DisconnectException());
            } else if (!isDead) {
              answer.complete(result);
            }
          });
      return answer;
    }
  }
}
