package dev.baton.adopt.fence;

import static dev.baton.core.model.AdoptedProperties.ALLOW_EVERYONE;

import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.Polled;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.AclRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.resource.Resource;

/** Kafka's ACLs as its operator means them, with the fence against direct writers taken out. */
public final class OriginalAcls {
  static final String EVERYONE = "User:*";

  /** Clients name these as they please, so no list can have all that lack an ACL. */
  private static final List<Acl.Resource> UNLISTED =
      List.of(Acl.Resource.GROUP, Acl.Resource.TRANSACTIONAL_ID);

  private static final List<Acl.Operation> ALL_BUT_WRITE =
      List.of(
          Acl.Operation.DESCRIBE,
          Acl.Operation.READ,
          Acl.Operation.CREATE,
          Acl.Operation.DELETE,
          Acl.Operation.ALTER,
          Acl.Operation.DESCRIBE_CONFIGS,
          Acl.Operation.ALTER_CONFIGS);

  private OriginalAcls() {}

  static Set<Acl> of(Set<Acl> actual, AclRecord record) {
    var original = new LinkedHashSet<>(actual);
    record.getAddedList().forEach(original::remove);
    record.getSetAsideList().stream()
        .filter(it -> !actual.contains(it))
        .forEach(it -> original.addAll(remainsOf(it, actual)));
    return original;
  }

  /**
   * The operator sees only the stand-ins of a grant that was set aside. Deleting one revokes that
   * right, and the right to write goes with the right to describe (W7).
   */
  private static List<Acl> remainsOf(Acl grant, Set<Acl> actual) {
    List<Acl> standIns = standInsFor(grant);
    if (actual.containsAll(standIns)) {
      return List.of(grant);
    }
    var remains = new ArrayList<>(standIns.stream().filter(actual::contains).toList());
    if (remains.contains(with(grant, Acl.Operation.DESCRIBE))) {
      remains.add(with(grant, Acl.Operation.WRITE));
    }
    return remains;
  }

  /** All that the grant allows but writing, which includes the right to describe. */
  static List<Acl> standInsFor(Acl grant) {
    return (grant.getOperation() == Acl.Operation.ALL
            ? ALL_BUT_WRITE
            : List.of(Acl.Operation.DESCRIBE))
        .stream().map(it -> with(grant, it)).toList();
  }

  private static Acl with(Acl acl, Acl.Operation operation) {
    return acl.toBuilder().setOperation(operation).build();
  }

  /**
   * What Baton must enforce. It allows nothing for want of an ACL, so where Kafka does, there are
   * grants in its place.
   */
  public static Set<Acl> forBaton(
      Set<Acl> actual, AclRecord record, boolean allowsEveryone, Collection<String> topics) {
    Set<Acl> acls = of(actual, record);
    if (allowsEveryone) {
      var index = new TopicAcls(acls);
      Stream.concat(UNLISTED.stream(), Stream.of(Acl.Resource.TOPIC, Acl.Resource.CLUSTER))
          .filter(type -> acls.stream().noneMatch(it -> it.getResource() == type))
          .toList()
          .forEach(
              it ->
                  acls.add(allowAll(it, it == Acl.Resource.CLUSTER ? Resource.CLUSTER_NAME : "*")));
      if (!acls.contains(allowAll(Acl.Resource.TOPIC, "*"))) {
        topics.stream()
            .filter(it -> index.of(it).isEmpty())
            .forEach(it -> acls.add(allowAll(Acl.Resource.TOPIC, it)));
      }
    }
    return acls;
  }

  /** Why {@link #forBaton} would refuse clients whom Kafka admits for want of an ACL. */
  public static Optional<String> objection(Collection<Acl> acls) {
    return UNLISTED.stream()
        .filter(type -> acls.stream().anyMatch(it -> it.getResource() == type))
        .filter(
            type ->
                acls.stream()
                    .noneMatch(
                        it ->
                            it.getResource() == type
                                && it.getName().equals("*")
                                && !it.getPrefixed()))
        .findFirst()
        .map(
            it ->
                ("%s is true, and only some resources of type %s have ACLs, so Baton would refuse"
                        + " the others' clients; grant those their rights, and then give Baton's"
                        + " user Read or Describe on the name *")
                    .formatted(ALLOW_EVERYONE, it));
  }

  /** The operator's word holds until Kafka is seen to refuse something for want of an ACL. */
  public static Optional<Boolean> allowsEveryone(Map<String, String> properties, KafkaView view) {
    return saysEveryoneIsAllowed(properties)
        .map(it -> it && view.polled().filter(Polled::refusesByDefault).isEmpty());
  }

  /** Kafka hides the setting, so it is known only if the operator has repeated it. */
  public static Optional<Boolean> saysEveryoneIsAllowed(Map<String, String> properties) {
    return Optional.ofNullable(properties.get(ALLOW_EVERYONE))
        .map(it -> Boolean.parseBoolean(it.strip()));
  }

  static Acl allowAll(Acl.Resource type, String name) {
    return Acl.newBuilder()
        .setPrincipal(EVERYONE)
        .setHost("*")
        .setResource(type)
        .setName(name)
        .setOperation(Acl.Operation.ALL)
        .build();
  }
}
