package dev.baton.core.catalog;

import dev.baton.core.api.Access;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.BlockedUsers;
import dev.baton.core.proto.User;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The realm's users and ACLs, in a cluster that has {@link UserBlocks blocked} some users. */
record AccessWithBlocks(Access realm, BlockedUsers own, BlockedUsers inherited) implements Access {
  @Override
  public long version() {
    return realm.version() + own.getVersion() + inherited.getVersion();
  }

  @Override
  public Collection<User> users() {
    return realm.users();
  }

  @Override
  public @Nullable User user(String name) {
    return realm.user(name);
  }

  @Override
  public boolean isBlocked(String name) {
    return own.getNamesList().contains(name) || inherited.getNamesList().contains(name);
  }

  @Override
  public List<Acl> acls() {
    return realm.acls();
  }

  @Override
  public Rights rightsOf(String user) {
    return realm.rightsOf(user);
  }

  @Override
  public Access snapshot() {
    return new AccessWithBlocks(realm.snapshot(), own, inherited);
  }
}
