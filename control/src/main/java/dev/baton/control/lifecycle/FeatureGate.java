package dev.baton.control.lifecycle;

import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.List;

/**
 * Keeps from the rest of a node whatever its build is too old to read, and ends the node instead.
 *
 * <p>The catalog has the level, but a node may meet a newer entry of another partition first: in
 * its journal, or from a peer if its disk is blank. So such entries, and all envelopes, say their
 * level too.
 */
public final class FeatureGate {
  private final Host host;
  private final int supported;
  private boolean shut;

  public FeatureGate(Host host) {
    this.host = host;
    this.supported = host.directory().selfInfo().getMaxFeatureLevel();
  }

  public boolean isOpen() {
    return !shut;
  }

  public boolean admits(JournalRecord record) {
    List<Entry> entries =
        record.hasCheckpoint()
            ? record.getCheckpoint().getTailList()
            : record.getEntries().getEntriesList();
    for (Entry entry : entries) {
      require(entry.getFeatureLevel());
    }
    return isOpen();
  }

  public boolean admits(Envelope envelope) {
    NodeState sender = envelope.getNodeState();
    long realm = host.directory().nodeState().getRealmId();
    if (realm == 0 || realm == sender.getRealmId()) {
      require(sender.getFeatureLevel());
      if (envelope.hasHello() && isTooOld(envelope.getHello())) {
        if (sender.getStage() != NodeState.Stage.RETIRED) {
          refuseToJoin(envelope.getHello());
        }
        return false;
      }
    }
    return isOpen();
  }

  private boolean isTooOld(NodeInfo peer) {
    return peer.getMaxFeatureLevel() < Math.min(supported, FeatureLevel.OLDEST);
  }

  /**
   * Of two builds that cannot run together, the node that is starting gives way. One that has been
   * admitted only ignores the other, so that an old node started by mistake stops nobody. Nor does
   * a signpost, which keeps nothing.
   */
  private void refuseToJoin(NodeInfo peer) {
    NodeState own = host.directory().nodeState();
    if (own.getStage() == NodeState.Stage.STARTING && own.getFeatureLevel() < FeatureLevel.OLDEST) {
      shut("node " + peer.getId() + " is running, and " + FeatureLevel.BUILD_TOO_OLD);
    }
  }

  private void require(int level) {
    if (level > supported) {
      shut(FeatureLevel.tooOld(supported, level));
    }
  }

  private void shut(String reason) {
    if (!shut) {
      shut = true;
      host.observer().refused(reason);
    }
  }
}
