package dev.baton.adopt.envoy;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.baton.adopt.fence.OriginalAcls;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.BrokerListener;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import dev.baton.kafka.admin.Acls;
import dev.baton.kafka.admin.ForeignSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * The change that gives the catalog the users and rights that are in force at Kafka's brokers. What
 * rests on their configs stays as it is while those are unknown.
 *
 * @param haveLogins whether this node has any, and so enforces ACLs
 */
record AccessDifferences(
    KafkaView view, ServerConfigs configs, Catalog catalog, boolean haveLogins) {
  /** Keeps one entry of the catalog small. */
  private static final int MAX_ITEMS_IN_A_CHANGE = 1_000;

  /** What a Kafka without an authorizer allows. */
  private static final List<Acl> ALLOW_ALL =
      Stream.of(
              Acl.Resource.TOPIC,
              Acl.Resource.GROUP,
              Acl.Resource.CLUSTER,
              Acl.Resource.TRANSACTIONAL_ID)
          .map(
              it ->
                  Acl.newBuilder()
                      .setPrincipal("User:*")
                      .setHost("*")
                      .setResource(it)
                      .setName(it == Acl.Resource.CLUSTER ? "kafka-cluster" : "*")
                      .setOperation(Acl.Operation.ALL)
                      .build())
          .toList();

  /**
   * Where there are too many for one change, the order never grants what neither side does: new
   * denials and lost grants come first, then what grants more, and last the users.
   */
  Optional<CatalogDifferences.Change> next() {
    var present = new LinkedHashSet<>(catalog.access().acls());
    Set<Acl> wanted = wantedAcls(present);
    var steps = new ArrayList<Consumer<AccessChange.Builder>>();
    boolean revokes = false;
    for (boolean restricts : List.of(true, false)) {
      wanted.stream()
          .filter(it -> it.getDeny() == restricts && !present.contains(it))
          .forEach(it -> steps.add(change -> change.addAddAcls(it)));
      present.stream()
          .filter(it -> it.getDeny() != restricts && !wanted.contains(it))
          .forEach(it -> steps.add(change -> change.addRemoveAcls(it)));
      revokes |= restricts && !steps.isEmpty();
    }
    for (AccessChange.UserChange user : ofUsers()) {
      steps.add(change -> change.addUsers(user));
      revokes |= catalog.access().user(user.getName()) != null;
    }
    AccessChange.Builder change = AccessChange.newBuilder();
    steps.stream().limit(MAX_ITEMS_IN_A_CHANGE).forEach(step -> step.accept(change));
    return steps.isEmpty()
        ? Optional.empty()
        : Optional.of(new CatalogDifferences.Change.Access(change.build(), revokes));
  }

  private Set<Acl> wantedAcls(Set<Acl> present) {
    var wanted = new LinkedHashSet<Acl>();
    Set<Boolean> ranges = view.matchesRanges();
    Set<Acl> acls =
        view.image().acls().acls().values().stream()
            .map(it -> Acls.of(it.toBinding()))
            .collect(toCollection(LinkedHashSet::new));
    if (Adoptions.isAsClient(catalog.adoptedKafka())) {
      // Baton keeps a cut topic that Kafka has deleted.
      var topics = new HashSet<>(view.image().topics().topicsByName().keySet());
      catalog.topics().forEach(it -> topics.add(it.getName()));
      AdoptedKafka kafka = catalog.adoptedKafka();
      boolean isOpen = OriginalAcls.allowsEveryone(kafka.getPropertiesMap(), view).orElse(false);
      acls = OriginalAcls.forBaton(acls, kafka.getAclRecord(), isOpen, topics);
    }
    for (Acl acl : acls) {
      // Where the brokers differ, Baton grants only what all of them do.
      boolean matchesRanges = acl.getDeny() ? ranges.contains(true) : !ranges.contains(false);
      ForeignSettings.ofAcl(Acls.bindingOf(acl), matchesRanges).ifPresent(wanted::add);
    }
    boolean allowsAll =
        (configs.isKnown() || configs.hasAuthorizerAnywhere())
            ? haveLogins && configs.allowsAll()
            : present.equals(Set.copyOf(ALLOW_ALL)) && Collections.disjoint(wanted, ALLOW_ALL);
    return allowsAll ? new LinkedHashSet<>(ALLOW_ALL) : wanted;
  }

  private List<AccessChange.UserChange> ofUsers() {
    if (view.polled().isPresent()) {
      return List.of(); // Kafka gives a client no credentials, so the users are Baton's own.
    }
    List<BrokerListener> listeners = BrokerListener.allOf(view, configs);
    Set<String> supers = KafkaSettings.superUsers(catalog.adoptedKafka().getPropertiesMap());
    var wanted = new TreeMap<String, List<Credential>>();
    supers.forEach(name -> wanted.put(name, new ArrayList<>()));
    catalog.access().users().forEach(user -> wanted.put(user.getName(), new ArrayList<>()));
    Predicate<ScramMechanism> isAskedFor = askedFor(listeners);
    view.image()
        .scram()
        .mechanisms()
        .forEach(
            (mechanism, users) -> {
              if (isAskedFor.test(mechanism)) {
                users.forEach(
                    (name, keys) ->
                        wanted
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(
                                Credential.newBuilder()
                                    .setMechanism(mechanism.type())
                                    .setSalt(ByteString.copyFrom(keys.salt()))
                                    .setIterations(keys.iterations())
                                    .setStoredKey(ByteString.copyFrom(keys.storedKey()))
                                    .setServerKey(ByteString.copyFrom(keys.serverKey()))
                                    .build()));
              }
            });
    return wanted.entrySet().stream()
        .flatMap(
            it ->
                ofUser(it.getKey(), it.getValue(), supers.contains(it.getKey()), listeners)
                    .stream())
        .toList();
  }

  /**
   * A credential that admits nobody to Kafka must admit nobody to Baton. And a user closes every
   * node that has no logins, which is right only if Kafka keeps some clients out.
   */
  private Predicate<ScramMechanism> askedFor(List<BrokerListener> listeners) {
    Stream<ScramMechanism> found =
        areConfigsKnown()
            ? listeners.stream()
                .filter(_ -> haveLogins || configs.hasAuthorizer())
                .flatMap(it -> it.mechanisms().stream())
                .map(ScramMechanism::fromMechanismName)
            : catalog.access().users().stream()
                .flatMap(it -> it.getCredentialsList().stream())
                .map(it -> ScramMechanism.fromType((byte) it.getMechanism()));
    Set<ScramMechanism> asked = found.filter(it -> it != ScramMechanism.UNKNOWN).collect(toSet());
    return isExact() ? asked::contains : _ -> !asked.isEmpty();
  }

  private Optional<AccessChange.UserChange> ofUser(
      String name, List<Credential> wanted, boolean isNamed, List<BrokerListener> listeners) {
    User ours = Objects.requireNonNullElse(catalog.access().user(name), User.getDefaultInstance());
    List<Credential> present = ours.getCredentialsList();
    // A user without a password exists only as an external one.
    boolean isExternal =
        isNamed && (areConfigsKnown() ? needsNoCredential(name, listeners) : ours.getExternal());
    boolean isSuper = isExternal || (isNamed && !wanted.isEmpty());
    if (Set.copyOf(present).equals(Set.copyOf(wanted))
        && ours.getSuperUser() == isSuper
        && ours.getExternal() == isExternal) {
      return Optional.empty();
    }
    var change =
        AccessChange.UserChange.newBuilder()
            .setName(name)
            .addAllRemoveMechanisms(present.stream().map(Credential::getMechanism).toList())
            .addAllSetCredentials(wanted)
            .setSuperUser(isSuper);
    if (isExternal != ours.getExternal()) {
      change.setExternal(isExternal);
    }
    return Optional.of(change.build());
  }

  /**
   * Of a super user, which means nothing without ACLs. Many a Kafka names ANONYMOUS only for its
   * controllers' listener, and a copy would lay open any listener that Baton gets later.
   */
  private boolean needsNoCredential(String name, List<BrokerListener> listeners) {
    return configs.hasAuthorizer()
        && (name.equals(KafkaPrincipal.ANONYMOUS.getName())
            ? !isExact() || listeners.stream().anyMatch(BrokerListener::admitsAnonymous)
            : listeners.stream().anyMatch(BrokerListener::hasExternalUsers));
  }

  /** Until then an older node may become the envoy, and would undo the difference. */
  private boolean isExact() {
    return catalog.featureLevel() >= FeatureLevel.USED_CREDENTIALS;
  }

  private boolean areConfigsKnown() {
    return !configs.brokers().isEmpty();
  }
}
