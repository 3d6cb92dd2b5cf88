package dev.baton.adopt.fence;

import dev.baton.core.proto.Acl;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds the ACLs whose pattern matches a topic, without a look at the others. */
final class TopicAcls {
  private final Map<String, List<Acl>> literal = new HashMap<>();
  private final Map<String, List<Acl>> prefixed = new HashMap<>();
  private final SortedSet<Integer> prefixLengths = new TreeSet<>();

  TopicAcls(Collection<Acl> acls) {
    for (Acl acl : acls) {
      if (acl.getResource() == Acl.Resource.TOPIC) {
        (acl.getPrefixed() ? prefixed : literal)
            .computeIfAbsent(acl.getName(), _ -> new ArrayList<>())
            .add(acl);
      }
    }
    prefixed.keySet().forEach(it -> prefixLengths.add(it.length()));
  }

  List<Acl> of(String topic) {
    var found = new ArrayList<>(literal.getOrDefault(topic, List.of()));
    found.addAll(literal.getOrDefault("*", List.of()));
    for (int length : prefixLengths.headSet(topic.length() + 1)) {
      found.addAll(prefixed.getOrDefault(topic.substring(0, length), List.of()));
    }
    return found;
  }
}
