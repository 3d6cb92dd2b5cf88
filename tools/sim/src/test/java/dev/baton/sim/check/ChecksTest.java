package dev.baton.sim.check;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.CleanupPolicy.MIN_COMPACTION_LAG_MS;
import static dev.baton.sim.check.CommitsAreLinearizable.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Release;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Status;
import dev.baton.sim.check.CommitsAreLinearizable.Register;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Violation;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Each check accepts a history up to its last step, and refuses that one. */
class ChecksTest {
  private static final PartitionId PARTITION = new PartitionId(16, 0);
  private static final Register REGISTER = new Register("g", PARTITION);
  private static final Member NODE = Member.newBuilder().setNode(1).setIncarnation(1).build();
  private static final Member RESTARTED = NODE.toBuilder().setIncarnation(2).build();

  private long nowMs;
  private long retainedFrom;
  private final Checks checks = new Checks(() -> nowMs);

  @Test
  void twoEntriesAtOneIndex() {
    apply(1, Entry.newBuilder().setTerm(1));
    apply(1, Entry.newBuilder().setTerm(1));
    assertBreaks("OneEntryAtEachIndex", () -> apply(1, Entry.newBuilder().setTerm(2)));
  }

  @Test
  void anEntryPastTheSeal() {
    apply(1, Entry.newBuilder().setLeg(1).setSeal(Seal.getDefaultInstance()));
    apply(2, Entry.newBuilder().setLeg(2));
    assertBreaks("NothingAfterTheSeal", () -> apply(3, Entry.newBuilder().setLeg(1)));
  }

  @Test
  void twoIncarnationsLeadingOneTerm() {
    lead(NODE, 2);
    lead(RESTARTED, 3);
    assertBreaks("OneLeaderForEachTerm", () -> lead(RESTARTED, 2));
  }

  @Test
  void aBatchStoredTwice() {
    Sent batch = send(0);
    checks.placed(batch, 0);
    checks.placed(batch, 0);
    assertBreaks("OneDenseOrder", () -> checks.placed(batch, 2));
  }

  @Test
  void anAcknowledgedBatchReplacedByAnother() {
    checks.placed(send(0), 0);
    assertBreaks("OneDenseOrder", () -> read(1, stored(send(1), 1, 0)));
  }

  @Test
  void aGapInARead() {
    Batch first = stored(send(0), 0, 0);
    read(1, first);
    assertBreaks("OneDenseOrder", () -> read(0, first, stored(send(1), 3, 0)));
  }

  @Test
  void aBatchThatNobodySent() {
    Sent unsent = Sent.of(PARTITION, 1, 0, true, 2, 0, 1);
    assertBreaks("OneDenseOrder", () -> read(0, stored(unsent, 0, 0)));
  }

  @Test
  void batchesOutOfSequence() {
    checks.placed(send(1), 0);
    assertBreaks("SequenceOrder", () -> checks.placed(send(0), 2));
  }

  @Test
  void aRefusedBatchThatAppears() {
    Sent batch = Sent.of(PARTITION, 1, 0, false, 2, 0, 1);
    checks.refused(batch);
    assertBreaks("RefusedMeansAbsent", () -> checks.placed(batch, 0));
  }

  @Test
  void anEndBelowAnAcknowledgement() {
    checks.placed(send(0), 0);
    checks.ends.confirmed(PARTITION, 0, 0);
    assertBreaks(
        "EndNeverFalls", () -> checks.ends.confirmed(PARTITION, checks.ends.known(PARTITION), 1));
  }

  @Test
  void anEpochThatFallsInOneProcess() {
    checks.epochs.published(NODE, PARTITION, route(9, 3));
    checks.epochs.published(RESTARTED, PARTITION, route(5, 2));
    assertBreaks("EpochsNeverFall", () -> checks.epochs.published(NODE, PARTITION, route(5, 2)));
  }

  @Test
  void anEpochThatFallsAlongTheLog() {
    read(0, stored(send(0), 0, 5));
    assertBreaks("EpochsNeverFall", () -> read(2, stored(send(1), 2, 4)));
  }

  @Test
  void outOfRangeAboveTheTrim() {
    var outOfRange = new Reading(Status.OFFSET_OUT_OF_RANGE, List.of(), 0, 0);
    checks.placed(send(0), 4);
    checks.retention.trimAsked(PARTITION, 5);
    checks.read(PARTITION, 4, outOfRange);
    assertBreaks("RetentionIsKept", () -> checks.read(PARTITION, 5, outOfRange));
    assertBreaks("RetentionIsKept", () -> checks.startsAt(PARTITION, 6));
  }

  @Test
  void aBatchThatExpiresTooYoung() {
    checks.retention.limitAsked(PARTITION.topic(), TopicSetting.RETENTION_MS, 100);
    checks.placed(send(0), 0);
    nowMs++;
    checks.placed(send(1), 2);
    nowMs += 99;
    checks.startsAt(PARTITION, 2);
    assertBreaks("RetentionIsKept", () -> checks.startsAt(PARTITION, 4));
  }

  @Test
  void aBatchThatExpiresByALimitThatWasRaisedInTime() {
    checks.retention.limitAsked(PARTITION.topic(), TopicSetting.RETENTION_MS, 100).run();
    checks.placed(send(0), 0);
    nowMs += 99;
    checks.retention.limitAsked(PARTITION.topic(), TopicSetting.RETENTION_MS, -1).run();
    nowMs += 1_000;
    assertBreaks("RetentionIsKept", () -> checks.startsAt(PARTITION, 2));
  }

  @Test
  void aTrimThatLeavesTooFewBytes() {
    checks.retention.limitAsked(PARTITION.topic(), TopicSetting.RETENTION_BYTES, 1);
    checks.placed(send(0), 0);
    checks.placed(send(1), 2);
    checks.startsAt(PARTITION, 2);
    assertBreaks("RetentionIsKept", () -> checks.startsAt(PARTITION, 4));
  }

  @Test
  void aLookupThatPassesOverABatch() {
    Batch first = stored(send(0), 0, 0);
    var second = new Reading(Status.OK, List.of(stored(send(1), 2, 0)), 0, 4);
    checks.lookedUp(PARTITION, 0, 4, new Reading(Status.OK, List.of(first), 0, 4));
    assertBreaks("LookupsFindTheFirst", () -> checks.lookedUp(PARTITION, 0, 4, second));
  }

  @Test
  void aMessageDeliveredEarlyOrByAFalseClock() {
    Sent message = send(0);
    checks.scheduled(new Timed(message, 100));
    assertBreaks("NeverEarly", () -> read(0, stored(message, 0, 0)));
    lead(NODE, 0);
    checks.witnesses().forEach(witness -> witness.firing(NODE, PARTITION, 99, 99));
    assertBreaks("NeverEarly", () -> apply(1, deliver(message, 99)));
    assertBreaks("NeverEarly", () -> apply(2, deliver(message, 100)));
    checks.witnesses().forEach(witness -> witness.firing(NODE, PARTITION, 100, 100));
    apply(3, deliver(message, 100));
  }

  @Test
  void aMessageThatIsDueOnlyByTheTimeThatItIsDatedWith() {
    Sent message = send(0);
    checks.scheduled(new Timed(message, 100));
    lead(NODE, 0);
    checks.witnesses().forEach(witness -> witness.firing(NODE, PARTITION, 99, 100));
    assertBreaks("NeverEarly", () -> apply(1, deliver(message, 1_000_000)));
    checks.witnesses().forEach(witness -> witness.firing(NODE, PARTITION, 100, 100));
    assertBreaks("NeverEarly", () -> apply(2, deliver(message, 99)));
  }

  @Test
  void aMessageThatIsDueOnlyByOneWrongClock() {
    Sent message = send(0);
    checks.scheduled(new Timed(message, 100));
    lead(NODE, 0);
    checks.witnesses().forEach(witness -> witness.clockSet(1, 1));
    checks.witnesses().forEach(witness -> witness.firing(NODE, PARTITION, 100, 99));
    assertBreaks("NeverEarly", () -> apply(1, deliver(message, 100)));
    checks.witnesses().forEach(witness -> witness.clockSet(2, 1));
    checks.witnesses().forEach(witness -> witness.firing(NODE, PARTITION, 100, 99));
    apply(2, deliver(message, 100));
  }

  @Test
  void aMixedBatchAcknowledgedWithoutItsPlainRecords() {
    Sent rest = send(0);
    var timed = List.of(new Timed(send(1), 100));
    assertBreaks("AcknowledgedAppears", () -> checks.acknowledged(rest, timed, -1));
    store(stored(rest, 0, 0));
    checks.acknowledged(rest, timed, -1);
    assertThat(checks.schedule.owed(PARTITION, 100)).isEqualTo(timed);
  }

  @Test
  void aReleaseWhileAMemberHoldsAGarbledBatch() {
    lead(NODE.toBuilder().setNode(2).build(), 1);
    store(Garbling.garble(stored(send(0), 0, 0)));
    Leg next = Leg.newBuilder().setNumber(2).addMembers(NODE).build();
    apply(1, Entry.newBuilder().setLeg(1).setSeal(Seal.newBuilder().setNext(next)));
    assertBreaks(
        "ReleasedHistoryIsRight",
        () -> apply(2, Entry.newBuilder().setLeg(2).setRelease(Release.getDefaultInstance())));
  }

  @Test
  void aGarbledBatchCountsOnlyWhileItIsRetained() {
    store(Garbling.garble(stored(send(0), 0, 0)));
    store(Garbling.garble(stored(send(1), 2, 0)));

    retainedFrom = 4;
    letAnotherGo(1);
    retainedFrom = 2;
    assertBreaks("ReleasedHistoryIsRight", () -> letAnotherGo(2));
  }

  private void letAnotherGo(int leg) {
    Member other = NODE.toBuilder().setNode(2).build();
    checks.witnesses().forEach(witness -> witness.leading(other, PARTITION, leg + 1, 1));
    Leg next = Leg.newBuilder().setNumber(leg + 1).addMembers(NODE).build();
    apply(2L * leg, Entry.newBuilder().setLeg(leg).setSeal(Seal.newBuilder().setNext(next)));
    apply(
        2L * leg + 1, Entry.newBuilder().setLeg(leg + 1).setRelease(Release.getDefaultInstance()));
  }

  @Test
  void aLagFromBeforeCompactionHoldsIfTheRequestToReplaceItGotNoAnswer() {
    askForConfigs(Map.of(CLEANUP_POLICY, "delete", MIN_COMPACTION_LAG_MS, "200")).run();
    askForConfigs(Map.of(CLEANUP_POLICY, "compact", MIN_COMPACTION_LAG_MS, "3000"));
    assertThat(checks.compaction.leastAsked(PARTITION, MIN_COMPACTION_LAG_MS)).isEqualTo(3_000);

    askForConfigs(Map.of(CLEANUP_POLICY, "compact"));
    assertThat(checks.compaction.leastAsked(PARTITION, MIN_COMPACTION_LAG_MS)).isEqualTo(200);
  }

  private Runnable askForConfigs(Map<String, String> configs) {
    return checks.configAsked(PARTITION.topic(), configs);
  }

  @Test
  void theSecondSlowestClockIsHeardLateToo() {
    checks.clocks.clockSet(1, -60_000);
    assertThat(checks.clocks.backdatedMs()).isEqualTo(10_000);

    checks.clocks.clockSet(2, -11_000);
    assertThat(checks.clocks.backdatedMs()).isEqualTo(21_000);

    checks.clocks.clockSet(3, -59_000);
    assertThat(checks.clocks.backdatedMs()).isEqualTo(60_000);
  }

  @Test
  void soIsThatOfAStandInOnlyIfItHadTheBatch() {
    Batch batch = stored(send(0), 0, 0);
    Member standIn = NODE.toBuilder().setNode(2).build();
    store(Garbling.garble(batch));
    lendAndRelease(standIn, 1);

    checks.witnesses().forEach(witness -> witness.stored(standIn, PARTITION, batch, true));
    assertBreaks("ReleasedHistoryIsRight", () -> lendAndRelease(standIn, 3));
  }

  @Test
  void aSeatThatWasNotLentExcusesOnlyALoneStandIn() {
    store(Garbling.garble(stored(send(0), 0, 0)));
    seatAndRelease(1, 2);

    assertBreaks("ReleasedHistoryIsRight", () -> seatAndRelease(3, 2, 3));
  }

  private void seatAndRelease(int leg, int... standIns) {
    Leg.Builder away = Leg.newBuilder().setNumber(leg + 1);
    for (int node : standIns) {
      away.addMembers(NODE.toBuilder().setNode(node));
    }
    Leg back = Leg.newBuilder().setNumber(leg + 2).addMembers(NODE).build();
    int index = 2 * leg;
    apply(index, Entry.newBuilder().setLeg(leg).setSeal(Seal.newBuilder().setNext(away)));
    apply(index + 1, Entry.newBuilder().setLeg(leg + 1).setSeal(Seal.newBuilder().setNext(back)));
    apply(index + 2, Entry.newBuilder().setLeg(leg + 2).setRelease(Release.getDefaultInstance()));
  }

  @Test
  void foundDamageExcusesOnlyWhatItsPartitionThenHeld() {
    lead(NODE.toBuilder().setNode(2).build(), 1);
    findDamage(PARTITION);
    store(Garbling.garble(stored(send(0), 0, 0)));
    findDamage(new PartitionId(PARTITION.topic(), PARTITION.index() + 1));
    Leg next = Leg.newBuilder().setNumber(2).addMembers(NODE).build();
    apply(1, Entry.newBuilder().setLeg(1).setSeal(Seal.newBuilder().setNext(next)));
    assertBreaks(
        "ReleasedHistoryIsRight",
        () -> apply(2, Entry.newBuilder().setLeg(2).setRelease(Release.getDefaultInstance())));
  }

  private void findDamage(PartitionId in) {
    checks.witnesses().forEach(witness -> witness.on(NODE, Event.DAMAGE_FOUND, in));
  }

  private void lendAndRelease(Member standIn, int leg) {
    Leg lent = Leg.newBuilder().setNumber(leg + 1).addMembers(standIn).build();
    Leg back = Leg.newBuilder().setNumber(leg + 2).addMembers(NODE).build();
    var loan = Plan.newBuilder().setLends(true).setTarget(Routes.seats(lent));
    int index = 2 * leg;
    apply(index, Entry.newBuilder().setLeg(leg).setPlan(loan));
    apply(index + 1, Entry.newBuilder().setLeg(leg).setSeal(Seal.newBuilder().setNext(lent)));
    apply(index + 2, Entry.newBuilder().setLeg(leg + 1).setSeal(Seal.newBuilder().setNext(back)));
    apply(index + 3, Entry.newBuilder().setLeg(leg + 2).setRelease(Release.getDefaultInstance()));
  }

  @Test
  void notFoundForATopicThatNobodyDeleted() {
    checks.errors.deletionAsked(17);
    checks.errors.refused(new PartitionId(17, 0), Status.NOT_FOUND, "a read");
    assertBreaks(
        "ErrorsAreTrue", () -> checks.errors.refused(PARTITION, Status.NOT_FOUND, "a read"));
  }

  @Test
  void aWriteToADeletedTopic() {
    Sent early = send(0);
    checks.deletions.deleted(PARTITION.topic());
    checks.placed(early, 0);
    assertBreaks("DeletedStaysDeleted", () -> checks.placed(send(1), 2));
  }

  @Test
  void aProducerIdIssuedTwice() {
    checks.producerIds.issued(NODE, 7);
    assertBreaks("ProducerIdsNeverRepeat", () -> checks.producerIds.issued(NODE, 7));
    assertBreaks("ProducerIdsNeverRepeat", () -> checks.producerIds.issued(RESTARTED, 8));
  }

  @Test
  void aLostCommit() {
    long earlyRead = checks.commits.now();
    commit(1);
    checks.commits.read(REGISTER, earlyRead, NONE);
    assertBreaks("CommitsAreLinearizable", () -> fetch(NONE));
  }

  @Test
  void anUnacknowledgedCommitMayLandLateButNotTwice() {
    checks.commits.committing(REGISTER, 1);
    commit(2);
    fetch(1);
    commit(3);
    assertBreaks("CommitsAreLinearizable", () -> fetch(1));
  }

  private static Entry.Builder deliver(Sent message, long atMs) {
    var only = Deliver.Message.newBuilder().setBatch(stored(message, 0, 0));
    return Entry.newBuilder()
        .setLeg(1)
        .setDeliver(Deliver.newBuilder().setAppendTimeMs(atMs).addMessages(only));
  }

  private void store(Batch batch) {
    checks.witnesses().forEach(witness -> witness.stored(NODE, PARTITION, batch, true));
  }

  private void commit(long offset) {
    checks.commits.committing(REGISTER, offset);
    checks.commits.acknowledged(REGISTER, offset);
  }

  private void fetch(long offset) {
    checks.commits.read(REGISTER, checks.commits.now(), offset);
  }

  private void apply(long index, Entry.Builder entry) {
    if (entry.hasRelease()) {
      Chunk all = Chunk.newBuilder().setFirstOffset(retainedFrom).setEndOffset(100).build();
      checks.witnesses().forEach(it -> it.releasing(PARTITION, Map.of(PARTITION, List.of(all))));
    }
    checks.witnesses().forEach(witness -> witness.applied(NODE, PARTITION, index, entry.build()));
  }

  private void lead(Member leader, long term) {
    checks.witnesses().forEach(witness -> witness.leading(leader, PARTITION, 1, term));
  }

  private Sent send(int serial) {
    Sent batch = Sent.of(PARTITION, 1, serial, true, 2, 0, 1);
    checks.sent(batch);
    return batch;
  }

  private void read(long offset, Batch... batches) {
    checks.read(PARTITION, offset, new Reading(Status.OK, List.of(batches), 0, 0));
  }

  private static Batch stored(Sent batch, long offset, int epoch) {
    return Batch.newBuilder()
        .setBaseOffset(offset)
        .setCount(batch.count())
        .setLeaderEpoch(epoch)
        .setPayload(batch.payload())
        .build();
  }

  private static Route route(long version, int epoch) {
    return Route.newBuilder().setVersion(version).setLeaderEpoch(epoch).build();
  }

  private static void assertBreaks(String invariant, ThrowingCallable step) {
    assertThatThrownBy(step).isInstanceOf(Violation.class).hasMessageStartingWith(invariant + ":");
  }
}
