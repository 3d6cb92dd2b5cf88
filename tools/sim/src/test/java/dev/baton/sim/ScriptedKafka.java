package dev.baton.sim;

import dev.baton.core.api.Adopter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Adopter.KafkaSide.Findings;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaQuestion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** One node's link to a Kafka that answers only questions, and as its story says. */
final class ScriptedKafka implements Adopter.KafkaSide {
  Optional<KafkaAnswer> answer = Optional.of(KafkaAnswer.getDefaultInstance());
  boolean isCopied = true;
  List<Check> checks = List.of();

  @Override
  public void ask(KafkaQuestion question, Consumer<Optional<KafkaAnswer>> done) {
    done.accept(
        answer.filter(_ -> isCopied || question.getKind() == KafkaQuestion.Kind.TOPICS_EXIST));
  }

  @Override
  public boolean answers() {
    return answer.isPresent();
  }

  @Override
  public List<Integer> fencedNodes() {
    return List.of();
  }

  @Override
  public List<String> brokerAddresses() {
    return List.of();
  }

  @Override
  public Optional<String> whyNotCopied() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void survey(List<PartitionId> taken, Consumer<Findings> done) {
    done.accept(new Findings(checks, Map.of(), Map.of()));
  }

  @Override
  public void compare(
      PartitionId partition,
      long bytesPerSecond,
      BooleanSupplier isWanted,
      Consumer<Compared> done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void findLateGroup(Consumer<Optional<String>> done) {
    done.accept(Optional.empty());
  }

  @Override
  public Optional<String> whyNeeded() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, Long> digests() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<String> lateChange() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean listsOwnBrokers() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long bytesOf(PartitionId partition) {
    return 0;
  }

  @Override
  public Function<PartitionId, Optional<String>> obstacles() {
    return _ -> Optional.empty();
  }
}
