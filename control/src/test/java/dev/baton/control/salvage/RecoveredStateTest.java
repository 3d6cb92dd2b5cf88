package dev.baton.control.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.TermHistory;
import dev.baton.core.testing.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveredStateTest {
  /** Otherwise new records would join the chunk, and verifying could not find the sealed ones. */
  @Test
  void theLastChunkIsClosedEvenIfNobodyKnowsTheLostMembers() {
    Route lost =
        Route.newBuilder()
            .setPartition(new PartitionId(PartitionId.FIRST_USER_TOPIC, 0).packed())
            .setLeg(Leg.newBuilder().setNumber(2).setCluster("lost"))
            .build();
    var data = DataState.newBuilder().setEndOffset(5).addChunks(Chunk.newBuilder().setEndOffset(5));
    var next = Leg.newBuilder().setCluster("heir").addMembers(Member.newBuilder().setNode(1));

    Snapshot salvaged =
        RecoveredState.of(
            new SurvivingLog(Snapshot.newBuilder().setRoute(lost).setData(data).build(), List.of()),
            StoreSurvey.Beyond.NOTHING,
            NextLeg.of(Inquiry.Salvage.newBuilder().setLost(lost).setNext(next)),
            BatchSink.NONE);

    assertThat(salvaged.getData().getChunksList()).singleElement().matches(Chunk::getClosed);
  }

  /** A replica stores whatever of its tail has the ballot that a snapshot names for that index. */
  @Test
  void theTermsVouchForWhatHadCommittedAndNotForTheTail() {
    Route lost =
        Route.newBuilder()
            .setPartition(new PartitionId(PartitionId.FIRST_USER_TOPIC, 0).packed())
            .setLeg(Leg.newBuilder().setNumber(2).setCluster("lost"))
            .build();
    Snapshot.Builder committed = RecoveredState.blank(lost).setIndex(5);
    committed.addTermsBuilder().setLeg(2).setTerm(3).setIndex(1);
    Entry tail =
        Entry.newBuilder().setLeg(2).setTerm(3).setRecords(Samples.records("a", 1)).build();
    var next =
        Leg.newBuilder()
            .setNumber(2 + RecoveryJumps.LEG)
            .setCluster("lost")
            .addMembers(Member.newBuilder().setNode(1));

    var terms =
        new TermHistory(
            RecoveredState.of(
                new SurvivingLog(committed.build(), List.of(tail)),
                StoreSurvey.Beyond.NOTHING,
                NextLeg.of(Inquiry.Salvage.newBuilder().setLost(lost).setNext(next)),
                BatchSink.NONE));

    assertThat(terms.at(5)).isEqualTo(new Ballot(2, 3));
    assertThat(terms.at(6)).isNotEqualTo(new Ballot(2, 3));
  }
}
