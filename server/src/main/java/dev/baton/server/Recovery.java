package dev.baton.server;

import dev.baton.control.node.Node;
import dev.baton.core.leg.LinkResets;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.Network;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.service.ProducerLimits;
import dev.baton.groups.Coordinators;
import dev.baton.kafka.memory.ProcessMemory;
import dev.baton.server.net.Address;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.storage.DamagedJournalException;
import dev.baton.storage.NodeStorage;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a node's core, as a new incarnation, from what its journal holds. */
record Recovery(
    NodeConfig config,
    NodeStorage storage,
    ProtocolLoop scheduler,
    Network network,
    Transfers transfers,
    Observer observer,
    Cleaner cleaner) {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Runs on the protocol loop. The core that it gives has yet to be started. */
  Node run() throws IOException {
    try {
      return replay();
    } catch (DamagedJournalException e) {
      LOG.error(
          "DATA LOST ON THIS DISK: {}. The node now has only what other replicas can give it.",
          e.getMessage());
      storage.resetJournal();
      return replay();
    }
  }

  private Node replay() throws IOException {
    long startMs = scheduler.nowMs();
    var entropy = new SecureRandom();
    Member self =
        Member.newBuilder()
            .setNode(config.nodeId())
            .setDisk(storage.diskId())
            .setIncarnation(entropy.nextLong(1, Long.MAX_VALUE))
            .build();
    var node =
        new Node(
            new Node.Config(
                self,
                info(),
                text(config.seeds()),
                text(config.link()),
                Math.min(config.checkpointBytes(), storage.maxCheckpointBytes()),
                config.scrubPeriodHours(),
                RelaySettings.DEFAULT,
                LinkResets.REPLICAS_PER_TURN,
                ProducerLimits.of(ProcessMemory.PLAN),
                ProcessMemory.PLAN.heapBytes()),
            new Node.Ports(
                scheduler,
                scheduler.startDataThreads(config.dataThreads()),
                new SplittableRandom(entropy.nextLong()),
                network,
                transfers,
                storage.journal(),
                storage.store(),
                storage.folder(),
                new Coordinators(Long.getLong("baton.sweepMs")),
                observer,
                cleaner));
    var heap = new ReplayHeap(node::recover);
    storage.replay(heap, heap::fits);
    Optional<String> objection = heap.objection();
    if (objection.isPresent()) {
      throw new IOException(objection.get());
    }
    heap.warnIfTight();
    storage.watchSpace(node::setDiskSpace);
    LOG.info(
        "Replayed {} bytes of journal in {} ms, as disk {} and incarnation {}",
        storage.journal().position() - storage.journal().startPosition(),
        scheduler.nowMs() - startMs,
        Long.toHexString(self.getDisk()),
        Long.toHexString(self.getIncarnation()));
    return node;
  }

  private NodeInfo info() {
    Build build = Build.current();
    return NodeInfo.newBuilder()
        .setId(config.nodeId())
        .setCluster(config.cluster())
        .setZone(config.zone())
        .setHost(config.host())
        .setKafkaAddress(config.kafka().advertise().toString())
        .addAllListeners(config.listeners().stream().map(ListenerConfig::info).toList())
        .setPeerAddress(config.peer().advertise().toString())
        .setAdminAddress(config.admin().advertise().toString())
        .setStore(config.store())
        .setBuild(build.id())
        .setMaxFeatureLevel(build.maxFeatureLevel())
        .build();
  }

  private static List<String> text(List<Address> addresses) {
    return addresses.stream().map(Address::toString).toList();
  }
}
