package dev.baton.server.security;

import java.nio.file.Path;
import java.util.Set;

/**
 * A node's PEM files, and the ports that use them.
 *
 * @param certificate the node's own, followed by any intermediate ones
 * @param authorities those whose certificates other nodes may present
 */
public record TlsFiles(Path certificate, Path key, Path authorities, Set<Port> ports) {
  /** A node's ports. {@code KAFKA} is the default listener: the others name their protocols. */
  public enum Port {
    KAFKA,
    PEER,
    ADMIN
  }
}
