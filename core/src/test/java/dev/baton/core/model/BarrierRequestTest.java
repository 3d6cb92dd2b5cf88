package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.ConsumerStart;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Request;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BarrierRequestTest {
  /** What earlier releases send and expect. */
  private static final Map<BarrierRequest, String> WIRE =
      Map.ofEntries(
          Map.entry(BarrierRequest.Confirm.PLAIN, ""),
          Map.entry(new BarrierRequest.FindEpochEnd(0), "end_of_epoch: 0"),
          Map.entry(new BarrierRequest.RenewReadLease(3), "read_replica: 3"),
          Map.entry(
              new BarrierRequest.TrackConsumerStart(
                  ConsumerStart.newBuilder().setClient(7).build()),
              "consumer_start { client: 7 }"),
          Map.entry(new BarrierRequest.DescribeQuorum(), "with_quorum: true"),
          Map.entry(new BarrierRequest.AwaitTrimTurn(9), "before_trim_to: 9"),
          Map.entry(new BarrierRequest.CompareWithKafka(), "compares_with_kafka: true"),
          Map.entry(new BarrierRequest.ReadKafkaToEnd(), "reads_kafka_to_end: true"),
          Map.entry(
              new BarrierRequest.PromiseCommit(Commit.newBuilder().setGroup("g").build()),
              "pending_commit { group: 'g' }"),
          Map.entry(
              new BarrierRequest.ConfirmCopies(0), "confirms_copies: true copies_of_offset: 0"),
          Map.entry(new BarrierRequest.ExpectRetry(5, 0), "writer: 5 crossed_batch: 0"),
          Map.entry(
              new BarrierRequest.AwaitLastWrites(2), "behind_writes_at: 2 before_leaving: true"),
          Map.entry(
              new BarrierRequest.NoticeOfRejoin(2, "c", true),
              "behind_writes_at: 2 consumer: 'c' will_rejoin: true"),
          Map.entry(new BarrierRequest.AwaitEarlierWrites(2, 5), "behind_writes_at: 2 writer: 5"),
          Map.entry(
              new BarrierRequest.AwaitEarlierWrites(
                  2, 5, OptionalInt.of(0), OptionalInt.of(8), true, OptionalLong.of(9)),
              "behind_writes_at: 2 writer: 5 writer_epoch: 0 writer_request: 8 known_for_long: true"
                  + " writer_turned_at_ms: 9"));

  @Test
  void eachTravelsAsItAlwaysHas() throws Exception {
    for (var each : WIRE.entrySet()) {
      Request wire = barrier(each.getValue());

      assertThat(each.getKey().toRequest()).isEqualTo(wire);
      assertThat(BarrierRequest.of(wire)).isEqualTo(each.getKey());
    }
    assertThat(WIRE.keySet().stream().<Class<?>>map(Object::getClass))
        .containsAll(recordsOf(BarrierRequest.class).toList());
  }

  @Test
  void copiesWithoutAnOffsetAreOfAnUnknownOne() throws Exception {
    assertThat(BarrierRequest.of(barrier("confirms_copies: true")))
        .isEqualTo(new BarrierRequest.ConfirmCopies(-1));
  }

  @Test
  void oneOfALaterReleaseIsJustConfirmed() {
    var field = UnknownFieldSet.Field.newBuilder().addVarint(1).build();
    var later =
        Request.Barrier.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(99_999, field).build());

    assertThat(BarrierRequest.of(Request.newBuilder().setBarrier(later).build()))
        .isSameAs(BarrierRequest.Confirm.PLAIN);
  }

  @Test
  void aWriteIsNone() {
    assertThat(BarrierRequest.of(Requests.write(Entry.newBuilder()))).isNull();
  }

  private static Request barrier(String fields) throws TextFormat.ParseException {
    return TextFormat.parse("barrier { " + fields + " }", Request.class);
  }

  private static Stream<Class<?>> recordsOf(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(BarrierRequestTest::recordsOf);
  }
}
