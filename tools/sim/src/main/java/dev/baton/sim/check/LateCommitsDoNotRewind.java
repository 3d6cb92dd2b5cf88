package dev.baton.sim.check;

import static java.util.Objects.requireNonNull;

import dev.baton.sim.check.CommitsAreLinearizable.Register;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a client's commit is acknowledged, none that it had given up before sending it is read.
 *
 * <p>Linearizability does not say this. It lets a commit without an answer take effect at any later
 * time, as when a paused node wakes and reads it from a connection that its client has abandoned.
 */
public final class LateCommitsDoNotRewind {
  private static final class Commit {
    final Object client;
    final long sentAt;
    long givenUpAt = Long.MAX_VALUE;
    long acknowledgedAt = Long.MAX_VALUE;

    Commit(Object client, long sentAt) {
      this.client = client;
      this.sentAt = sentAt;
    }
  }

  private final Map<Register, Map<Long, Commit>> registers = new HashMap<>();
  private long moment;

  /** Marks the start of a read. */
  public long now() {
    return ++moment;
  }

  public void committing(Object client, Register register, long offset) {
    commits(register).put(offset, new Commit(client, now()));
  }

  /** The client got an error, or stopped waiting. */
  public void givenUp(Register register, long offset) {
    requireNonNull(commits(register).get(offset)).givenUpAt = now();
  }

  public void acknowledged(Register register, long offset) {
    requireNonNull(commits(register).get(offset)).acknowledgedAt = now();
  }

  public void read(Register register, long startedAt, long offset) {
    Commit read = commits(register).get(offset);
    if (read == null || read.givenUpAt == Long.MAX_VALUE) {
      return;
    }
    commits(register)
        .forEach(
            (laterOffset, later) ->
                Violation.unless(
                    !later.client.equals(read.client)
                        || later.sentAt < read.givenUpAt
                        || later.acknowledgedAt > startedAt,
                    this,
                    () ->
                        "%s went back from %d to %d, which its client had given up"
                            .formatted(register, laterOffset, offset)));
  }

  private Map<Long, Commit> commits(Register register) {
    return registers.computeIfAbsent(register, _ -> new HashMap<>());
  }
}
