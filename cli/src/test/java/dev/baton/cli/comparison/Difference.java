package dev.baton.cli.comparison;

import dev.baton.cli.comparison.Fields.Tree;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** One field in which two answers to the same request differ. */
record Difference(Session.Call call, String path, String field, String baton, String kafka) {
  private static final Tree ABSENT = Tree.leaf("absent");
  private static final String ERROR = "errorCode";

  static List<Difference> between(Session.Call baton, Session.Call kafka) {
    var found = new ArrayList<Difference>();
    collect(baton, "", "answer", baton.answer(), kafka.answer(), found);
    return found;
  }

  /** The same for differences that probably have one cause. */
  String kind() {
    return call.api().name
        + " "
        + call.cases()
        + " "
        + field
        + (field.equals(ERROR) ? baton + kafka : "");
  }

  @Override
  public String toString() {
    return "%s v%d %s %s: Baton %.200s, Kafka %.200s%n    at %s: %.600s"
        .formatted(
            call.api().name,
            call.version(),
            call.cases(),
            path,
            baton,
            kafka,
            call.place(),
            call.request());
  }

  private static void collect(
      Session.Call call,
      String path,
      String field,
      Tree baton,
      Tree kafka,
      List<Difference> found) {
    if (!baton.value().equals(kafka.value())) {
      found.add(new Difference(call, path, field, baton.value(), kafka.value()));
      return;
    }
    var names = new TreeSet<>(baton.children().keySet());
    names.addAll(kafka.children().keySet());
    // Beside a different error, all else is bound to differ.
    if (!child(baton, ERROR).equals(child(kafka, ERROR))) {
      names.retainAll(List.of(ERROR));
    }
    for (String name : names) {
      boolean isElement = name.startsWith("[");
      String below = path + (isElement ? "" : ".") + name;
      collect(call, below, isElement ? field : name, child(baton, name), child(kafka, name), found);
    }
  }

  private static Tree child(Tree tree, String name) {
    return tree.children().getOrDefault(name, ABSENT);
  }
}
