package dev.baton.cli.comparison;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * One seed's dealings with one broker. The same seed makes the same requests of each broker, but
 * for the ids that the broker itself gave out.
 */
final class Session {
  private static final short FIRST_PRODUCE_WITH_MESSAGES = 8;

  /** A request, the odd things in it, and its answer. */
  record Call(
      String place,
      ApiKeys api,
      short version,
      Set<String> cases,
      String request,
      Fields.Tree answer) {}

  private static final int ODDITY_ONE_IN = 14;

  private final int seed;
  private final Wire wire;
  private final Map<ApiKeys, ApiVersion> versions;
  private final Map<ApiKeys, Integer> turns = new EnumMap<>(ApiKeys.class);
  private final Fields fields = new Fields();
  private final Random random = new Random(0);
  private final List<Call> calls = new ArrayList<>();
  private final Set<String> cases = new TreeSet<>();
  private int step;
  private int callsInStep;

  Session(int seed, Wire wire, Map<ApiKeys, ApiVersion> versions) {
    this.seed = seed;
    this.wire = wire;
    this.versions = versions;
  }

  List<Call> calls() {
    return calls;
  }

  /** Each step draws afresh, so that one different answer does not change all later requests. */
  void beginStep(int number) {
    step = number;
    callsInStep = 0;
    random.setSeed(new Random(seed * 1_000_003L + number).nextLong());
  }

  /** Seeds run side by side, so each has topics and groups of its own. */
  String name(String stem) {
    return "s" + seed + "-" + stem;
  }

  boolean owns(String name) {
    return name != null && name.startsWith(name(""));
  }

  void alias(Object id, String alias) {
    fields.alias(id, alias);
  }

  /** The API's versions take turns. */
  short nextVersion(ApiKeys api) {
    ApiVersion range = versions.get(api);
    int turn = seed * 5 + turns.merge(api, 1, Integer::sum);
    return (short) (range.minVersion() + turn % (range.maxVersion() - range.minVersion() + 1));
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  boolean oneIn(int times) {
    return below(times) == 0;
  }

  <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** Whether to make the request odd in the named way. A request is odd in one way at most. */
  boolean odd(String name) {
    return oneIn(ODDITY_ONE_IN) && cases.isEmpty() && cases.add(name);
  }

  boolean isOdd() {
    return !cases.isEmpty();
  }

  /** Says that the request is odd in the named way. */
  void mark(String name) {
    cases.add(name);
  }

  <T extends ApiMessage> Optional<T> compare(ApiMessage request, short version, Class<T> type) {
    return compare(request, version, type, _ -> {});
  }

  /** Sends a request whose answer is compared, once {@code prepare} has seen or pruned it. */
  <T extends ApiMessage> Optional<T> compare(
      ApiMessage request, short version, Class<T> type, Consumer<T> prepare) {
    Optional<ApiMessage> first = send(request, version);
    Optional<T> answer =
        (first.filter(it -> asksForAFreshCopy(it, version)).isPresent()
                ? send(request, version)
                : first)
            .map(type::cast);
    answer.ifPresent(prepare);
    calls.add(
        new Call(
            "seed " + seed + ", step " + step + "." + callsInStep++,
            ApiKeys.forId(request.apiKey()),
            version,
            Set.copyOf(cases),
            request.toString(),
            answer.map(fields::of).orElse(Fields.Tree.leaf("closed"))));
    cases.clear();
    return answer;
  }

  /** A client would retry this. Left unsent, the batch would shift every later offset. */
  private static boolean asksForAFreshCopy(ApiMessage answer, short version) {
    return answer instanceof ProduceResponseData produced
        && !produced.responses().isEmpty()
        && produced.responses().stream()
            .flatMap(topic -> topic.partitionResponses().stream())
            .allMatch(
                it ->
                    it.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code()
                        && (version < FIRST_PRODUCE_WITH_MESSAGES
                            || String.valueOf(it.errorMessage()).endsWith("may be an old copy")));
  }

  /** Sends a request for the session's own use, at the highest version. */
  <T extends ApiMessage> T ask(ApiMessage request, Class<T> type) {
    short version = versions.get(ApiKeys.forId(request.apiKey())).maxVersion();
    return type.cast(send(request, version).orElseThrow());
  }

  void reconnect() {
    try {
      wire.reconnect();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<ApiMessage> send(ApiMessage request, short version) {
    try {
      return wire.call(request, version);
    } catch (IOException e) {
      throw new UncheckedIOException("Seed " + seed + ", v" + version + " of " + request, e);
    }
  }
}
