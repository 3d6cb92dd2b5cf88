package dev.baton.cli.comparison;

/** A cluster of one broker, and its super user if it wants a login. */
public record Target(String address, String user, String password) {
  public Target(String address) {
    this(address, "", "");
  }

  boolean hasLogin() {
    return !user.isEmpty();
  }
}
