package dev.baton.faults.rig;

import java.nio.file.Path;
import java.util.Objects;

/** A node of a local realm, whether or not it runs. Each has a loopback address of its own. */
public record Node(String cluster, int id, Path data, String kafka, String peer, String admin) {
  public Path folder() {
    return Objects.requireNonNull(data.getParent());
  }

  String host() {
    return peer.substring(0, peer.indexOf(':'));
  }

  String peerPort() {
    return peer.substring(peer.indexOf(':') + 1);
  }

  @Override
  public String toString() {
    return Integer.toString(id);
  }
}
