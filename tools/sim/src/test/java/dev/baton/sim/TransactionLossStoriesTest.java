package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Losses;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalId;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Transactions under {@code recover} and {@code abandon}. The topic is on the new cluster, and its
 * coordinator on the old, so that each can be lost by itself. Records go by the order of sending.
 */
class TransactionLossStoriesTest extends OperatorStories {
  private static final TopicPartition OUTPUT = new TopicPartition("a", 0);

  private final TransactionalId id = new TransactionalId("billing");
  private TransactionLoss loss;
  private TransactionalProducer producer;

  @ParameterizedTest
  @EnumSource(names = {"JAVA_4", "JAVA_2"})
  void aTransactionThatHasLostAWriteCannotCommit(Library library) {
    begin(library, /* hold= */ false);
    run(Outcome.COMMIT);
    var backups = backUp(NEW);
    open();

    assertThat(recoverFrom(backups)).anyMatch(it -> it.contains("; transactions may be torn"));

    assertThat(end(Outcome.COMMIT)).isEqualTo(Errors.PRODUCER_FENCED);
    restart(library);
    run(Outcome.COMMIT);
    assertThat(committed()).containsExactly(0, 2);
  }

  @ParameterizedTest
  @EnumSource
  void aLostMarkerIsWrittenAgain(Outcome outcome) {
    begin(Library.JAVA_4, /* hold= */ false);
    open();
    var backups = backUp(NEW);
    assertThat(end(outcome)).isEqualTo(Errors.NONE);
    scenario.runFor(3_000);

    assertThat(recoverFrom(backups))
        .anyMatch(it -> it.endsWith("from offset 0 on these may be aborted: 'billing'"));

    assertThat(committed()).isEqualTo(outcome == Outcome.COMMIT ? List.of(0) : List.of());
  }

  @ParameterizedTest
  @CsvSource({"JAVA_4, COMMIT", "JAVA_2, COMMIT", "JAVA_4, ABORT", "JAVA_2, ABORT"})
  void evenIfItsProducerHasGoneOnSince(Library library, Outcome outcome) {
    begin(library, /* hold= */ false);
    run(Outcome.COMMIT);
    open();
    var backups = backUp(NEW);
    assertThat(end(outcome)).isEqualTo(Errors.NONE);
    List.of(Outcome.COMMIT, Outcome.ABORT, Outcome.COMMIT).forEach(this::run);
    restart(library);
    run(Outcome.COMMIT);
    scenario.runFor(3_000);

    recoverFrom(backups);
    loss.checks.recovered();

    assertThat(committed()).isEqualTo(outcome == Outcome.COMMIT ? List.of(0, 1) : List.of(0));
  }

  @Test
  void abortsAreFoundInStoresThatHaveLostTheirJournals() {
    begin(Library.JAVA_2, /* hold= */ false);
    run(Outcome.COMMIT);
    // More than the state lists, so readers must search for the first.
    for (int i = 0; i < 140; i++) {
      run(Outcome.ABORT);
    }
    run(Outcome.COMMIT);
    open();
    members().forEach(loss::flush);
    scenario.runFor(1_000);
    members().forEach(loss::loseJournal);

    recoverFrom(Map.of());

    restart(Library.JAVA_2);
    run(Outcome.COMMIT);
    assertThat(committed()).containsExactly(0, 141, 143);
  }

  @Test
  void aLaterCommitDoesNotCoverRecordsWhoseAbortNoStoreHolds() {
    begin(Library.JAVA_2, /* hold= */ false);
    run(Outcome.ABORT);
    for (Machine member : members()) {
      scenario.runUntil(
          "the marker", () -> member.process().store().firstMissing(partition, 0) > 1);
      member.process().run(() -> member.process().store().erase(partition, 1));
    }
    run(Outcome.COMMIT);
    scenario.runFor(500);
    members().forEach(loss::flush);
    scenario.runFor(1_000);
    members().forEach(loss::loseJournal);

    recoverFrom(Map.of());

    assertThat(committed()).containsExactly(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"JAVA_4", "JAVA_2"})
  void aCoordinatorThatHasGoneBackFencesItsProducers(Library library) {
    begin(library, /* hold= */ false);
    run(Outcome.COMMIT);
    var backups = backUp(OLD);
    run(Outcome.COMMIT);
    open();

    assertThat(recoverFrom(backups)).anyMatch(it -> it.endsWith("torn, such as 'billing'"));

    assertThat(end(Outcome.COMMIT)).isEqualTo(Errors.PRODUCER_FENCED);
    restart(library);
    run(Outcome.COMMIT);
    assertThat(committed()).containsExactly(0, 1, 3);
  }

  @Test
  void abandonAbortsWhatIsOpenOnTheLostCluster() {
    begin(Library.JAVA_4, /* hold= */ true);
    run(Outcome.COMMIT);
    open();
    scenario.runFor(1_000);

    assertThat(loss.abandon(NEW))
        .extracting(Losses.Loss::detail)
        .anyMatch(it -> it.endsWith("from offset 2 on these may be aborted: 'billing'"));

    assertThat(end(Outcome.COMMIT)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(committed()).containsExactly(0);
  }

  private void begin(Library library, boolean hold) {
    start(Layout.of(3, 4), 1, Realm::speakKafka);
    loss = new TransactionLoss(scenario, new Dice(1));
    partition = loss.kafka.createTopic(OUTPUT.topic(), 1, Map.of());
    List<String> topics = List.of(OUTPUT.topic());
    finish(start(new MoveRequest(OLD, NEW, topics, List.of(), 0, 0, 0, false, hold, List.of())));
    restart(library);
  }

  private void restart(Library library) {
    producer = new TransactionalProducer(loss.kafka.clients(), library, id, 600_000);
    assertThat(await(producer::init)).isEqualTo(Errors.NONE);
  }

  private void run(Outcome outcome) {
    open();
    assertThat(end(outcome)).isEqualTo(Errors.NONE);
  }

  private void open() {
    producer.begin();
    assertThat(await(done -> producer.send(OUTPUT, List.of(0), done))).isEqualTo(Errors.NONE);
  }

  private Errors end(Outcome outcome) {
    return await(done -> producer.end(outcome, done));
  }

  private Errors await(Consumer<Consumer<Errors>> call) {
    return loss.kafka.await("the producer's call", call);
  }

  private Map<Machine, MemoryDisk> backUp(String cluster) {
    scenario.runFor(1_000);
    var backups = new LinkedHashMap<Machine, MemoryDisk>();
    realm.cluster(cluster).forEach(it -> backups.put(it, it.drive().backup()));
    return backups;
  }

  /** Gives what the operator is told is at risk. */
  private List<String> recoverFrom(Map<Machine, MemoryDisk> backups) {
    backups.forEach(loss::restore);
    realm.heal();
    scenario.runFor(3_000);
    return scenario.recoverLostDisks().stream().map(RecoveryPlan.Partition::atRisk).toList();
  }

  private List<Integer> committed() {
    return loss.readAll(partition).stream().map(SentRecord::number).toList();
  }
}
