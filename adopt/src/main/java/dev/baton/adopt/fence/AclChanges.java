package dev.baton.adopt.fence;

import static dev.baton.adopt.fence.OriginalAcls.EVERYONE;
import static dev.baton.core.model.AdoptedProperties.ALLOW_EVERYONE;
import static dev.baton.core.model.AdoptedProperties.PRINCIPAL;

import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Acl.Operation;
import dev.baton.core.proto.AclRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What must change in Kafka's ACLs of topics so that only Baton may write the closed ones, and all
 * other rights are the operator's. It is a pure function. See journal/fencing-a-source.md.
 */
final class AclChanges {
  /**
   * @param principal Baton's own, if that is known
   * @param allowsEveryone whether a topic without ACLs is open to all, if that is known
   */
  record Login(Optional<String> principal, Optional<Boolean> allowsEveryone) {}

  private final Set<Acl> actual;
  private final Set<Acl> original;
  private final Set<Acl> target;
  private final TopicAcls ofOriginal;
  private final Login login;
  private final Map<String, String> undecided = new HashMap<>();
  private final TopicAcls pending;

  /** {@code topics} are all that Kafka has. */
  AclChanges(
      Set<Acl> actual,
      AclRecord record,
      Set<String> closed,
      Collection<String> topics,
      Login login) {
    this.actual = actual;
    this.login = login;
    original = OriginalAcls.of(actual, record);
    ofOriginal = new TopicAcls(original);
    target = new LinkedHashSet<>(original);
    var setAside = new LinkedHashSet<Acl>();
    for (String topic : closed) {
      whyUndecided(topic)
          .ifPresentOrElse(it -> undecided.put(topic, it), () -> close(topic, setAside));
    }
    setAside.forEach(this::replace);
    var ofSetAside = new TopicAcls(setAside);
    topics.stream()
        .filter(it -> !closed.contains(it) || undecided.containsKey(it))
        .forEach(
            topic ->
                ofSetAside
                    .of(topic)
                    .forEach(it -> target.add(literal(it, topic, Operation.WRITE))));
    if (login.allowsEveryone().orElse(false)) {
      bridge(Stream.concat(closed.stream(), record.getAddedList().stream().map(Acl::getName)));
    }
    pending = new TopicAcls(Stream.concat(additions().stream(), deletions().stream()).toList());
  }

  /** Make them first. */
  List<Acl> additions() {
    return target.stream().filter(it -> !actual.contains(it)).toList();
  }

  /** Make them only once there are no additions. */
  List<Acl> deletions() {
    return actual.stream().filter(it -> !target.contains(it)).toList();
  }

  /** What the record must have before these are added or deleted. */
  AclRecord.Builder entriesFor(List<Acl> changed) {
    AclRecord.Builder entries = AclRecord.newBuilder();
    for (Acl acl : changed) {
      if (target.contains(acl) && !original.contains(acl)) {
        entries.addAdded(acl);
      } else if (original.contains(acl) && !target.contains(acl)) {
        entries.addSetAside(acl);
      }
    }
    return entries;
  }

  /** What is left of grants that the operator has revoked in part, which only the record keeps. */
  List<Acl> unrecorded(AclRecord record) {
    var recorded = Set.copyOf(record.getSetAsideList());
    return original.stream().filter(it -> !actual.contains(it) && !recorded.contains(it)).toList();
  }

  /** Whether the record's entry, of either kind, explains nothing that is or is to be. */
  boolean isNeedless(Acl entry) {
    return original.contains(entry) == actual.contains(entry)
        && original.contains(entry) == target.contains(entry);
  }

  boolean isSettled(String topic) {
    return pending.of(topic).isEmpty();
  }

  /** Why ACLs cannot close a topic that is to be closed, with the remedy. */
  Optional<String> undecided(String topic) {
    return Optional.ofNullable(undecided.get(topic));
  }

  private Optional<String> whyUndecided(String topic) {
    List<Acl> acls = ofOriginal.of(topic);
    if (login.principal().isEmpty()) {
      return Optional.of(
          "Baton does not know its own principal, for which its file takes the line %s=User:NAME"
              .formatted(PRINCIPAL));
    } else if (acls.isEmpty() && login.allowsEveryone().isEmpty()) {
      return Optional.of(
          "it has no ACL, and Baton's file does not repeat the brokers' " + ALLOW_EVERYONE);
    }
    return acls.stream()
        .filter(it -> grantsWrite(it) && !it.getPrincipal().startsWith("User:"))
        .findFirst()
        .map(it -> it.getPrincipal() + " may write it, and a denial for that could bind Baton too");
  }

  private void close(String topic, Set<Acl> setAside) {
    List<Acl> acls = ofOriginal.of(topic);
    if (acls.isEmpty() && login.allowsEveryone().orElseThrow()) {
      target.addAll(standInsFor(OriginalAcls.allowAll(Acl.Resource.TOPIC, topic)));
    }
    for (Acl acl : acls) {
      if (grantsWrite(acl) && acl.getPrincipal().equals(EVERYONE)) {
        setAside.add(acl);
      } else if (grantsWrite(acl) && !acl.getPrincipal().equals(login.principal().orElseThrow())) {
        target.add(
            literal(acl, topic, Operation.WRITE).toBuilder().setHost("*").setDeny(true).build());
      }
    }
  }

  private void replace(Acl grant) {
    target.remove(grant);
    target.addAll(standInsFor(grant));
  }

  private List<Acl> standInsFor(Acl grant) {
    Acl batons =
        grant.toBuilder()
            .setPrincipal(login.principal().orElseThrow())
            .setOperation(Operation.WRITE)
            .build();
    return Stream.concat(OriginalAcls.standInsFor(grant).stream(), Stream.of(batons)).toList();
  }

  /**
   * A topic is open to all only while it has no ACL whatever, and Kafka applies ACLs one by one. So
   * a grant of everything is the first to come, and the last to go.
   */
  private void bridge(Stream<String> names) {
    var ofActual = new TopicAcls(actual);
    var ofTarget = new TopicAcls(target);
    for (String topic : names.distinct().filter(it -> ofOriginal.of(it).isEmpty()).toList()) {
      Acl bridge = OriginalAcls.allowAll(Acl.Resource.TOPIC, topic);
      var present = new LinkedHashSet<>(ofActual.of(topic));
      Set<Acl> wanted = Set.copyOf(ofTarget.of(topic));
      boolean isBridged = present.remove(bridge);
      if (!present.equals(wanted) && (isBridged || present.isEmpty() || wanted.isEmpty())) {
        target.add(bridge);
        if (!isBridged) {
          target.removeAll(wanted);
          target.addAll(present);
        }
      }
    }
  }

  private static boolean grantsWrite(Acl acl) {
    return !acl.getDeny()
        && (acl.getOperation() == Operation.WRITE || acl.getOperation() == Operation.ALL);
  }

  private static Acl literal(Acl acl, String topic, Operation operation) {
    return acl.toBuilder().setName(topic).setPrefixed(false).setOperation(operation).build();
  }
}
