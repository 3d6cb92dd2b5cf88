package dev.baton.core.state;

import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.MaintenanceChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which subjects this copy of the catalog has lately seen changed, and by which changes. It is no
 * part of the state. Every copy keeps it, so that a new leader can judge what was sent to the old.
 *
 * <p>A subject is a topic's name, a user, an ACL, a node or the move. It is known by a hash, whose
 * collision only costs a change another try.
 */
public final class RecentChanges {
  private static final int MAX_SUBJECTS = 10_000;
  private static final int MAX_REPLIES = 2_000;

  /** Who may keep partitions, and where they are to go. */
  private static final int LAYOUT = "layout".hashCode();

  /** A topic that needs more nodes than a cluster must keep anyway. */
  private static final int WIDE_TOPIC = "wide topic".hashCode();

  private record Folded(long version, Reply reply) {}

  /** A subject's latest change, and the version of the last one with another effect. */
  private record Latest(long version, UUID effect, long otherVersion) {
    long versionUnlike(UUID some) {
      return effect.equals(some) ? otherVersion : version;
    }
  }

  private final TopicTable topics;
  private final SequencedMap<Integer, Latest> bySubject = new LinkedHashMap<>();
  private final SequencedMap<Long, Folded> byId = new LinkedHashMap<>();

  /** All that was folded after this version is remembered. */
  private long wholeAfter;

  RecentChanges(TopicTable topics, long version) {
    this.topics = topics;
    this.wholeAfter = version;
  }

  /** What folding in this very change gave, if that is remembered. */
  public @Nullable Reply replyTo(CatalogChange change) {
    Folded folded = byId.get(change.getId());
    return folded == null ? null : folded.reply();
  }

  /**
   * A digest that two changes share if neither can undo the other. The fold refuses the second
   * creation of a name, whatever its terms.
   */
  public static UUID effectOf(CatalogChange change) {
    CatalogChange.Builder bare = change.toBuilder().clearId().clearSeenVersion();
    if (change.hasCreateTopic()) {
      bare.setCreateTopic(Topic.newBuilder().setName(change.getCreateTopic().getName()));
    }
    return UUID.nameUUIDFromBytes(bare.build().toByteArray());
  }

  /** Whether one of the subjects may have had a change with another effect after that version. */
  public boolean mayHaveChanged(List<Integer> subjects, UUID effect, long version) {
    return !subjects.isEmpty()
        && (version < wholeAfter
            || subjects.stream().anyMatch(it -> versionUnlike(it, effect) > version));
  }

  /** The subjects that the change alters. */
  public List<Integer> altered(CatalogChange change) {
    List<Integer> subjects = named(change);
    change.getAccess().getSweptPrincipalsList().forEach(it -> subjects.add(sweepOf(it)));
    subjects.addAll(
        switch (change.getChangeCase()) {
          case CREATE_TOPIC ->
              seats(change.getCreateTopic(), change.getCreateTopic().getFirstLegsList());
          case GROW_TOPIC ->
              seats(
                  topics.get(change.getGrowTopic().getTopic()),
                  change.getGrowTopic().getFirstLegsList());
          case JOIN, ENLIST, SET_MOVE, RETIRE, ABANDON, MAINTENANCE -> List.of(LAYOUT);
          case ASSIGN ->
              change.getAssign().getReplicas() > MaintenanceTable.MIN_NODES
                  ? List.of(WIDE_TOPIC)
                  : List.of();
          case CONFIGURE_TOPIC,
              CONFIGURE_REALM,
              DELETE_TOPIC,
              PURGE_TOPIC,
              ADOPTION,
              ACCESS,
              ACTION,
              CLOCK_STEP,
              COPY_BLOCKS,
              LIFT_BLOCK,
              CHANGE_NOT_SET ->
              List.of();
        });
    return subjects;
  }

  /**
   * The subjects on which the check before a retirement or a decommission rests. Other changes,
   * such as a topic on other nodes, leave its verdict true. It is empty for any other change.
   */
  public static List<Integer> checked(CatalogChange change) {
    if (change.hasRetire()) {
      return List.of(LAYOUT, seatsIn(change.getRetire().getCluster()));
    }
    MaintenanceChange.Assign assign = change.getMaintenance().getAssign();
    if (!change.getMaintenance().hasCheckedVersion() || assign.getNodesCount() == 0) {
      return List.of();
    }
    return assign.getDuty() == Duty.REMOVED
        ? Stream.concat(Stream.of(LAYOUT), assign.getNodesList().stream().map(it -> seatsOn(it)))
            .toList()
        : List.of(LAYOUT, WIDE_TOPIC);
  }

  /** The subjects whose later alteration the change would undo. */
  public List<Integer> undone(CatalogChange change) {
    List<Integer> subjects = named(change);
    for (Acl acl : change.getAccess().getAddAclsList()) {
      subjects.add(sweepOf(acl.getPrincipal()));
      subjects.add(sweepOf(""));
    }
    return subjects;
  }

  void add(CatalogChange change, long version, Reply reply) {
    UUID effect = effectOf(change);
    for (int subject : altered(change)) {
      bySubject.putLast(subject, new Latest(version, effect, versionUnlike(subject, effect)));
    }
    if (change.hasSeenVersion()) {
      byId.putLast(change.getId(), new Folded(version, reply));
    }
    while (bySubject.size() > MAX_SUBJECTS) {
      wholeAfter = Math.max(wholeAfter, bySubject.pollFirstEntry().getValue().version());
    }
    if (byId.size() > MAX_REPLIES) {
      byId.pollFirstEntry();
    }
  }

  private long versionUnlike(int subject, UUID effect) {
    Latest latest = bySubject.get(subject);
    return latest == null ? 0 : latest.versionUnlike(effect);
  }

  /** Changes with no subject can do no harm when late, or carry a check of their own. */
  private List<Integer> named(CatalogChange change) {
    List<String> names =
        switch (change.getChangeCase()) {
          case CREATE_TOPIC -> List.of("topic " + change.getCreateTopic().getName());
          case GROW_TOPIC -> topic(change.getGrowTopic().getTopic());
          case CONFIGURE_TOPIC -> topic(change.getConfigureTopic().getTopic());
          case CONFIGURE_REALM -> List.of("realm configs");
          case ASSIGN -> topic(change.getAssign().getTopic());
          case DELETE_TOPIC -> topic(change.getDeleteTopic());
          case ENLIST -> List.of("node " + change.getEnlist().getId());
          case SET_MOVE -> List.of("move");
          case ADOPTION -> change.getAdoption().hasSetProperties() ? List.of("kafka") : List.of();
          case ACCESS -> access(change.getAccess());
          case MAINTENANCE ->
              change.getMaintenance().getAssign().getNodesList().stream()
                  .map(node -> "duty " + node)
                  .toList();
          case PURGE_TOPIC,
              JOIN,
              RETIRE,
              ABANDON,
              ACTION,
              CLOCK_STEP,
              COPY_BLOCKS,
              LIFT_BLOCK,
              CHANGE_NOT_SET ->
              List.of();
        };
    return new ArrayList<>(names.stream().map(String::hashCode).toList());
  }

  /** Numbers are never used again, so a change of a topic that is gone can do no harm. */
  private List<String> topic(int number) {
    Topic topic = topics.get(number);
    return topic == null ? List.of() : List.of("topic " + topic.getName());
  }

  private static List<String> access(AccessChange change) {
    var names = new ArrayList<String>();
    change.getUsersList().forEach(user -> names.add("user " + user.getName()));
    change.getRemoveAclsList().forEach(acl -> names.add("acl " + acl.toByteString().hashCode()));
    change.getAddAclsList().forEach(acl -> names.add("acl " + acl.toByteString().hashCode()));
    return names;
  }

  private static Set<Integer> seats(@Nullable Topic topic, List<Leg> firstLegs) {
    var subjects = new LinkedHashSet<Integer>();
    if (topic == null || topic.getReplicas() > MaintenanceTable.MIN_NODES) {
      subjects.add(WIDE_TOPIC);
    }
    for (Leg leg : firstLegs) {
      subjects.add(seatsIn(leg.getCluster()));
      leg.getMembersList().forEach(member -> subjects.add(seatsOn(member.getNode())));
    }
    return subjects;
  }

  private static int seatsIn(String cluster) {
    return ("seats in " + cluster).hashCode();
  }

  private static int seatsOn(int node) {
    return ("seats on " + node).hashCode();
  }

  private static int sweepOf(String principal) {
    return ("acls of " + principal).hashCode();
  }
}
