package dev.baton.core.api;

import dev.baton.core.model.Rights;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.User;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The realm's users and ACLs, as one copy of the catalog shows them. */
public interface Access {
  /** Rises whenever a user or an ACL changes. */
  long version();

  /** In the order of their names. */
  Collection<User> users();

  @Nullable User user(String name);

  /** Whether an operator has shut the user out of this node's cluster, whatever its rights. */
  default boolean isBlocked(String name) {
    return false;
  }

  List<Acl> acls();

  /** The user need not be one of the {@link #users}: not every login takes a password. */
  Rights rightsOf(String user);

  /** One that logs in by certificate or token may be known only from its ACLs. */
  default boolean knows(String name) {
    return user(name) != null || !rightsOf(name).own().acls().isEmpty();
  }

  /** A copy that never changes, and that any thread may read. */
  Access snapshot();
}
