package dev.baton.server;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Gives the tests' JVM a name with two addresses, at the first of which nothing listens. */
public final class TestNames extends InetAddressResolverProvider {
  public static final String FIRST_IS_DOWN = "first-is-down.test";

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return host.equals(FIRST_IS_DOWN)
            ? Stream.of(
                InetAddress.getByAddress(host, new byte[] {127, 0, 0, 99}),
                InetAddress.getByAddress(host, new byte[] {127, 0, 0, 1}))
            : configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "test names";
  }
}
