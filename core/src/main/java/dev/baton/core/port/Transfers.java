package dev.baton.core.port;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.proto.TransferRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches history from other nodes apart from the links. Live messages then never queue behind it,
 * and the protocol loop does not handle its bytes on their way.
 */
public interface Transfers {
  /**
   * Asks a node for consecutive batches.
   *
   * @param done called once, later, on the protocol loop: with batches that are lent for the call,
   *     or with null if the connection failed. A silent node may take long to fail.
   */
  void fetch(String peerAddress, TransferRequest request, Consumer<@Nullable PackedBatches> done);

  /**
   * Changes the rate of the paced answers that are on their way from this address, whose build must
   * support {@link dev.baton.core.model.FeatureLevel#LINK_LIMIT}.
   */
  void pace(String peerAddress, long bytesPerSecond);

  /** Fails the fetches from this address that are under way, as nobody waits for them any more. */
  void cancel(String peerAddress);
}
