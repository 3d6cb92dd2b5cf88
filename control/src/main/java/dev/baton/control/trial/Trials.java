package dev.baton.control.trial;

import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.port.DataFolder;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.proto.Trial;
import dev.baton.core.proto.TrialOrBuilder;
import dev.baton.core.proto.TrialResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the trials that plans ask of this node, and keeps the latest results for the status's time
 * left. Whoever asks for a trial of a link or the disk that is under way shares its result. See
 * journal/a-plan-that-measures.md.
 */
public final class Trials {
  /** Each watch keeps a few words for every partition that the node leads. */
  private static final int MAX_WATCHES = 8;

  /** A shorter watch could take one of a load's bursts for its rate. */
  private static final long LEAST_WATCH_MS = 2_000;

  /** Longer than a block of any network device that compresses. */
  private static final int PATTERN_BYTES = 64 << 10;

  private record Key(Trial.Part part, String farCluster) {}

  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Transfers transfers;
  private final DataFolder folder;
  private final Map<Key, TrialResult> results = new HashMap<>();
  private final Map<Key, List<Consumer<TrialResult>>> waiting = new HashMap<>();
  private byte @Nullable [] pattern;
  private int watches;

  public Trials(
      Host host, Replicas replicas, CatalogCopy catalog, Transfers transfers, DataFolder folder) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.transfers = transfers;
    this.folder = folder;
  }

  /** The load is watched for as long as the link is tried, one way after the other. */
  public static long durationMs(TrialOrBuilder trial) {
    long oneWayMs = LinkTrial.durationMs(trial.getRoundTripMs());
    if (trial.getPart() != Trial.Part.LOAD) {
      return oneWayMs;
    }
    return trial.getOneWay() ? Math.clamp(LEAST_WATCH_MS, oneWayMs, 2 * oneWayMs) : 2 * oneWayMs;
  }

  /** All that the latest trials for a move between these clusters have found. */
  public TrialResult latest(Move move) {
    var all = TrialResult.newBuilder();
    for (Trial.Part part :
        List.of(Trial.Part.LOAD, Trial.Part.LINK, Trial.Part.DISK, Trial.Part.NETWORK)) {
      all.mergeFrom(results.getOrDefault(keyOf(part, move), TrialResult.getDefaultInstance()));
    }
    return all.build();
  }

  public void run(Trial trial, Consumer<TrialResult> done) {
    Key key = keyOf(trial.getPart(), trial.getMove());
    switch (trial.getPart()) {
      case LOAD -> watchLoad(key, trial, done);
      case LINK -> share(key, done, end -> tryLink(key.farCluster(), trial, end));
      case NETWORK -> share(key, done, this::tryNetwork);
      case DISK -> share(key, done, this::tryDisk);
      case UNRECOGNIZED -> done.accept(TrialResult.getDefaultInstance());
    }
  }

  /** Answers another node's trial of the link. */
  public void fill(TransferRequest request, PackedBatches answer) {
    if (pattern == null) {
      pattern = new byte[PATTERN_BYTES];
      host.random().nextBytes(pattern);
    }
    answer.fill(pattern, request.getMaxBytes());
  }

  private Key keyOf(Trial.Part part, Move move) {
    String far = host.cluster().equals(move.getTo()) ? move.getFrom() : move.getTo();
    return new Key(part, part == Trial.Part.LOAD || part == Trial.Part.LINK ? far : "");
  }

  private void share(
      Key key, Consumer<TrialResult> done, Consumer<Consumer<TrialResult.Builder>> trial) {
    List<Consumer<TrialResult>> askers = waiting.computeIfAbsent(key, _ -> new ArrayList<>());
    askers.add(done);
    if (askers.size() == 1) {
      trial.accept(
          found -> {
            waiting.remove(key);
            results.put(key, found.build());
            askers.forEach(asker -> asker.accept(found.build()));
          });
    }
  }

  private void tryLink(String far, Trial trial, Consumer<TrialResult.Builder> done) {
    long limit = trial.getMove().getLinkBytesPerSecond();
    new LinkTrial(host, transfers, sendersIn(far), trial.getRoundTripMs(), limit).run(done);
  }

  private void tryNetwork(Consumer<TrialResult.Builder> done) {
    new LinkTrial(host, transfers, sendersIn(host.cluster()), 0, 0)
        .run(found -> done.accept(TrialResult.newBuilder().setNetworkRate(found.getLinkRate())));
  }

  private List<NodeInfo> sendersIn(String cluster) {
    return host.directory().nodesOf(cluster).stream()
        .filter(node -> node.getId() != host.node() && host.directory().isUp(node.getId()))
        .filter(node -> node.getMaxFeatureLevel() >= FeatureLevel.TRIALS)
        .toList();
  }

  private void tryDisk(Consumer<TrialResult.Builder> done) {
    NodeState state = host.directory().nodeState();
    if (state.getDiskFilling() || state.getDiskLow() || state.getDiskFull()) {
      done.accept(TrialResult.newBuilder());
    } else {
      LongConsumer found = rate -> done.accept(TrialResult.newBuilder().setDiskRate(rate));
      new DiskTrial(host.scheduler(), folder, found).step();
    }
  }

  private void watchLoad(Key key, Trial trial, Consumer<TrialResult> done) {
    if (watches == MAX_WATCHES) {
      done.accept(TrialResult.getDefaultInstance());
      return;
    }
    watches++;
    var scope = new MoveScope(trial.getMove());
    new LoadTrial(host)
        .run(
            replicas,
            replica -> {
              Topic topic = catalog.topic(replica.id().topic());
              return topic != null
                  && scope.isToTake(new Survey.Item(replica.id(), topic, replica.route()));
            },
            durationMs(trial),
            found -> {
              watches--;
              results.put(key, found.build());
              done.accept(found.build());
            });
  }
}
