package dev.baton.core.state;

import dev.baton.core.api.Access;
import dev.baton.core.model.AclIndex;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.AccessState;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.User;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The catalog's users and ACLs. Whoever proposes a change has checked its form. */
public final class AccessTable implements Access {
  public static final int MAX_USERS = 50_000;
  public static final int MAX_ACLS = 100_000;

  private static final String USER_PRINCIPAL = "User:";

  private final Map<String, User> users = new TreeMap<>();
  private final Map<String, AclIndex> aclsByPrincipal = new TreeMap<>();
  private int aclCount;
  private long bytes;
  private long version;
  private boolean hasUnboundDenial;

  public AccessTable(AccessState state) {
    state.getUsersList().forEach(user -> store(user.getName(), user));
    aclsAfter(List.of(), state.getAclsList()).forEach(this::store);
    version = state.getVersion();
    hasUnboundDenial = state.getHasUnboundDenial();
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public Collection<User> users() {
    return Collections.unmodifiableCollection(users.values());
  }

  @Override
  public @Nullable User user(String name) {
    return users.get(name);
  }

  @Override
  public List<Acl> acls() {
    return aclsByPrincipal.values().stream().flatMap(index -> index.acls().stream()).toList();
  }

  @Override
  public Rights rightsOf(String name) {
    User user = users.get(name);
    return new Rights(
        user != null && user.getSuperUser(),
        aclsOf(USER_PRINCIPAL + name),
        aclsOf(USER_PRINCIPAL + "*"));
  }

  @Override
  public Access snapshot() {
    var copy = new AccessTable(AccessState.newBuilder().setVersion(version).build());
    copy.users.putAll(users);
    copy.aclsByPrincipal.putAll(aclsByPrincipal);
    return copy;
  }

  public Reply apply(AccessChange change) {
    Map<String, User> changedUsers = usersAfter(change.getUsersList());
    Map<String, Set<Acl>> changedAcls =
        aclsAfter(change.getRemoveAclsList(), change.getAddAclsList());
    if (users.size() + usersAdded(changedUsers.values()) > MAX_USERS) {
      return Replies.refused("a realm has at most " + MAX_USERS + " users");
    }
    if (aclCount + aclsAdded(changedAcls) > MAX_ACLS) {
      return Replies.refused("a realm has at most " + MAX_ACLS + " ACLs");
    }
    changedUsers.forEach(this::store);
    changedAcls.forEach(this::store);
    version++;
    return Replies.OK;
  }

  /** The same from feature level 5, where a denial binds only once it is behind every fence. */
  Reply applyBehindFences(AccessChange change) {
    if (change.hasBoundVersion()) {
      hasUnboundDenial &= change.getBoundVersion() != version;
      return Replies.OK;
    }
    Reply reply = apply(change);
    hasUnboundDenial |=
        Replies.isOk(reply) && change.getAddAclsList().stream().anyMatch(Acl::getDeny);
    return reply;
  }

  public boolean hasUnboundDenial() {
    return hasUnboundDenial;
  }

  /**
   * Amends a change so that a credential does not lose the mark that its password was replaced when
   * the newer one is deleted. The credential is set again, so no other change may come in between.
   */
  public AccessChange keepingSuccessors(AccessChange change) {
    AccessChange.Builder amended = change.toBuilder();
    for (AccessChange.UserChange.Builder asked : amended.getUsersBuilderList()) {
      User user = users.get(asked.getName());
      if (user == null || asked.getSetCredentialsCount() > 0) {
        continue;
      }
      List<Integer> removed = asked.getRemoveMechanismsList();
      for (Credential newer : user.getCredentialsList()) {
        for (Credential older : user.getCredentialsList()) {
          if (newer.getNewerThan().equals(older.getStoredKey())
              && removed.contains(newer.getMechanism())
              && !removed.contains(older.getMechanism())) {
            asked.addSetCredentials(
                older.toBuilder().setSuccessor(newer.toBuilder().clearSuccessor()));
          }
        }
      }
    }
    return amended.build();
  }

  long bytes() {
    return bytes;
  }

  AccessState toState() {
    return AccessState.newBuilder()
        .setVersion(version)
        .setHasUnboundDenial(hasUnboundDenial)
        .addAllUsers(users.values())
        .addAllAcls(acls())
        .build();
  }

  private Map<String, User> usersAfter(List<AccessChange.UserChange> changes) {
    Map<String, User> changed = new LinkedHashMap<>();
    for (AccessChange.UserChange change : changes) {
      String name = change.getName();
      User old = changed.getOrDefault(name, users.getOrDefault(name, User.getDefaultInstance()));
      Map<Integer, Credential> credentials = new TreeMap<>();
      old.getCredentialsList().forEach(each -> credentials.put(each.getMechanism(), each));
      change.getRemoveMechanismsList().forEach(credentials::remove);
      change.getSetCredentialsList().forEach(each -> credentials.put(each.getMechanism(), each));
      changed.put(
          name,
          User.newBuilder()
              .setName(name)
              .addAllCredentials(credentials.values())
              .setExternal(change.hasExternal() ? change.getExternal() : old.getExternal())
              .setSuperUser(change.hasSuperUser() ? change.getSuperUser() : old.getSuperUser())
              .build());
    }
    return changed;
  }

  /** All the ACLs that each principal touched by the change would have. */
  private Map<String, Set<Acl>> aclsAfter(List<Acl> removed, List<Acl> added) {
    Map<String, Set<Acl>> changed = new LinkedHashMap<>();
    removed.forEach(acl -> changed.computeIfAbsent(acl.getPrincipal(), this::copyOf).remove(acl));
    added.forEach(acl -> changed.computeIfAbsent(acl.getPrincipal(), this::copyOf).add(acl));
    return changed;
  }

  private int usersAdded(Collection<User> changed) {
    return changed.stream()
        .mapToInt(user -> (exists(user) ? 1 : 0) - (users.containsKey(user.getName()) ? 1 : 0))
        .sum();
  }

  private int aclsAdded(Map<String, Set<Acl>> changed) {
    return changed.entrySet().stream()
        .mapToInt(each -> each.getValue().size() - aclsOf(each.getKey()).acls().size())
        .sum();
  }

  private void store(String name, User user) {
    User old = exists(user) ? users.put(name, user) : users.remove(name);
    bytes +=
        (exists(user) ? user.getSerializedSize() : 0) - (old == null ? 0 : old.getSerializedSize());
  }

  private static long bytesOf(Collection<Acl> acls) {
    return acls.stream().mapToLong(Acl::getSerializedSize).sum();
  }

  private void store(String principal, Set<Acl> acls) {
    bytes += bytesOf(acls) - bytesOf(aclsOf(principal).acls());
    aclCount += acls.size() - aclsOf(principal).acls().size();
    aclsByPrincipal.compute(principal, (_, _) -> acls.isEmpty() ? null : new AclIndex(acls));
  }

  private Set<Acl> copyOf(String principal) {
    return new LinkedHashSet<>(aclsOf(principal).acls());
  }

  private AclIndex aclsOf(String principal) {
    return aclsByPrincipal.getOrDefault(principal, AclIndex.EMPTY);
  }

  private static boolean exists(User user) {
    return user.getCredentialsCount() > 0 || user.getExternal();
  }
}
