package dev.baton.kafka.admin;

import dev.baton.core.api.Broker;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The configs of one resource, under the names that clients use. Checks throw Kafka's errors. */
interface Configs {
  List<Config> describe();

  /** Those that can be set. */
  Set<String> names();

  /** Refuses any other name. */
  ConfigKey key(String name);

  /** Gives the new values as they are stored, or refuses a change that Baton would not honour. */
  Map<String, String> check(Map<String, String> set, List<String> unset);

  /** Runs on the protocol loop. */
  void store(
      Broker.Topics catalog, Map<String, String> set, List<String> unset, Consumer<Reply> done);
}
