package dev.baton.core.compaction;

import static java.util.Objects.requireNonNull;

import dev.baton.core.leg.Replica;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Compact;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a pass's selection on a second member, from its own copy and with its own key map. A swap
 * deletes the inputs everywhere, so one flipped bit in the leader could otherwise lose a key.
 */
final class Checker {
  private final Resources resources;
  private final Replica replica;
  private final Compact.Clean clean;
  private final Consumer<String> failed;
  private final Runnable turn = this::noteKeys;
  private @Nullable Selection selection;
  private @Nullable Runnable waiting;
  private boolean hasKeys;

  Checker(Resources resources, Replica replica, Compact.Clean clean, Consumer<String> failed) {
    this.resources = resources;
    this.replica = replica;
    this.clean = clean;
    this.failed = failed;
    resources.checking.await(turn);
  }

  /** Compares what it would keep of the inputs with what the store has of the offer. */
  void check(CleaningPass pass, Runnable passed) {
    if (!hasKeys) {
      waiting = () -> check(pass, passed);
      return;
    }
    Selection own = requireNonNull(selection);
    var inputs =
        new ArrayList<>(
            replica.state().data().chunksBetween(pass.getDoneTo(), pass.getOffer().getEndOffset()));
    var outputs = new ArrayList<>(pass.getOffer().getChunksList());
    inputs.removeIf(chunk -> own.keepsAllOf(chunk, clean) && outputs.remove(chunk));
    long listed = outputs.stream().mapToLong(Chunk::getRecords).sum();
    tally(
        inputs.iterator(),
        Cleaner.Tally.NONE,
        wanted ->
            tally(
                outputs.iterator(),
                Cleaner.Tally.NONE,
                offered -> {
                  if (!offered.equals(
                          new Cleaner.Tally(
                              listed, 0, wanted.fingerprint(), wanted.firstTombstone()))
                      || listed != wanted.kept()) {
                    disagree();
                    return;
                  }
                  if (pass.getOffer().getEndOffset() == clean.getEndOffset()) {
                    close();
                  }
                  passed.run();
                }));
  }

  void close() {
    if (selection != null) {
      selection.close();
    }
    resources.checking.leave(turn);
  }

  private void noteKeys() {
    selection = new Selection(resources, replica, failed);
    selection.noteKeys(
        clean.getEndOffset(),
        () -> {
          hasKeys = true;
          if (waiting != null) {
            waiting.run();
          }
        },
        _ ->
            failed.accept(
                "node " + resources.host.node() + " cannot map as many keys as the leader"));
  }

  private void tally(Iterator<Chunk> chunks, Cleaner.Tally before, Consumer<Cleaner.Tally> done) {
    if (chunks.hasNext()) {
      requireNonNull(selection)
          .tally(chunks.next(), clean, _ -> false, it -> tally(chunks, before.plus(it), done));
    } else {
      done.accept(before);
    }
  }

  private void disagree() {
    String cause =
        "node " + resources.host.node() + " would keep other records than the leader did";
    resources.host.observer().on(Observer.Event.COMPACTION_DISPUTED, replica.id());
    resources.host.observer().warn(replica.id() + ": " + cause + ", so nothing is removed");
    failed.accept(cause);
  }
}
