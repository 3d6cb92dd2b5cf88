package dev.baton.core.catalog;

import dev.baton.core.api.Catalog;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Trim;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes a {@code min.insync.replicas} above a majority bind, before the change is acknowledged.
 *
 * <p>Leaders read it from their own copies of the catalog, which may be cut off. So this node puts
 * the catalog's version in its state, which every envelope carries and every receiver takes over.
 * An entry on each partition then brings it to the journals of a quorum, and so to all later
 * leaders. One whose copy is older waits for every member.
 */
final class MinInSyncRaise {
  /** The copies that are within reach have the change by then, and so never have to doubt. */
  private static final long SPREAD_MS = 250;

  private static final long PATIENCE_MS = 10_000;

  /** An entry that changes nothing, and that every release can fold in. */
  private static final Request EMPTY_TRIM =
      Requests.write(Entry.newBuilder().setTrim(Trim.getDefaultInstance()));

  private final Host host;
  private final Calls calls;
  private final long deadlineMs;
  private final Consumer<Reply> done;

  MinInSyncRaise(Host host, Calls calls, Consumer<Reply> done) {
    this.host = host;
    this.calls = calls;
    this.deadlineMs = host.scheduler().nowMs() + PATIENCE_MS;
    this.done = done;
  }

  /**
   * The catalog shows the change by now. A repeat counts too, as its first try may have timed out.
   * Two is a majority of three.
   */
  static List<Topic> topicsRaisedBy(CatalogChange change, Catalog catalog) {
    Stream<Topic> touched;
    if (change.hasCreateTopic()) {
      touched = Stream.ofNullable(catalog.topic(change.getCreateTopic().getName()));
    } else if (isChangedBy(change.getConfigureTopic())) {
      touched = Stream.ofNullable(catalog.topic(change.getConfigureTopic().getTopic()));
    } else if (isChangedBy(change.getConfigureRealm())) {
      touched =
          catalog.topics().stream()
              .filter(topic -> !topic.containsConfigs(TopicSetting.MIN_INSYNC_REPLICAS));
    } else {
      return List.of();
    }
    return touched.filter(topic -> TopicSetting.minInSyncReplicas(topic) > 2).toList();
  }

  private static boolean isChangedBy(CatalogChange.Configure configure) {
    return configure.containsSet(TopicSetting.MIN_INSYNC_REPLICAS)
        || configure.getUnsetList().contains(TopicSetting.MIN_INSYNC_REPLICAS);
  }

  void bind(List<Topic> topics, long catalogVersion) {
    var partitions = new ArrayList<PartitionId>();
    for (Topic topic : topics) {
      for (int index = 0; index < topic.getFirstLegsCount(); index++) {
        partitions.add(new PartitionId(topic.getNumber(), index));
      }
    }
    host.scheduler()
        .after(
            SPREAD_MS,
            () -> {
              host.directory().noteMinInSyncVersion(catalogVersion);
              tell(partitions);
            });
  }

  private void tell(List<PartitionId> partitions) {
    var entries = new Gather();
    var untold = new ArrayList<PartitionId>();
    Slices.run(
        host.scheduler(),
        partitions.iterator(),
        partition ->
            calls.call(
                partition,
                EMPTY_TRIM,
                entries.part(
                    reply -> {
                      if (!Replies.isOk(reply) && reply.getStatus() != Status.NOT_FOUND) {
                        untold.add(partition);
                      }
                    })),
        () -> entries.then(() -> repeatOrEnd(untold)));
  }

  private void repeatOrEnd(List<PartitionId> untold) {
    if (untold.isEmpty()) {
      done.accept(Replies.OK);
    } else if (host.scheduler().nowMs() < deadlineMs) {
      host.scheduler().after(SPREAD_MS, () -> tell(untold));
    } else {
      done.accept(
          Replies.of(
              Status.OUTCOME_UNKNOWN,
              "the change is stored, but may not bind partition %d until its leader is within reach"
                  .formatted(untold.getFirst().index())));
    }
  }
}
