package dev.baton.kafka.access;

import dev.baton.core.api.Access;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.User;
import dev.baton.kafka.wire.Client;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * A logged-in connection, and what it has been granted. The record of grants is both the cache that
 * makes a check cheap and the means of revocation: a connection that has used a right that is gone
 * is closed, which ends its fetch session, its long polls and whatever else it had waiting.
 */
final class Session implements Client.Login {
  private static final int MAX_GRANTS = 1_024;
  private static final int MAX_NAME_CHARS = 255;

  private record Resource(Acl.Resource type, String name) {}

  /** Sets of operations on one resource. */
  private static final class Grant {
    int allowed;
    int used;
  }

  private final String user;
  private final int owner;
  private final Predicate<@Nullable User> passwordStands;

  /** It has only the rights that each of these would give it. */
  private final List<InetAddress> addresses;

  private final Map<Resource, Grant> grants = new HashMap<>(4);

  /** Something was granted that is not on record, so any loss of rights may have revoked it. */
  private boolean recordIncomplete;

  private Rights rights = Rights.NONE;
  private long accessVersion = -1;

  /** When its OAuth token runs out, by the node's monotonic clock. */
  long expiresAtMs = Long.MAX_VALUE;

  /** Whether the listener's own users still include it, if it is one of those. */
  @Nullable BooleanSupplier isListed;

  Session(String user, Predicate<@Nullable User> passwordStands, List<InetAddress> addresses) {
    this.user = user;
    // While logins are turned on, one producer can be anonymous at some nodes and named at others.
    boolean isAnonymous = user.equals(KafkaPrincipal.ANONYMOUS.getName());
    this.owner = isAnonymous ? ProducerOwners.NONE : ProducerOwners.of(user);
    this.passwordStands = passwordStands;
    this.addresses = addresses;
  }

  @Override
  public String user() {
    return user;
  }

  @Override
  public int owner() {
    return owner;
  }

  /** Takes up any change. False if the password, or a right that was used, is gone. */
  boolean follow(Access access) {
    if (isListed != null && !isListed.getAsBoolean()) {
      return false;
    }
    if (accessVersion == access.version()) {
      return true;
    }
    User current = access.user(user);
    if (access.isBlocked(user) || !passwordStands.test(current)) {
      return false;
    }
    Rights before = rights;
    rights = access.rightsOf(user);
    if (!rights.equals(before) && !reviewGrants(before)) {
      rights = before;
      return false;
    }
    accessVersion = access.version();
    return true;
  }

  /** Whether the operation is allowed. If so, the connection now depends on that. */
  boolean use(Acl.Operation operation, Acl.Resource type, String name) {
    var resource = new Resource(type, name);
    int wanted = Rights.bit(operation);
    Grant grant = grants.get(resource);
    int allowed = grant == null ? operations(type, name) : grant.allowed;
    if ((allowed & wanted) == 0) {
      return false;
    }
    if (grant == null) {
      if (grants.size() == MAX_GRANTS || name.length() > MAX_NAME_CHARS) {
        recordIncomplete = true;
        return true;
      }
      grant = new Grant();
      grant.allowed = allowed;
      grants.put(resource, grant);
    }
    grant.used |= wanted;
    return true;
  }

  /** What is allowed at this instant. Nothing is recorded. */
  int operations(Acl.Resource type, String name) {
    int allowed = ~0;
    for (InetAddress address : addresses) {
      allowed &= rights.operations(type, name, address);
    }
    return allowed;
  }

  boolean mayWriteSomeTopic() {
    return addresses.stream()
        .allMatch(it -> rights.allowsSome(Acl.Operation.WRITE, Acl.Resource.TOPIC, it));
  }

  /** For what no ACL can grant. */
  boolean useSuperUser() {
    recordIncomplete |= rights.superUser();
    return rights.superUser();
  }

  private boolean reviewGrants(Rights before) {
    grants.forEach((resource, grant) -> grant.allowed = operations(resource.type, resource.name));
    return rights.superUser()
        || ((!recordIncomplete || rights.onlyAddTo(before))
            && grants.values().stream().allMatch(grant -> (grant.used & ~grant.allowed) == 0));
  }
}
