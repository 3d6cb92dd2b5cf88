package dev.baton.kafka.listener;

import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One listener's own users for PLAIN, as each of Kafka's has them. Any thread may use it. */
public interface PlainUsers {
  /**
   * Nothing if the password is wrong. Otherwise the result says, quickly, whether it still holds.
   */
  Optional<BooleanSupplier> logIn(String user, String password);
}
