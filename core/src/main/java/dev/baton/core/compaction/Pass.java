package dev.baton.core.compaction;

import static java.util.Objects.requireNonNull;

import dev.baton.core.leg.Replica;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.OfferReport;
import dev.baton.core.proto.Route;
import dev.baton.core.state.DataContent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A leader's steps in one pass.
 *
 * <pre>
 * wait for the node's key map, and note the window's keys; Cut a chunk if the map fills
 * Clean
 * repeat: rewrite some chunks, Offer, await the holders' reports, confirm the config, Swap
 * </pre>
 */
final class Pass {
  static final String OVERTAKEN = "its records or its members changed during the last pass";

  private final Resources resources;
  private final Compaction owner;
  private final Replica replica;
  private final Runnable turn = this::awaitRetention;
  private final Set<Integer> reported = new HashSet<>();
  private final Set<Integer> failed = new HashSet<>();

  /** Members with full disks, which count as having reported. */
  private final Set<Integer> excused = new HashSet<>();

  private int checker;

  /** As it was when the window was chosen. */
  private CleanupPolicy policy;

  private @Nullable Selection selection;
  private Compact.@Nullable Offer offer;
  private long offeredAtMs;
  private boolean hasBegun;

  /** From the proposal of Clean until the last Swap has committed. */
  private boolean isInLog;

  /** Whether Clean has committed. */
  private boolean isInState;

  private boolean ended;

  Pass(Resources resources, Compaction owner, Replica replica) {
    this.resources = resources;
    this.owner = owner;
    this.replica = replica;
    this.policy = owner.window().policy();
    resources.leading.await(turn);
  }

  /** False while other partitions have the node's key map, or retention has its turn. */
  boolean hasBegun() {
    return hasBegun;
  }

  /** Whether an entry of another kind, such as a Trim, has ended it. */
  boolean isOvertaken() {
    return isInState && replica.state().data().cleaned().pass() == null;
  }

  /** How long the present offer has waited to be swapped in, or zero. */
  long waitedMs() {
    return offer == null ? 0 : resources.host.scheduler().nowMs() - offeredAtMs;
  }

  /** What that offer waits for, in words. */
  String awaited() {
    List<Integer> nodes = Holders.awaited(replica.route(), reported::contains);
    return nodes.isEmpty()
        ? "its leader cannot confirm the topic's config with the catalog"
        : "nodes " + nodes + " have yet to copy or check the cleaned records";
  }

  /** A member that has restarted since its report ends the pass, by the renewal of the leg. */
  void onReport(Member from, OfferReport report) {
    Compact.Offer offered = offer;
    if (ended || offered == null || report.getFirstSlot() != offered.getFirstSlot()) {
      return;
    }
    Route route = replica.route();
    if (!Holders.awaited(route, reported::contains).contains(from.getNode())) {
      return;
    }
    if (!report.hasFailure() || (report.getKeepsInputs() && excuse(from.getNode()))) {
      reported.add(from.getNode());
      if (Holders.awaited(route, reported::contains).isEmpty()) {
        owner.whenConfigIsConfirmed(() -> swap(offered));
      }
    } else {
      failed.add(from.getNode());
      if (!Holders.awaited(route, node -> !failed.contains(node)).isEmpty()) {
        end(report.getFailure());
      }
    }
  }

  /** Frees the key map. With a cause, the pass has failed. */
  void end(@Nullable String cause) {
    if (!ended) {
      ended = true;
      closeSelection();
      if (isInLog) {
        // It frees the checker's map, and the slots that were filled.
        owner.propose(Compact.newBuilder().setStop(Compact.Stop.getDefaultInstance()), _ -> {});
      }
      owner.onPassEnded(cause);
    }
  }

  /** The others must be enough to take new records. */
  private boolean excuse(int member) {
    owner.onNoRoom(member);
    int members = replica.route().getLeg().getMembersCount();
    int others = members - excused.size() - 1;
    return owner.mayLeaveOut(member)
        && member != checker
        && others > members / 2
        && others >= owner.minInSyncReplicas()
        && excused.add(member);
  }

  private void awaitRetention() {
    owner.holdRetentionFor(this::begin);
  }

  private void begin() {
    hasBegun = true;
    Window window = owner.window();
    policy = window.policy();
    long end = window.end();
    long tombstonesBefore = window.tombstonesBefore();
    if (end == 0) {
      end(null);
      return;
    }
    selection = new Selection(resources, replica, this::end);
    selection.noteKeys(
        end,
        () -> clean(end, tombstonesBefore),
        parts -> {
          Runnable shorter = () -> cleanBefore(parts.getLast().getFirstOffset(), tombstonesBefore);
          if (parts.size() == 1) {
            shorter.run();
          } else {
            var cut = Compact.Cut.newBuilder().setFirstOffset(parts.getFirst().getFirstOffset());
            propose(Compact.newBuilder().setCut(cut.addAllParts(parts)), shorter);
          }
        });
  }

  /** A gap may lie before the offset. */
  private void cleanBefore(long offset, long tombstonesBefore) {
    List<Chunk> chunks = replica.state().data().chunksBetween(0, offset);
    clean(chunks.isEmpty() ? offset : chunks.getLast().getEndOffset(), tombstonesBefore);
  }

  private void clean(long end, long tombstonesBefore) {
    isInLog = true;
    var clean = Compact.Clean.newBuilder().setEndOffset(end).setTombstonesBefore(tombstonesBefore);
    checker = chooseChecker();
    propose(Compact.newBuilder().setClean(clean.setChecker(checker)), this::rewrite);
  }

  /** A lone member checks itself, with a second map. */
  private int chooseChecker() {
    int self = resources.host.node();
    List<Integer> others =
        Routes.nodes(replica.route().getLeg()).stream()
            .filter(it -> it != self && !owner.mayLeaveOut(it))
            .toList();
    return others.isEmpty() ? self : others.get(resources.host.random().nextInt(others.size()));
  }

  /** Only now that their reservation has committed are the slots this leader's alone. */
  private void rewrite() {
    DataContent data = replica.state().data();
    CleaningPass pass = data.cleaned().pass();
    isInState = true;
    if (pass == null) {
      isInLog = false;
      end(null);
      return;
    }
    var merging = new Merging(owner.retention(), data.crossings().sealOffset());
    new Rewriter(
            resources, replica, requireNonNull(selection), pass, merging, made -> offer(made, pass))
        .next();
  }

  private void offer(Compact.Offer made, CleaningPass pass) {
    if (made.getEndOffset() == pass.getClean().getEndOffset()) {
      closeSelection();
    }
    offer = made;
    offeredAtMs = resources.host.scheduler().nowMs();
    reported.clear();
    failed.clear();
    excused.clear();
    propose(Compact.newBuilder().setOffer(made), () -> {});
  }

  /** A leader that is cut off from the catalog may have cleaned by a policy that is gone. */
  private void swap(Compact.Offer offered) {
    if (!owner.window().policy().removesAllThat(policy)) {
      end(null);
      return;
    }
    propose(
        Compact.newBuilder()
            .setSwap(Compact.Swap.newBuilder().setFirstSlot(offered.getFirstSlot())),
        () -> {
          offer = null;
          owner.onSwapped(/* byAll= */ excused.isEmpty());
          rewrite();
        });
  }

  private void propose(Compact.Builder step, Runnable committed) {
    if (ended) {
      return;
    }
    owner.propose(
        step,
        reply -> {
          if (!Replies.isOk(reply)) {
            end(reply.getReason().isEmpty() ? OVERTAKEN : reply.getReason());
          } else if (!ended) {
            committed.run();
          }
        });
  }

  private void closeSelection() {
    if (selection != null) {
      selection.close();
    }
    resources.leading.leave(turn);
  }
}
