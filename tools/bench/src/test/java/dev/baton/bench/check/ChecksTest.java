package dev.baton.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.check.Event.Acknowledged;
import dev.baton.bench.check.Event.Assigned;
import dev.baton.bench.check.Event.CommitAcknowledged;
import dev.baton.bench.check.Event.CommitAuditBegan;
import dev.baton.bench.check.Event.CommitAudited;
import dev.baton.bench.check.Event.CommitSent;
import dev.baton.bench.check.Event.EndAuditBegan;
import dev.baton.bench.check.Event.EndAudited;
import dev.baton.bench.check.Event.Finished;
import dev.baton.bench.check.Event.Read;
import dev.baton.bench.check.Violations.Violation;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/**
 * Every test starts from one sound record: a producer has sent messages 0 to 5, the first two are
 * acknowledged at offsets 0 and 1, and ann, of the group "g", has read and committed them.
 */
class ChecksTest {
  private static final int PARTITION = 7;
  private static final Reader ANN = new Reader("g", 0);
  private static final Reader BOB = new Reader("g", 1);
  private static final Reader OTHER = new Reader("other", 0);

  private final Violations violations = new Violations();
  private final Retention retention = new Retention(0);
  private final PartitionLedger ledger =
      new PartitionLedger(new TopicPartition("t", 0), PARTITION, violations, 0, retention);

  @BeforeEach
  void soundRecord() {
    for (int sent = 0; sent < 6; sent++) {
      ledger.nextMessage("key");
    }
    record(new Assigned(ANN), new Acknowledged(0, 0), read(ANN, 0, 0));
    record(read(ANN, 1, 1), new Acknowledged(1, 1));
    record(new CommitSent("g", 2), new CommitAcknowledged("g", 2));
    assertThat(broken()).isEmpty();
  }

  @Nested
  class Allowed {
    @Test
    void aSoundEnding() {
      record(new EndAuditBegan(), new EndAudited(2), new Finished("g"));
      record(new CommitAuditBegan("g"), new CommitAudited("g", 2));
      assertThat(broken()).isEmpty();
    }

    @Test
    void anUnacknowledgedMessageMayBeStoredOrNot() {
      record(read(ANN, 2, 3), new Finished("g"));
      assertThat(broken()).isEmpty();
    }

    @Test
    void aNewOwnerReadsAgainWhatWasNotCommitted() {
      record(read(ANN, 2, 2), read(ANN, 3, 3), new Assigned(BOB), read(BOB, 2, 2));
      assertThat(broken()).isEmpty();
    }

    @Test
    void anUnacknowledgedCommitMayHaveApplied() {
      record(read(ANN, 2, 2), new CommitSent("g", 3), new Assigned(BOB), read(BOB, 3, 3));
      record(new CommitAuditBegan("g"), new CommitAudited("g", 3));
      assertThat(broken()).isEmpty();
    }

    @Test
    void anAuditNeedNotSeeWhatHappensWhileItRuns() {
      record(new EndAuditBegan(), new CommitAuditBegan("g"));
      record(read(ANN, 2, 2), new CommitSent("g", 3), new CommitAcknowledged("g", 3));
      record(new EndAudited(2), new CommitAudited("g", 2));
      assertThat(broken()).isEmpty();
    }

    @Test
    void producersInterleaveFreely() {
      record(new Read(ANN, 2, new Stamp(PARTITION, 3, 1, 0)), read(ANN, 3, 2));
      assertThat(broken()).isEmpty();
    }
  }

  @Nested
  class Corrupted {
    @Test
    void aDamagedValue() {
      record(new Read(ANN, 2, null));
      assertThat(broken()).containsExactly("IntactPayloads");
    }

    @Test
    void aMessageThatNobodySent() {
      record(read(ANN, 2, 6));
      assertThat(broken()).containsExactly("NothingUnsent");
    }

    @Test
    void aMessageOfAnotherPartition() {
      record(new Read(ANN, 2, new Stamp(PARTITION + 1, 2, 0, 0)));
      assertThat(broken()).containsExactly("NothingUnsent");
    }

    @Test
    void twoReadersDisagreeOnAnOffset() {
      record(read(OTHER, 0, 0), read(OTHER, 1, 2));
      assertThat(broken()).containsExactly("OneValuePerOffset");
    }

    @Test
    void twoMessagesAreAcknowledgedAtOneOffset() {
      record(new Acknowledged(2, 0), new Finished("g"));
      assertThat(broken()).containsExactly("OneValuePerOffset", "AcknowledgedIsRead");
    }

    @Test
    void aRetryIsStoredTwice() {
      record(read(ANN, 2, 1));
      assertThat(broken()).containsExactly("NoDuplicates");
    }

    @Test
    void aMessageIsReadAwayFromItsAcknowledgedOffset() {
      record(read(ANN, 2, 2), new Acknowledged(2, 3), read(ANN, 3, 3), new Finished("g"));
      assertThat(broken())
          .containsExactly("NoDuplicates", "OneValuePerOffset", "AcknowledgedIsRead");
    }

    @Test
    void anOffsetIsMissing() {
      record(read(ANN, 3, 2));
      assertThat(broken()).containsExactly("NoGaps", "SteadyPositions");
    }

    @Test
    void aProducersMessagesAreSwapped() {
      record(read(ANN, 2, 3), read(ANN, 3, 2));
      assertThat(broken()).containsExactly("ProducerOrder");
    }

    @Test
    void anAcknowledgedMessageIsSkipped() {
      record(new Acknowledged(2, 2), read(ANN, 3, 3), new Finished("g"));
      assertThat(broken()).containsExactly("NoGaps", "SteadyPositions", "AcknowledgedIsRead");
    }

    @Test
    void oneGroupMissesWhatAnotherRead() {
      record(read(OTHER, 0, 0), new Finished("g"), new Finished("other"));
      assertThat(broken()).containsExactly("AcknowledgedIsRead", "GroupsReachTheEnd");
      assertThat(violations.list().getFirst().examples().getFirst().detail())
          .isEqualTo("t-0: other never read 1 messages acknowledged at offsets from 1 to 1");
    }

    @Test
    void anAcknowledgementHasNoOffset() {
      record(new Acknowledged(2, -1));
      assertThat(broken()).containsExactly("AcknowledgedIsRead");
    }

    @Test
    void aConsumerIsSilentlyReset() {
      record(read(ANN, 0, 0));
      assertThat(broken()).containsExactly("SteadyPositions");
    }

    @Test
    void aNewOwnerStartsBelowTheCommit() {
      record(new Assigned(BOB), read(BOB, 1, 1));
      assertThat(broken()).containsExactly("SteadyPositions");
    }

    @Test
    void aNewOwnerStartsAboveEveryCommit() {
      record(read(ANN, 2, 2), new Assigned(BOB), read(BOB, 3, 3));
      assertThat(broken()).containsExactly("SteadyPositions");
    }

    @Test
    void aCommitIsLost() {
      record(new CommitAuditBegan("g"), new CommitAudited("g", Event.NO_COMMIT));
      assertThat(broken()).containsExactly("CommitsKept");
    }

    @Test
    void aCommitIsRewound() {
      record(new CommitAuditBegan("g"), new CommitAudited("g", 1));
      assertThat(broken()).containsExactly("CommitsKept");
    }

    @Test
    void aCommitIsShownAndThenWithdrawn() {
      record(new CommitSent("g", 3), new CommitAuditBegan("g"), new CommitAudited("g", 3));
      record(new CommitAuditBegan("g"), new CommitAudited("g", 2));
      assertThat(broken()).containsExactly("CommitsKept");
    }

    @Test
    void aCommitIsInvented() {
      record(new CommitAuditBegan("g"), new CommitAudited("g", 3));
      assertThat(broken()).containsExactly("CommitsKept");
    }

    @Test
    void theEndIsBelowAnAcknowledgedMessage() {
      record(new EndAuditBegan(), new EndAudited(1));
      assertThat(broken()).containsExactly("EndNeverFalls");
    }

    @Test
    void theEndIsBelowAnEarlierAnswer() {
      record(new EndAuditBegan(), new EndAudited(4), new EndAuditBegan(), new EndAudited(3));
      assertThat(broken()).containsExactly("EndNeverFalls");
    }

    @Test
    void aGroupStallsBeforeTheEnd() {
      record(new EndAuditBegan(), new EndAudited(3), new Finished("g"));
      assertThat(broken()).containsExactly("GroupsReachTheEnd");
    }

    @Test
    void aFloodIsCountedButNotKept() {
      for (int offset = 2; offset < 102; offset++) {
        record(new Read(ANN, offset, null));
      }
      assertThat(violations.count()).isEqualTo(100);
      assertThat(violations.list().getFirst().examples()).hasSize(5);
    }
  }

  @Nested
  class WithRetention {
    private static final long RETENTION_MS = 600_000;

    /** Offset 2 is older than the retention, and offset 3 half as old. */
    @BeforeEach
    void twoMoreAreAcknowledged() {
      retention.set(RETENTION_MS, -1);
      ledger.acknowledged(2, 2, System.currentTimeMillis() - RETENTION_MS);
      ledger.acknowledged(3, 3, System.currentTimeMillis() - RETENTION_MS / 2);
    }

    @Test
    void oldRecordsMayExpire() {
      record(read(ANN, 2, 2), new Event.StartAudited(3), read(ANN, 3, 3), new Finished("g"));
      assertThat(broken()).isEmpty();
    }

    @Test
    void aYoungRecordThatIsDeletedIsLostEvenIfAllHaveReadIt() {
      record(read(ANN, 2, 2), read(ANN, 3, 3), new Event.StartAudited(4));
      assertThat(broken()).containsExactly("RetentionIsKept");
    }

    @Test
    void aGroupThatIsOvertakenIsNotTakenForLoss() {
      record(new Event.StartAudited(3), new Event.Reset(ANN, 2, 3), read(ANN, 3, 3));
      record(new Finished("g"));
      assertThat(broken()).containsExactly("ReadBeforeExpiry");
    }

    @Test
    void aLossBesideExpiredRecordsStillShows() {
      record(new Event.Reset(ANN, 2, 3), read(ANN, 4, 4), new Finished("g"));
      assertThat(broken()).contains("NoGaps", "AcknowledgedIsRead");
    }

    @Test
    void expiryExcusesOnlyAsManyScheduledMessagesAsItCanHaveTaken() {
      record(new Event.Accepted(4), new Event.Reset(ANN, 2, 5), new Finished("g"));
      assertThat(broken()).containsExactly("ReadBeforeExpiry");
      assertThat(ledger.lag("g")).isZero();

      record(new Event.Accepted(5), new Finished("g"));
      assertThat(broken()).contains("AcceptedIsRead");
    }

    @Test
    void anOffsetWithinTheLogIsNotOutOfRange() {
      record(new Event.Reset(ANN, 2, 0));
      assertThat(broken()).containsExactly("OutOfRangeIsTrue");
    }

    @Test
    void aLimitOnBytesMayDeleteAnything() {
      retention.set(RETENTION_MS, 1_000);
      record(new Event.StartAudited(4));
      assertThat(broken()).isEmpty();
    }
  }

  /** Messages 0 to 5 have the keys a, b, a, b, c and c, and lie at offsets 0 to 5. */
  @Nested
  class WithCompaction {
    private static final long TOMBSTONE_MS = 60_000;
    private final PartitionLedger table =
        new PartitionLedger(new TopicPartition("t", 1), PARTITION, violations, 0, retention);

    @BeforeEach
    void fill() {
      retention.setCompacted(TOMBSTONE_MS);
      for (String key : List.of("a", "b", "a", "b", "c", "c")) {
        int message = table.nextMessage(key);
        table.record(new Acknowledged(message, message));
      }
    }

    @Test
    void replacedValuesMayBeGone() {
      assertThat(brokenAfterReading(2, 3, 5)).isEmpty();
    }

    @Test
    void aKeysLatestValueMayNot() {
      assertThat(brokenAfterReading(0, 3, 5)).containsExactly("LatestIsRead");
    }

    @Test
    void norMayAYoungTombstone() {
      table.sentAsTombstone(3, System.currentTimeMillis());
      assertThat(brokenAfterReading(2, 5)).containsExactly("LatestIsRead");
    }

    @Test
    void anOldTombstoneMayGoWithItsValue() {
      table.sentAsTombstone(3, System.currentTimeMillis() - TOMBSTONE_MS);
      assertThat(brokenAfterReading(2, 5)).isEmpty();
    }

    @Test
    void butNotAlone() {
      table.sentAsTombstone(3, System.currentTimeMillis() - TOMBSTONE_MS);
      assertThat(brokenAfterReading(1, 2, 5)).containsExactly("LatestIsRead");
    }

    @Test
    void aReaderStillMayNotGoBack() {
      assertThat(brokenAfterReading(3, 2, 5)).containsExactly("SteadyPositions");
    }

    @Test
    void theOnlyRecordOfAKeyIsOwedThoughItsOffsetIsUnknown() {
      table.record(new Event.Accepted(table.nextMessage("d")));
      assertThat(brokenAfterReading(2, 3, 5)).containsExactly("LatestIsRead");
    }

    private List<String> brokenAfterReading(int... offsets) {
      for (int offset : offsets) {
        table.record(read(ANN, offset, offset));
      }
      table.record(new Finished("g"));
      return broken();
    }
  }

  private static Read read(Reader reader, long offset, int message) {
    return new Read(reader, offset, new Stamp(PARTITION, message, 0, 0));
  }

  private void record(Event... events) {
    List.of(events).forEach(ledger::record);
  }

  private List<String> broken() {
    return violations.list().stream().map(Violation::check).toList();
  }
}
