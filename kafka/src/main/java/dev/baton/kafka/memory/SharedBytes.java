package dev.baton.kafka.memory;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Memory that all of a node's connections share. Any loop may use it. Those that find it full wait
 * in their loop's {@link Line}, which is woken when bytes come back.
 */
public final class SharedBytes {
  /** How far a loop's own count may run ahead of the shared one, either way. */
  static final int UNSHARED_BYTES = 64 << 10;

  /** Up to this part of the limit may be taken wherever there is any room. */
  private static final int OVERDRAFT_DIVISOR = 16;

  /** A waiter that goes before all others, once no more than so much is in use. */
  private record Claim(Line line, Runnable resume, long mostUsed) {}

  private final long limit;
  private final AtomicReference<@Nullable Claim> claim = new AtomicReference<>();
  private final AtomicLong used = new AtomicLong();
  private final AtomicInteger waiters = new AtomicInteger();
  private final List<Line> lines = new CopyOnWriteArrayList<>();

  SharedBytes(long limit) {
    this.limit = limit;
  }

  long used() {
    return used.get();
  }

  public boolean isFull() {
    return used.get() >= limit || claim.get() != null;
  }

  public boolean isAwaited() {
    return waiters.get() > 0 || claim.get() != null;
  }

  /** Any room will do, so that small requests cannot keep a large one out for ever. */
  public boolean take(int bytes) {
    if (used.getAndAdd(bytes) < limit) {
      return true;
    }
    add(-bytes);
    return false;
  }

  /** Takes bytes whatever the limit, or gives them back. */
  public void add(long bytes) {
    if (used.addAndGet(bytes) < limit && bytes < 0 && isAwaited()) {
      wakeWaiters();
    }
  }

  private void wakeWaiters() {
    Claim first = claim.get();
    if (first == null) {
      lines.forEach(Line::wake);
    } else if (used.get() <= first.mostUsed()) {
      first.line().wake();
    }
  }

  /** For that loop only. */
  public Line lineOf(Executor loop) {
    return lines.stream()
        .filter(line -> line.loop.equals(loop))
        .findAny()
        .orElseGet(() -> newLine(loop));
  }

  public Line newLine(Executor loop) {
    var line = new Line(loop);
    lines.add(line);
    return line;
  }

  /** One loop's part: mainly its waiters, each known by what resumes it. For that loop only. */
  public final class Line {
    private final Executor loop;
    private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private boolean headMayPass;
    private boolean claimantHasAsked;
    private long unshared;

    private Line(Executor loop) {
      this.loop = loop;
    }

    /**
     * As {@link SharedBytes#add}, but small changes are gathered, and mostly cancel out. Otherwise
     * each request would pull the shared count from another core, twice.
     */
    public void addRoughly(long bytes) {
      unshared += bytes;
      if (Math.abs(unshared) > UNSHARED_BYTES || (unshared < 0 && isAwaited())) {
        add(unshared);
        unshared = 0;
      }
    }

    /** Whether the caller would pass nobody. It is true once for a waiter that is being resumed. */
    public boolean claimFront() {
      boolean atFront = headMayPass || waiting.isEmpty();
      headMayPass = false;
      return atFront;
    }

    /**
     * Takes bytes in turn, or else has the caller resumed. Many wait until they fit, and keep all
     * others out meanwhile. Half of the limit counts as empty, as some bytes never wait.
     */
    public boolean takeOrJoin(int bytes, Runnable resume) {
      if (!isClaimant(resume)) {
        boolean hasTurn = claimFront() && !isFull();
        boolean few = bytes <= limit / OVERDRAFT_DIVISOR;
        if (hasTurn && few && take(bytes)) {
          return true;
        }
        long mostUsed = Math.max(limit - bytes, limit / 2);
        if (!hasTurn || few || !claim.compareAndSet(null, new Claim(this, resume, mostUsed))) {
          join(resume);
          return false;
        }
      }
      claimantHasAsked = true;
      if (used.get() > requireNonNull(claim.get()).mostUsed()) {
        return false;
      }
      used.addAndGet(bytes);
      leave(resume);
      return true;
    }

    private boolean isClaimant(Runnable resume) {
      Claim first = claim.get();
      return first != null && first.resume().equals(resume);
    }

    /** One that is already waiting keeps its place. */
    public void join(Runnable resume) {
      if (waiting.add(resume)) {
        waiters.incrementAndGet();
        // The last bytes may have come back just before the count rose.
        if (!isFull()) {
          wake();
        }
      }
    }

    public void leave(Runnable resume) {
      if (!waiting.isEmpty() && waiting.remove(resume)) {
        waiters.decrementAndGet();
      }
      if (isClaimant(resume)) {
        claim.set(null);
        if (isAwaited()) {
          wakeWaiters();
        }
      }
    }

    private void wake() {
      if (woken.compareAndSet(false, true)) {
        try {
          loop.execute(this::resumeWaiters);
        } catch (RejectedExecutionException stopping) {
          // Only a loop that has shut down refuses work, and then no client is left to serve.
        }
      }
    }

    private void resumeWaiters() {
      woken.set(false);
      Claim first = claim.get();
      if (first != null && first.line().equals(this)) {
        claimantHasAsked = false;
        first.resume().run();
        if (!claimantHasAsked) {
          // It now waits for something else, such as its client, and others must not wait for that.
          leave(first.resume());
        }
      }
      for (int left = waiting.size(); left > 0 && !waiting.isEmpty() && !isFull(); left--) {
        Runnable head = waiting.getFirst();
        leave(head);
        headMayPass = true;
        head.run();
        headMayPass = false;
      }
    }
  }
}
