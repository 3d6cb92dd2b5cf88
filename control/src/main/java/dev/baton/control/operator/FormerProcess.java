package dev.baton.control.operator;

import dev.baton.core.api.UnheardNode;
import dev.baton.core.proto.NodeInfo;
import java.util.Optional;
import java.util.regex.Pattern;

/** Where a node's former process may still run. Its present one proves only its own port free. */
final class FormerProcess {
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[\\d.]+|\\[?[0:]+:1]?");

  private FormerProcess() {}

  /** Nothing if the present process has taken its port over. */
  static Optional<UnheardNode> of(NodeInfo former, NodeInfo present) {
    String admin = former.getAdminAddress();
    if (!admin.equals(present.getAdminAddress())) {
      return Optional.of(
          new UnheardNode(
              former.getId(), admin, former.getPeerAddress(), present.getAdminAddress()));
    }
    // A loopback address, as the default is, is another port on each machine.
    String machine = hostOf(former.getPeerAddress());
    if (!LOOPBACK.matcher(hostOf(admin)).matches()
        || LOOPBACK.matcher(machine).matches()
        || machine.equals(hostOf(present.getPeerAddress()))) {
      return Optional.empty();
    }
    String there = machine + admin.substring(hostOf(admin).length());
    return Optional.of(new UnheardNode(former.getId(), there, former.getPeerAddress(), null));
  }

  private static String hostOf(String address) {
    return address.substring(0, Math.max(0, address.lastIndexOf(':')));
  }
}
