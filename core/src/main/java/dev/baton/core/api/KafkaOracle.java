package dev.baton.core.api;

import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaQuestion;
import java.util.Optional;
import java.util.function.Consumer;

/** Says what an adopted Kafka has now. Until it is retired, the catalog is only a copy of that. */
public interface KafkaOracle {
  /** For a node that has not connected to Kafka. */
  KafkaOracle NONE = (_, done) -> done.accept(Optional.empty());

  /** It answers on the protocol loop within seconds, with nothing if it cannot say yes. */
  void ask(KafkaQuestion question, Consumer<Optional<KafkaAnswer>> done);
}
