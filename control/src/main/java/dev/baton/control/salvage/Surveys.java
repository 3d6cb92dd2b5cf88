package dev.baton.control.salvage;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what all stores hold beyond the best log. It only describes that: the members then copy it.
 */
final class Surveys {
  /** Each has a read of a megabyte under way. */
  private static final int MAX_AT_ONCE = 16;

  /** A node that has restarted may be on another disk. */
  private record Question(SurvivingLog log, Set<Member> holders) {}

  private record Outcome(Question asked, SurvivingLog sound, StoreSurvey.Beyond beyond) {}

  private final Host host;
  private final SequencedMap<PartitionId, Runnable> waiting = new LinkedHashMap<>();
  private final Set<PartitionId> reading = new HashSet<>();

  /** Reading a large store outlasts the round that asked, so a later one finds the result here. */
  private final Map<PartitionId, Outcome> outcomes = new HashMap<>();

  Surveys(Host host) {
    this.host = host;
  }

  /** There is no answer while an earlier survey reads, or if a holder is out of reach. */
  void survey(
      PartitionId partition,
      SurvivingLog log,
      List<Integer> holders,
      Salvager.Asker asker,
      BiConsumer<SurvivingLog, StoreSurvey.Beyond> done) {
    var question =
        new Question(
            log,
            holders.stream()
                .flatMap(it -> Stream.ofNullable(host.directory().incarnation(it)))
                .collect(Collectors.toSet()));
    Outcome known = outcomes.get(partition);
    if (known != null
        && known.asked().log().equals(log)
        && known.asked().holders().containsAll(question.holders())) {
      done.accept(known.sound(), known.beyond());
    } else if (!reading.contains(partition)) {
      var stores = new HolderStores(partition, holders, asker, _ -> end(partition));
      waiting.put(partition, () -> read(partition, question, stores, done));
      startNext();
    }
  }

  void forget(PartitionId partition) {
    outcomes.remove(partition);
  }

  private void startNext() {
    if (reading.size() < MAX_AT_ONCE && !waiting.isEmpty()) {
      var next = waiting.pollFirstEntry();
      reading.add(next.getKey());
      next.getValue().run();
    }
  }

  private void read(
      PartitionId partition,
      Question question,
      HolderStores stores,
      BiConsumer<SurvivingLog, StoreSurvey.Beyond> done) {
    BiConsumer<SurvivingLog, StoreSurvey.Beyond> keep =
        (sound, beyond) -> {
          end(partition);
          outcomes.put(partition, new Outcome(question, sound, beyond));
          done.accept(sound, beyond);
        };
    SurvivingLog log = question.log();
    stores.manifests(
        log.nextOffset(), found -> new StoreSurvey(host, stores, log.skippedTo(found), keep).run());
  }

  private void end(PartitionId partition) {
    reading.remove(partition);
    host.scheduler().soon(this::startNext);
  }
}
