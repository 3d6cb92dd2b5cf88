package dev.baton.cli.comparison;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;

/** Sends the same seeded requests to a Baton node and to a Kafka broker, and compares answers. */
public final class Comparison {
  private final Target baton;
  private final Target kafka;
  private final Map<ApiKeys, ApiVersion> versions = new EnumMap<>(ApiKeys.class);
  private final long startMs = System.currentTimeMillis();
  private final List<Difference> differences = new ArrayList<>();
  private final Set<String> sent = new TreeSet<>();
  private int compared;

  /** Kafka must have an authorizer exactly if Baton wants a login. */
  public Comparison(Target baton, Target kafka) throws IOException {
    this.baton = baton;
    this.kafka = kafka;
    try (var wire = new Wire(baton)) {
      var answer = wire.call(new ApiVersionsRequestData(), (short) 0).orElseThrow();
      for (ApiVersion range : ((ApiVersionsResponseData) answer).apiKeys()) {
        // Both advertise versions of Produce that Kafka has removed.
        ApiKeys api = ApiKeys.forId(range.apiKey());
        short min = api == ApiKeys.PRODUCE ? api.oldestVersion() : range.minVersion();
        versions.put(api, range.setMinVersion(min));
      }
    }
  }

  /** Runs the seeds side by side. Each may be used once on a broker. */
  public void run(int firstSeed, int seeds, int steps)
      throws InterruptedException, ExecutionException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var ours = new ArrayList<Future<List<Session.Call>>>();
      var theirs = new ArrayList<Future<List<Session.Call>>>();
      for (int i = 0; i < seeds; i++) {
        int seed = firstSeed + i;
        ours.add(threads.submit(() -> play(baton, seed, steps)));
        theirs.add(threads.submit(() -> play(kafka, seed, steps)));
      }
      for (int i = 0; i < seeds; i++) {
        compare(ours.get(i).get(), theirs.get(i).get());
      }
    }
  }

  public int compared() {
    return compared;
  }

  /** What Baton advertises, in the manual's form. */
  public Map<String, String> advertised() {
    var ranges = new TreeMap<String, String>();
    versions.forEach(
        (api, range) -> {
          String upTo = range.maxVersion() == range.minVersion() ? "" : "-" + range.maxVersion();
          ranges.put(api.name, range.minVersion() + upTo);
        });
    return ranges;
  }

  public List<String> versionsNeverSent() {
    var missed = new ArrayList<String>();
    versions.forEach(
        (api, range) -> {
          for (int version = range.minVersion(); version <= range.maxVersion(); version++) {
            missed.add(api.name + " v" + version);
          }
        });
    missed.removeAll(sent);
    return missed;
  }

  /** The first of each kind of difference that the manual does not allow. */
  public Collection<String> undocumented() {
    var allowances = Manual.allowances();
    var kinds = new LinkedHashMap<String, String>();
    for (Difference difference : differences) {
      if (allowances.stream().noneMatch(allowance -> allowance.covers(difference))) {
        kinds.putIfAbsent(difference.kind(), difference.toString());
      }
    }
    return kinds.values();
  }

  /** The manual's differences that did not occur. */
  public List<Manual.Allowance> unseen() {
    return Manual.allowances().stream()
        .filter(allowance -> differences.stream().noneMatch(allowance::covers))
        .toList();
  }

  private void compare(List<Session.Call> ours, List<Session.Call> theirs) {
    var byPlace = new LinkedHashMap<String, Session.Call>();
    theirs.forEach(call -> byPlace.put(call.place(), call));
    for (Session.Call call : ours) {
      Session.Call other = byPlace.get(call.place());
      if (other == null || other.api() != call.api() || other.version() != call.version()) {
        differences.add(new Difference(call, "", "request", "sent", "not sent"));
        return;
      }
      compared++;
      sent.add(call.api().name + " v" + call.version());
      differences.addAll(Difference.between(call, other));
    }
  }

  private List<Session.Call> play(Target target, int seed, int steps) throws IOException {
    try (var wire = new Wire(target)) {
      var session = new Session(seed, wire, versions);
      List<Runnable> repertoire = repertoire(session, new Topics(session, target.equals(kafka)));
      for (int step = 0; step < steps; step++) {
        session.beginStep(step);
        session.pick(repertoire).run();
      }
      return session.calls();
    }
  }

  /** A step that is listed twice is taken twice as often. */
  private List<Runnable> repertoire(Session session, Topics topics) {
    var cluster = new ClusterRequests(session, topics);
    var admin = new TopicRequests(session, topics);
    var configs = new ConfigRequests(session, topics);
    var writes = new ProduceRequests(session, topics, startMs);
    var reads = new ReadRequests(session, topics, startMs);
    var members = new MemberRequests(session, topics);
    var groups = new GroupRequests(session, topics, members);
    var access = new AccessRequests(session, topics, baton.hasLogin());
    var transactions = new TransactionRequests(session, topics, startMs);
    // Kafka makes its internal topics, and takes its block of producer ids, on first use.
    writes.newProducerId();
    groups.awaitCoordinator();
    transactions.awaitCoordinator();
    return List.of(
        cluster::apiVersions,
        cluster::metadata,
        cluster::metadata,
        cluster::describeCluster,
        cluster::describeLogDirs,
        cluster::alterReplicaLogDirs,
        cluster::describeQuorum,
        cluster::listConfigResources,
        cluster::findCoordinator,
        admin::create,
        admin::create,
        admin::grow,
        admin::reassign,
        admin::listReassignments,
        admin::elect,
        admin::describeProducers,
        admin::delete,
        configs::describe,
        configs::alterIncrementally,
        configs::replace,
        writes::initProducerId,
        writes::plain,
        writes::plain,
        writes::plain,
        writes::idempotent,
        writes::idempotent,
        writes::unusual,
        reads::fetch,
        reads::fetch,
        reads::fetch,
        reads::fetchInSession,
        reads::listOffsets,
        reads::listOffsets,
        reads::epochEnd,
        reads::deleteRecords,
        members::join,
        members::join,
        members::sync,
        members::heartbeat,
        members::leave,
        members::consumerHeartbeat,
        members::consumerHeartbeat,
        groups::commit,
        groups::commit,
        groups::commit,
        groups::fetchOffsets,
        groups::fetchOffsets,
        groups::deleteOffsets,
        groups::list,
        groups::describe,
        groups::describeConsumers,
        groups::delete,
        transactions::whole,
        access::createAcl,
        access::createAcl,
        access::describeAcls,
        access::deleteAcls,
        access::alterUser,
        access::describeUsers,
        access::alterQuota,
        access::describeQuotas,
        access::logIn);
  }
}
