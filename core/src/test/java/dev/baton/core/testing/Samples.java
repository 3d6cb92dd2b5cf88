package dev.baton.core.testing;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Snapshot;
import java.util.List;

/** Short ways to write the values that tests need. */
public final class Samples {
  public static final String CLUSTER = "blue";
  public static final PartitionId PARTITION = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);
  public static final BatchSink NO_STORE = (_, _) -> {};

  private Samples() {}

  public static NodeInfo.Builder node(int id, String zone) {
    return NodeInfo.newBuilder()
        .setId(id)
        .setCluster(CLUSTER)
        .setZone(zone)
        .setHost("host" + id)
        .setPeerAddress("node" + id);
  }

  public static Member member(int node) {
    return Member.newBuilder().setNode(node).setDisk(100 + node).setIncarnation(200 + node).build();
  }

  public static Leg leg(long number, String cluster, List<Integer> nodes) {
    return Leg.newBuilder()
        .setNumber(number)
        .setCluster(cluster)
        .addAllMembers(nodes.stream().map(Samples::member).toList())
        .build();
  }

  /** A user's partition on nodes 1, 2 and 3, before its first entry. */
  public static Snapshot emptyPartition() {
    return Snapshot.newBuilder()
        .setRoute(Routes.first(PARTITION, leg(1, CLUSTER, List.of(1, 2, 3))))
        .setData(DataState.getDefaultInstance())
        .build();
  }

  public static Records.Builder records(String payload, int count) {
    ByteString bytes = ByteString.copyFromUtf8(payload);
    return Records.newBuilder()
        .setCount(count)
        .setPayload(bytes)
        .setChecksum(Digests.checksum(bytes));
  }

  /** An entry of the first leg that holds one record. */
  public static Entry entry(long term, String payload) {
    return Entry.newBuilder().setLeg(1).setTerm(term).setRecords(records(payload, 1)).build();
  }
}
