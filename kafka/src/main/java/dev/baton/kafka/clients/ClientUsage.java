package dev.baton.kafka.clients;

import static dev.baton.kafka.clients.ClientProfile.NEVER;

import dev.baton.core.proto.ClientRecord;
import java.util.Collections;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Which topics and group a connection uses, and how much. */
public final class ClientUsage {
  private static final int MAX_TOPICS = 256;
  private static final int NO_TOPIC = -1;

  /** Longer than a stock member's session, within which it must send a heartbeat. */
  private static final long MEMBERSHIP_MS = 60_000;

  /** A count over the last one or two windows. */
  private static final class Rate {
    private static final long WINDOW_MS = 10_000;

    private long sinceMs = NEVER;
    private long windowAtMs = NEVER;
    private long earlier;
    private long count;

    void add(long amount, long nowMs) {
      if (nowMs - windowAtMs >= WINDOW_MS) {
        boolean wasIdle = nowMs - windowAtMs >= 2 * WINDOW_MS;
        sinceMs = windowAtMs == NEVER ? nowMs : wasIdle ? nowMs - WINDOW_MS : windowAtMs;
        earlier = wasIdle ? 0 : count;
        windowAtMs = nowMs;
        count = 0;
      }
      count += amount;
    }

    float perSecond(long nowMs) {
      if (count + earlier > 0) {
        add(0, nowMs);
      }
      return (earlier + count) * 1000f / Math.max(nowMs - sinceMs, 1_000);
    }
  }

  private final Rate written = new Rate();
  private final Rate read = new Rate();
  private long wroteAtMs = NEVER;
  private long writeGapMs;
  private int lastTopic = NO_TOPIC;

  /** Null while it has used only one. */
  private @Nullable IntHashSet topics;

  /** Those that its client has asked about here, and may use on other connections. */
  private @Nullable IntHashSet lookedUp;

  private String group = "";
  private String memberId = "";
  private long heartbeatAtMs = NEVER;

  public void uses(int topic) {
    if (topic == lastTopic) {
      return;
    }
    if (topics == null && lastTopic != NO_TOPIC) {
      topics = new IntHashSet();
      topics.add(lastTopic);
    }
    if (topics != null && topics.size() < MAX_TOPICS) {
      topics.add(topic);
    }
    lastTopic = topic;
  }

  public void looksUp(int topic) {
    if (topic == lastTopic) {
      return;
    }
    if (lookedUp == null) {
      lookedUp = new IntHashSet();
    }
    if (lookedUp.size() < MAX_TOPICS) {
      lookedUp.add(topic);
    }
  }

  /** Whether it has used or looked up any of them, or more topics than are kept. */
  public boolean mayUseAny(IntHashSet wanted) {
    return wanted.contains(lastTopic) || mayHaveAny(topics, wanted) || mayHaveAny(lookedUp, wanted);
  }

  private static boolean mayHaveAny(@Nullable IntHashSet kept, IntHashSet wanted) {
    return kept != null && (kept.size() == MAX_TOPICS || !Collections.disjoint(wanted, kept));
  }

  /** False only if all the topics that it has used are known, and are others. */
  public boolean mayUse(int topic) {
    return topics == null
        ? lastTopic == topic || lastTopic == NO_TOPIC
        : topics.size() == MAX_TOPICS || topics.contains(topic);
  }

  public void wrote(int topic, int records, long nowMs) {
    uses(topic);
    written.add(records, nowMs);
    if (nowMs != wroteAtMs) {
      writeGapMs =
          wroteAtMs == NEVER ? 0 : Math.max(nowMs - wroteAtMs, writeGapMs - writeGapMs / 16);
      wroteAtMs = nowMs;
    }
  }

  /** About the longest of its last few dozen pauses between writes. */
  public long writeGapMs() {
    return writeGapMs;
  }

  public void read(int bytes, long nowMs) {
    read.add(bytes, nowMs);
  }

  /** It has sent a request that only a member of the group sends. */
  public void isMember(String group, String memberId, long nowMs) {
    this.group = group;
    this.memberId = memberId;
    heartbeatAtMs = nowMs;
  }

  /** It has left its group, or has been sent to another coordinator. */
  public void left() {
    heartbeatAtMs = NEVER;
  }

  boolean runsMember(long nowMs) {
    return nowMs - heartbeatAtMs < MEMBERSHIP_MS;
  }

  public String group() {
    return group;
  }

  public String memberId() {
    return memberId;
  }

  public void describe(ClientRecord.Builder record, long nowMs) {
    if (topics != null) {
      record.addAllTopics(topics).setMoreTopics(topics.size() == MAX_TOPICS);
    } else if (lastTopic != NO_TOPIC) {
      record.addTopics(lastTopic);
    }
    record
        .setGroup(KnownClient.printable(group))
        .setWrittenPerSecond(written.perSecond(nowMs))
        .setReadBytesPerSecond(read.perSecond(nowMs));
  }
}
