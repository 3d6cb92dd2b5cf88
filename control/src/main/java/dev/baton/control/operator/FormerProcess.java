package dev.baton.control.operator;

import dev.baton.core.proto.NodeInfo;
import java.util.Optional;
import java.util.regex.Pattern;

/** Where a node's former process may still run. Its present one proves only its own port free. */
final class FormerProcess {
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[\\d.]+|\\[?[0:]+:1]?");

  private FormerProcess() {}

  /** Its admin address is the one to try. Nothing if the present process has taken that over. */
  static Optional<NodeInfo> of(NodeInfo former, NodeInfo present) {
    String admin = former.getAdminAddress();
    if (!admin.equals(present.getAdminAddress())) {
      return Optional.of(former);
    }
    // A loopback address, as the default is, is another port on each machine.
    String machine = hostOf(former.getPeerAddress());
    if (!LOOPBACK.matcher(hostOf(admin)).matches()
        || LOOPBACK.matcher(machine).matches()
        || machine.equals(hostOf(present.getPeerAddress()))) {
      return Optional.empty();
    }
    String there = machine + admin.substring(hostOf(admin).length());
    return Optional.of(former.toBuilder().setAdminAddress(there).build());
  }

  private static String hostOf(String address) {
    return address.substring(0, Math.max(0, address.lastIndexOf(':')));
  }
}
