package dev.baton.core.model;

import dev.baton.core.proto.Acl;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One principal's ACLs, by resource. It never changes, so a new object means new ACLs. */
public final class AclIndex {
  public static final AclIndex EMPTY = new AclIndex(List.of());

  static final String ANY_NAME = "*";

  private record Pattern(Acl.Resource resource, boolean prefixed, String name) {
    static Pattern of(Acl acl) {
      return new Pattern(acl.getResource(), acl.getPrefixed(), acl.getName());
    }
  }

  private record Entry(Acl acl, HostPattern hosts) {}

  private final List<Acl> acls;
  private final Map<Pattern, List<Entry>> entries = new HashMap<>();

  /** A name is looked up once for each length that a prefix has, not once for each ACL. */
  private final int[] prefixLengths;

  public AclIndex(Collection<Acl> acls) {
    this.acls = List.copyOf(acls);
    for (Acl acl : acls) {
      entries
          .computeIfAbsent(Pattern.of(acl), _ -> new ArrayList<>(2))
          .add(new Entry(acl, HostPattern.parse(acl.getHost())));
    }
    prefixLengths =
        acls.stream()
            .filter(Acl::getPrefixed)
            .mapToInt(acl -> acl.getName().length())
            .distinct()
            .toArray();
  }

  /** In the order in which they were added. */
  public List<Acl> acls() {
    return acls;
  }

  /** Whether it has all the permissions of the other, and no denial that the other lacks. */
  boolean onlyAddsTo(AclIndex before) {
    return equals(before)
        || (before.acls.stream().allMatch(acl -> acl.getDeny() || contains(acl))
            && acls.stream().allMatch(acl -> !acl.getDeny() || before.contains(acl)));
  }

  private boolean contains(Acl acl) {
    return entries.getOrDefault(Pattern.of(acl), List.of()).stream()
        .anyMatch(entry -> entry.acl().equals(acl));
  }

  void forEachMatch(Acl.Resource resource, String name, InetAddress client, Consumer<Acl> match) {
    visit(new Pattern(resource, false, name), client, match);
    visit(new Pattern(resource, false, ANY_NAME), client, match);
    for (int length : prefixLengths) {
      if (length <= name.length()) {
        visit(new Pattern(resource, true, name.substring(0, length)), client, match);
      }
    }
  }

  private void visit(Pattern pattern, InetAddress client, Consumer<Acl> match) {
    for (Entry entry : entries.getOrDefault(pattern, List.of())) {
      if (entry.hosts().matches(client)) {
        match.accept(entry.acl());
      }
    }
  }
}
