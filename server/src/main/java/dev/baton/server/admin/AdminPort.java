package dev.baton.server.admin;

import dev.baton.server.net.Address;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * One node's admin port.
 *
 * @param ip which address of the name is meant, if it has several
 */
public record AdminPort(Address name, @Nullable InetAddress ip) {
  /** The host to connect to, as a URL has it. */
  String host() {
    return ip == null ? name.host() : NetUtil.toAddressString(ip);
  }

  @Override
  public String toString() {
    return ip == null ? name.toString() : name + " at " + host();
  }
}
