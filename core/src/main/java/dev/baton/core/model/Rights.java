package dev.baton.core.model;

import static dev.baton.core.proto.Acl.Operation.ALL;
import static dev.baton.core.proto.Acl.Operation.ALTER;
import static dev.baton.core.proto.Acl.Operation.ALTER_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.DELETE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;

import dev.baton.core.proto.Acl;
import java.net.InetAddress;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a user may do, by the rules of Kafka's authorizer: nothing unless an ACL allows it, and
 * nothing that an ACL denies. Two equal values decide alike.
 *
 * @param everyone the ACLs of {@code User:*}
 */
public record Rights(boolean superUser, AclIndex own, AclIndex everyone) {
  public static final Rights NONE = new Rights(false, AclIndex.EMPTY, AclIndex.EMPTY);

  private static final int EVERYTHING = -1;

  /** A set of operations, in the layout of Kafka's authorized-operations fields. */
  public static int bits(Acl.Operation... operations) {
    int bits = 0;
    for (Acl.Operation operation : operations) {
      bits |= bit(operation);
    }
    return bits;
  }

  public static int bit(Acl.Operation operation) {
    return 1 << operation.getNumber();
  }

  public boolean allows(
      Acl.Operation operation, Acl.Resource resource, String name, InetAddress client) {
    return (operations(resource, name, client) & bit(operation)) != 0;
  }

  /** The {@link #bits} of all that is allowed on one resource. */
  public int operations(Acl.Resource resource, String name, InetAddress client) {
    if (superUser) {
      return EVERYTHING;
    }
    var verdict = new Verdict();
    own.forEachMatch(resource, name, client, verdict);
    everyone.forEachMatch(resource, name, client, verdict);
    return verdict.allowed & ~verdict.denied;
  }

  /** Whether there is any name on which the operation is allowed. */
  public boolean allowsSome(Acl.Operation operation, Acl.Resource resource, InetAddress client) {
    // No ACL has a NUL in its name, so the name tried stands for those that nothing singles out.
    return superUser
        || Stream.concat(own.acls().stream(), everyone.acls().stream())
            .filter(acl -> acl.getResource() == resource && !acl.getDeny())
            .map(acl -> coversMany(acl) ? acl.getName() + '\0' : acl.getName())
            .anyMatch(name -> allows(operation, resource, name, client));
  }

  /** Whether the only changes since then are ones that cannot take a right away. */
  public boolean onlyAddTo(Rights before) {
    return superUser
        || (!before.superUser
            && own.onlyAddsTo(before.own)
            && everyone.onlyAddsTo(before.everyone));
  }

  private static boolean coversMany(Acl acl) {
    return acl.getPrefixed() || acl.getName().equals(AclIndex.ANY_NAME);
  }

  /** Allowing one operation can imply another. Denying one never does. */
  private static final class Verdict implements Consumer<Acl> {
    private static final int IMPLY_DESCRIBE = bits(READ, WRITE, DELETE, ALTER);

    int allowed;
    int denied;

    @Override
    public void accept(Acl acl) {
      int named = acl.getOperation() == ALL ? EVERYTHING : bit(acl.getOperation());
      if (acl.getDeny()) {
        denied |= named;
        return;
      }
      allowed |= named;
      allowed |= (named & IMPLY_DESCRIBE) == 0 ? 0 : bit(DESCRIBE);
      allowed |= (named & bit(ALTER_CONFIGS)) == 0 ? 0 : bit(DESCRIBE_CONFIGS);
    }
  }
}
