package dev.baton.core.model;

import java.math.BigInteger;
import java.net.InetAddress;

/** The clients to which an ACL applies: all, one IP address, or a CIDR range. */
public final class HostPattern {
  private static final HostPattern ANY = new HostPattern(0, 0, BigInteger.ZERO);

  private final int addressBytes;
  private final int ignoredBits;
  private final BigInteger network;

  private HostPattern(int addressBytes, int ignoredBits, BigInteger network) {
    this.addressBytes = addressBytes;
    this.ignoredBits = ignoredBits;
    this.network = network;
  }

  /** Throws {@link IllegalArgumentException} for anything else. Names are never looked up. */
  public static HostPattern parse(String text) {
    if (text.equals("*")) {
      return ANY;
    }
    // A scope names an interface, which only some nodes would have.
    if (!text.matches("[\\p{XDigit}:.]+(/\\d{1,3})?")) {
      throw new IllegalArgumentException("a host is *, an IP address or a CIDR range");
    }
    String[] parts = text.split("/", 2);
    byte[] address = InetAddress.ofLiteral(parts[0]).getAddress();
    int bits = address.length * Byte.SIZE;
    int ignoredBits = parts.length == 1 ? 0 : bits - Integer.parseInt(parts[1]);
    if (ignoredBits < 0) {
      throw new IllegalArgumentException("the address of this range has only " + bits + " bits");
    }
    return new HostPattern(address.length, ignoredBits, networkOf(address, ignoredBits));
  }

  public boolean matches(InetAddress client) {
    if (addressBytes == 0) {
      return true;
    }
    byte[] address = client.getAddress();
    return address.length == addressBytes && networkOf(address, ignoredBits).equals(network);
  }

  private static BigInteger networkOf(byte[] address, int ignoredBits) {
    return new BigInteger(1, address).shiftRight(ignoredBits);
  }
}
