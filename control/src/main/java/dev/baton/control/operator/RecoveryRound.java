package dev.baton.control.operator;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Carries out one round of {@code recover} or {@code abandon}. Those decide what is lost and how it
 * goes on, and take these steps in this order:
 *
 * <pre>
 * claim           no other round can act from now on
 * survey          every survivor says what it holds
 * abortUndecided  no transaction can commit without the writes that are about to be given up
 * restart         the node with the best copy starts the next leg
 * writeOff        the leader gives up the history that no disk holds
 * </pre>
 */
final class RecoveryRound {
  private final Host host;

  private final Calls calls;
  private final Inquiries inquiries;
  private final Inquiry.Round id;
  private final Map<String, Placer> placers = new HashMap<>();

  /**
   * @param acts false for a dry run, which only surveys
   */
  RecoveryRound(Host host, Calls calls, Inquiries inquiries, boolean acts) {
    this.host = host;

    this.calls = calls;
    this.inquiries = inquiries;
    this.id = HoldingsPoll.newRound(host, acts);
  }

  /** Its claim voids this one's orders. */
  RecoveryRound next() {
    return new RecoveryRound(host, calls, inquiries, acts());
  }

  Inquiry.Round id() {
    return id;
  }

  boolean acts() {
    return id.getId() != 0;
  }

  /** It counts the seats that it has given out in this round. */
  Placer placer(String cluster) {
    return placers.computeIfAbsent(cluster, _ -> new Placer(cluster, host.directory()));
  }

  void claim(List<Integer> survivors, Runnable next, Consumer<Reply> failed) {
    if (acts()) {
      new HoldingsPoll(host, inquiries, survivors).claim(id, Replies.then(_ -> next.run(), failed));
    } else {
      next.run();
    }
  }

  /**
   * @param veto looks at the answers first, whoever has given them
   */
  void survey(
      List<Integer> survivors,
      Function<List<Holdings>, Reply> veto,
      Consumer<Inventory> done,
      Consumer<Reply> failed) {
    new HoldingsPoll(host, inquiries, survivors).take(id, veto, done, failed);
  }

  /** Those that have yet to take the catalog's new leg, without which they can start no other. */
  List<Integer> withoutCatalog(List<Integer> survivors) {
    return survivors.stream()
        .filter(node -> host.directory().participant(node, PartitionId.CATALOG) == null)
        .toList();
  }

  /** The group shards that are not lost. Those that are abort everything once they are rebuilt. */
  List<PartitionId> coordinators(List<Survey.Item> all, List<PartitionId> lost) {
    return all.stream()
        .map(Survey.Item::id)
        .filter(it -> it.topic() == PartitionId.GROUPS_TOPIC && !lost.contains(it))
        .toList();
  }

  /**
   * @param done told whether all the coordinators have aborted what is undecided in the partitions
   */
  void abortUndecided(
      List<PartitionId> coordinators, Collection<PartitionId> partitions, Consumer<Boolean> done) {
    var loss = Request.Loss.newBuilder();
    partitions.stream()
        .filter(it -> it.isData() || it.topic() == PartitionId.GROUPS_TOPIC)
        .forEach(it -> loss.addPartitions(it.packed()));
    Request request = Request.newBuilder().setLoss(loss).build();
    var answers = new Gather();
    var outcomes = new HashSet<Boolean>();
    if (loss.getPartitionsCount() > 0) {
      for (PartitionId shard : coordinators) {
        calls.call(shard, request, answers.part(reply -> outcomes.add(Replies.isOk(reply))));
      }
    }
    answers.then(() -> done.accept(!outcomes.contains(false)));
  }

  /**
   * @param erasers they get the order first, and must all have erased what lies beyond the copy
   * @param done told whether the chosen node has started the partition again
   */
  void restart(
      PartitionId partition,
      Inquiry.Builder order,
      List<Integer> erasers,
      int chosen,
      Consumer<Boolean> done) {
    send(
        erasers,
        partition,
        order,
        erased -> {
          if (erased) {
            send(List.of(chosen), partition, order, done);
          } else {
            done.accept(false);
          }
        });
  }

  void writeOff(IncompleteHistory history, Consumer<WriteOffs.Outcome> done) {
    new WriteOffs(inquiries).send(history, done);
  }

  private void send(
      List<Integer> nodes, PartitionId partition, Inquiry.Builder order, Consumer<Boolean> done) {
    inquiries.poll(
        nodes,
        partition,
        order,
        HoldingsPoll.PATIENCE_MS,
        findings ->
            done.accept(
                findings.values().stream().filter(Finding::getComplied).count() == nodes.size()));
  }
}
