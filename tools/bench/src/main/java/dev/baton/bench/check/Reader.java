package dev.baton.bench.check;

/** One consumer. A reader outside any group has a group name of its own. */
public record Reader(String group, int member) {
  @Override
  public String toString() {
    return "member " + member + " of " + group;
  }
}
