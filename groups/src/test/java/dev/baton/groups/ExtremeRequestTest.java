package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded requests of every kind and version, filled from their schemas with extreme values. They
 * come local, forwarded and pipelined, across changes of coordinator and sweeps.
 */
final class ExtremeRequestTest extends RealmFixture {
  private static final List<Integer> NUMBERS =
      List.of(0, 0, 1, 1, 2, -1, -1, -2, 6_000, 45_000, Integer.MAX_VALUE, Integer.MIN_VALUE);
  private static final List<String> STRINGS =
      List.of(
          "",
          " ",
          "a",
          "b",
          "-",
          "consumer",
          "range",
          ".*",
          "\ufffd".repeat(10_922),
          "-".repeat(Short.MAX_VALUE));

  private final List<String> memberIds = new ArrayList<>(List.of("", "", "m"));
  private Random random;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyRequestIsAnsweredAndNoneSpoilsAListing(int seed) {
    random = new Random(seed);
    List<ApiKeys> keys = List.copyOf(GroupApi.supported().keySet());
    var answers = new ArrayList<CompletableFuture<ApiMessage>>();
    for (int round = 0; round < 300; round++) {
      var connection = new Connection(random.nextBoolean() ? realm.one : realm.two);
      for (int pipelined = 0; pipelined < 5; pipelined++) {
        ApiKeys key =
            random.nextInt(3) == 0
                ? any(List.of(ApiKeys.JOIN_GROUP, ApiKeys.CONSUMER_GROUP_HEARTBEAT))
                : any(keys);
        short version = (short) random.nextInt(key.oldestVersion(), key.latestVersion(false) + 1);
        answers.add(
            connection
                .send(request(key, version), version, ApiMessage.class)
                .whenComplete(
                    (answer, _) -> {
                      if (answer instanceof JoinGroupResponseData join) {
                        memberIds.add(join.memberId());
                      }
                    }));
      }
      realm.clock.advance(random.nextInt(3_000));
      if (round % 20 == 0) {
        shard.handOff(random.nextBoolean() ? realm.one : realm.two);
      }
    }
    shard.handOff(realm.one);
    realm.clock.advance(4 * GroupAdmin.SWEEP_INTERVAL_MS);

    assertThat(answers).allMatch(CompletableFuture::isDone);
    assertThat(client.ask(new ListGroupsRequestData(), ListGroupsResponseData.class).errorCode())
        .isZero();
  }

  private ApiMessage request(ApiKeys key, short version) {
    Struct struct = struct(key.messageType.requestSchemas()[version]);
    var bytes = ByteBuffer.allocate(struct.sizeOf());
    struct.writeTo(bytes);
    ApiMessage request = key.messageType.newRequest();
    request.read(new ByteBufferAccessor(bytes.flip()), version);
    return request;
  }

  private Struct struct(Schema schema) {
    var struct = new Struct(schema);
    for (var field : schema.fields()) {
      struct.set(field, value(field.def.name, field.def.type));
    }
    return struct;
  }

  private Object value(String name, Type type) {
    if (type.isNullable() && random.nextBoolean()) {
      return null;
    } else if (type instanceof Schema schema) {
      return struct(schema);
    } else if (type instanceof TaggedFields) {
      return new TreeMap<>();
    } else if (type.isArray()) {
      return Stream.generate(() -> value(name, type.arrayElementType().orElseThrow()))
          .limit(random.nextInt(3))
          .toArray();
    }
    return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
      case "STRING" -> random.nextInt(4) == 0 ? any(STRINGS) : usual(name);
      case "BYTES" ->
          ByteBuffer.wrap(
              random.nextBoolean()
                  ? new byte[random.nextInt(9)]
                  : Connection.joinRequest("").protocols().find("range").metadata());
      case "UUID" -> new Uuid(77, random.nextInt(15, 18));
      case "BOOLEAN" -> random.nextBoolean();
      case "INT8" -> (Object) any(NUMBERS).byteValue();
      case "INT16" -> (Object) any(NUMBERS).shortValue();
      case "INT64" -> (Object) any(NUMBERS).longValue();
      default ->
          name.equals("session_timeout_ms")
              ? any(List.of(-1, 6_000, 45_000, 45_000))
              : any(NUMBERS);
    };
  }

  private String usual(String name) {
    return switch (name) {
      case "group_id", "groups", "group_ids", "groups_names" -> GROUP;
      case "member_id" ->
          random.nextBoolean() ? any(memberIds) : any(List.of("", memberIds.getLast()));
      case "protocol_type" -> "consumer";
      case "server_assignor" -> "range";
      default -> TOPIC;
    };
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
