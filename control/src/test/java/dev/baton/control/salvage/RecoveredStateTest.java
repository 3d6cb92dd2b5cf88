package dev.baton.control.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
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
}
